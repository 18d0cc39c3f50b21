//go:build unported

package document_test

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

// BenchmarkRead merges and shows a document of ten fields that has been patched twice.
func BenchmarkRead(b *testing.B) {
	d := newDepot(b, 1)
	for _, patch := range []string{
		`{"job":"0-412345","part":"BR-20417","serial":"7Q2M4XK9TB1C5D8E3F6G0H2J4K","action":"inspected","status":"serviceable","depot":"d204",` +
			`"technician":"T31415","odometer":1204518,"time":"2026-03-14T09:26:53Z","note":"brake pad worn within limit next exam"}`,
		`{"job":"2-1804","status":"monitor","uses":{"$inc":1}}`,
		`{"job":"5-9921","odometer":1209377}`,
	} {
		d.write(patch, d.read())
	}
	b.ReportAllocs()
	for b.Loop() {
		doc := d.merge()
		_, _ = doc.View(), doc.Context(causal.Clock{})
	}
}
