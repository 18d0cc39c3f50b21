package bulk

import (
	"encoding/json"
	"strings"
	"testing"

	"depotledger.example/depot/client"
)

// Only a fold of release 1.0 leaves such a counter, so no member here can be made to show one.
func TestACounterWithNoTotalIsNotExported(t *testing.T) {
	var doc client.Document
	must(t, json.Unmarshal([]byte(`{"key":"stock","doc":{},"conflicts":[{"path":"/pads","values":[{"value":223},{"value":null}]}]}`), &doc))
	var out strings.Builder
	if err := exportDocument(json.NewEncoder(&out), doc, new(int64)); err == nil || !strings.Contains(err.Error(), "stock") || out.Len() > 0 {
		t.Errorf("it wrote %q (%v)", out.String(), err)
	}
}
