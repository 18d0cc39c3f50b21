package document_test

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

func TestARemovedObjectShowsNoFieldThatItsContextHadReplaced(t *testing.T) {
	bugtest.ExpectFailure(t, "Known7b", `the document is \{"exams":\{"\d+-0+":1,`, func(t *testing.T) {
		york, leeds, hull := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
		exams := func(value string) string { return `{"exams":` + unlike(0, document.FieldsMax-2, value) + `}` }
		york.write(exams("1"), causal.Context{})
		leeds.write(exams("2"), york.read())
		hull.write(`{"exams":null,"status":"fit"}`, leeds.read())
		hull.take(york)
		hull.shows(`{"status":"fit"}`)
	})
}
