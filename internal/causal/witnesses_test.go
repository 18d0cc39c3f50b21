package causal_test

import (
	"reflect"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// It reads the context as release 2.0 does, which refuses any flag above that of an ancestry.
func TestWitnessesLookLikeAnEmptyAncestryToRelease2(t *testing.T) {
	const ancestryFlag = 128
	sent := causal.Context{Witnesses: someDots[:2]}
	r := codec.NewReader(sent.Append(nil))
	flags, seen, needs, ancestry := r.Uint(), r.Uint(), r.Uint(), r.Bytes()
	if err := r.Done(); err != nil || flags != ancestryFlag || seen+needs != 0 || !causal.ParseAncestry(ancestry).Empty() {
		t.Errorf("it finds the flags %d and the ancestry %x (%v)", flags, ancestry, err)
	}
	if got, err := causal.ParseContext(sent.Append(nil)); err != nil || !reflect.DeepEqual(got.Witnesses, sent.Witnesses) || got.Ancestry != "" {
		t.Errorf("this release finds %+v (%v)", got, err)
	}
}
