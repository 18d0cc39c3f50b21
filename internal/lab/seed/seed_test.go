package seed

import (
	"testing"

	"depotledger.example/depot/internal/lab/records"
)

// BenchmarkWrite gives the time to seed a million records. Run it with -cpu 1.
func BenchmarkWrite(b *testing.B) {
	for b.Loop() {
		if err := Write(b.Context(), b.TempDir(), records.Catalog{Seed: 1, Records: 1_000_000}, Past{}); err != nil {
			b.Fatal(err)
		}
	}
}
