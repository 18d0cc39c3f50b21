package envelope

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestExpandingChangesNothingThatDecodeGives(t *testing.T) {
	other, lacked := NewCodec(nil).Improve(nil, records(1, 500), noYield), NewCodec(nil).Improve(nil, records(2, 500), noYield)
	c := NewCodec(func(id ID) (*Dictionary, error) {
		if id == other.ID {
			return other, nil
		}
		return findTrained(id)
	})
	x := c.NewExpander()
	rapid.Check(t, func(t *rapid.T) {
		var before [][]byte
		for _, kind := range rapid.SliceOfN(rapid.Uint64Range(0, 3), 0, 40).Draw(t, "kinds") {
			value := rapid.SliceOfN(rapid.ByteMin(tagMin-1), 0, 1).Draw(t, "first")
			value = append(value, bytes.Join(records(kind, rapid.IntRange(0, 30).Draw(t, "records")), nil)...)
			stored := c.Append(nil, value, []*Dictionary{trained, other, lacked, nil}[kind])
			if len(stored) > 0 && rapid.Bool().Draw(t, "damaged") {
				stored[rapid.IntRange(0, len(stored)-1).Draw(t, "at")]++
			}
			before = append(before, stored)
		}
		after := slices.Clone(before)
		for i := range after {
			x.Add(&after[i])
		}
		x.Expand()
		for i := range after {
			want, wantErr := c.Decode(before[i])
			if got, err := c.Decode(after[i]); !bytes.Equal(got, want) || err != wantErr {
				t.Fatalf("%x gave %q, %v, and now gives %q, %v", before[i], want, wantErr, got, err)
			}
		}
	})
}

func TestAnExpanderDecodesAheadUpToItsBound(t *testing.T) {
	c := NewCodec(findTrained)
	x, values, stored := c.NewExpander(), records(0, 1000), make([][]byte, 1000)
	for i := range values {
		stored[i] = c.Append(nil, values[i], trained)
		x.Add(&stored[i])
	}
	x.Expand()
	plain := 0
	for i := range values {
		if bytes.Equal(stored[i], values[i]) {
			plain += len(values[i])
		}
	}
	if plain > expandedBytesMax || plain < expandedBytesMax-100 {
		t.Errorf("%d bytes were decoded ahead, want just under %d", plain, expandedBytesMax)
	}
}
