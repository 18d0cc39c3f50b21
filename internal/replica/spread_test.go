package replica

import "testing"

// level has two depots exchange their edits, and demands that they then agree.
func level(t *testing.T, a, b *depot) {
	t.Helper()
	a.transfer(b)
	b.transfer(a)
	if a.Clock().Digest() != b.Clock().Digest() {
		t.Fatal("they are not level")
	}
	wantSame(t, a, b)
}
