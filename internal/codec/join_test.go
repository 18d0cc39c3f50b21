package codec

import (
	"strings"
	"testing"
)

func TestJoinedTextsOutlastLaterOnesAndTheirBytes(t *testing.T) {
	var s Texts
	var made []string
	for n := 0; n < 2*textsBytes; n += 97 {
		tail := []byte(strings.Repeat("t", n))
		made = append(made, s.Join("head", tail))
		clear(tail)
	}
	for i, got := range made {
		if got != "head"+strings.Repeat("t", i*97) {
			t.Fatalf("string %d has changed", i)
		}
	}
}
