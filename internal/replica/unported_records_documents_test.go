//go:build unported

package replica

// The offsets spell out whole paths, and so take more than one value may.
func TestARunningSumGoesOnPast64Bits(t *testing.T) {
	d := newDepot(t, 1)
	for range 3 {
		d.write(Op{Key: worldDocument, Value: []byte(`{"n":{"$inc":9223372036854775807}}`), WriteOnly: true})
	}
	d = d.crash()
	if d.wantDocument(`{"n":27670116110564327421}`); len(d.get(worldDocument).Context) != 1 {
		t.Errorf("it has %d sums", len(d.get(worldDocument).Context))
	}
}

