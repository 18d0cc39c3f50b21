//go:build unported

package replica

func FuzzIdempotencyRecord(f *testing.F) {
	d := newDepot(f, 1)
	f.Add((&idempotencyRecord{id: make([]byte, idempotencyIDBytes), results: []Result{{Context: d.put(wagon, "y", d.put(wagon, "x", causal.Context{}))}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := parseIdempotencyRecord(data); err == nil {
			if again, err := parseIdempotencyRecord(c.encode()); err != nil || len(again.results) != len(c.results) {
				t.Fatalf("%v reads back as %v, %v", c, again, err)
			}
		}
	})
}

