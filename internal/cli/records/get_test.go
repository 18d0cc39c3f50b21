package records

import (
	"strings"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/terminal"
)

func TestRawRefusesPartOfADocumentAndBlamesNoConflict(t *testing.T) {
	var out, said strings.Builder
	doc := client.Document{Key: "wagon/7", Doc: []byte(`{"status":"fit"}`), Partial: true}
	code := exit.Report(&said, (&GetCmd{Key: doc.Key, Raw: true}).printDocument(&terminal.Terminal{Out: &out}, doc))
	if code != exit.Failed || out.Len() > 0 || !strings.Contains(said.String(), "too large") {
		t.Errorf("it exited with %d, printed %q and said %q", code, &out, &said)
	}
}
