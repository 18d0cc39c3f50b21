package codec

import (
	"bytes"
	"testing"
)

func TestAReaderReadsWhatWasAppendedAndNothingLessOrMore(t *testing.T) {
	data := AppendList(AppendBool(AppendBytes(AppendFixed(AppendUint(nil, 300), 1<<63), "key"), true), []uint64{5}, func(n uint64, b []byte) []byte { return AppendUint(b, n) })
	read := func(data []byte) (same bool, err error) {
		r := NewReader(data)
		n, fixed, key, flag, list := r.Uint(), r.Fixed(), r.Bytes(), r.Bool(), ReadList(r, 1, (*Reader).Uint)
		return n == 300 && fixed == 1<<63 && string(key) == "key" && flag && len(list) == 1 && list[0] == 5, r.Done()
	}
	if same, err := read(data); !same || err != nil {
		t.Errorf("same %v, %v", same, err)
	}
	for cut := range data {
		if _, err := read(data[:cut]); err == nil {
			t.Errorf("%d of %d bytes were enough", cut, len(data))
		}
	}
	if _, err := read(append(data, 0)); err == nil {
		t.Error("a spare byte went unnoticed")
	}
}

func TestAListCannotClaimMoreItemsThanItsBytesHold(t *testing.T) {
	r := NewReader(append(AppendUint(nil, 3), make([]byte, 23)...))
	if items := ReadList(r, 8, (*Reader).Fixed); items != nil || r.Done() == nil {
		t.Errorf("read %v", items)
	}
}

func TestNumbersOfEveryLengthAreReadWhateverFollows(t *testing.T) {
	for shift := range 64 {
		for _, n := range []uint64{1 << shift, 1<<shift - 1, 0xa5c396e1d2b4f078 >> shift} {
			for following := range 10 {
				r := NewReader(append(AppendUint(nil, n), bytes.Repeat([]byte{0xff}, following)...))
				if got := r.Uint(); got != n || len(r.Rest()) != following {
					t.Errorf("read %d as %d, and left %d bytes of %d", n, got, len(r.Rest()), following)
				}
			}
		}
	}
}
