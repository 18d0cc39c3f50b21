package causal_test

import (
	"slices"
	"testing"
)

const wagon = "wagon/7"

func (d *depot) want(t *testing.T, values ...string) {
	t.Helper()
	if got := d.values(wagon); !slices.Equal(got, values) {
		t.Fatalf("depot %d shows %q, want %q", d.Origin.Member(), got, values)
	}
}
