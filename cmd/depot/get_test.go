package main

import (
	"strings"
	"testing"

	"depotledger.example/depot/client"
)

func TestRawRefusesPartOfADocumentAndBlamesNoConflict(t *testing.T) {
	var out, said strings.Builder
	doc := client.Document{Key: "wagon/7", Doc: []byte(`{"status":"fit"}`), Partial: true}
	code := report(&said, (&getCmd{Key: doc.Key, Raw: true}).printDocument(&terminal{out: &out}, doc))
	if code != exitFailed || out.Len() > 0 || !strings.Contains(said.String(), "too large") {
		t.Errorf("it exited with %d, printed %q and said %q", code, &out, &said)
	}
}
