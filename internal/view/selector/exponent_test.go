package selector

import (
	"bytes"
	"cmp"
	"fmt"
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

// Each number is one digit times ten to an exponent near a boundary of the encoding, in one of three spellings.
func TestNumbersCompareExactlyWhateverTheirExponents(t *testing.T) {
	boundaries := []string{"0", "100", "1000000000000000000", "2305843009213693952", "9223372036854775808", "100000000000000000000000"}
	rapid.Check(t, func(t *rapid.T) {
		sign := rapid.SampledFrom([]string{"", "-"}).Draw(t, "sign")
		draw := func() (digit int, exponent *big.Int, term []byte) {
			exponent, _ = new(big.Int).SetString(rapid.SampledFrom([]string{"", "-"}).Draw(t, "side")+rapid.SampledFrom(boundaries).Draw(t, "near"), 10)
			exponent.Add(exponent, big.NewInt(rapid.Int64Range(-3, 3).Draw(t, "offset")))
			digit, spelling := rapid.IntRange(1, 2).Draw(t, "digit"), rapid.Int64Range(0, 2).Draw(t, "spelling")
			spelled := new(big.Int).Add(exponent, big.NewInt(2*spelling-2))
			term = appendTerm(nil, fmt.Appendf(nil, []string{"%s%d00e%d", "%s%dE%+d", "%s0.0%de%d"}[spelling], sign, digit, spelled))
			if again := appendTerm(nil, Term(term).JSON()); !bytes.Equal(again, term) {
				t.Fatalf("%s%de%d is given back as %s", sign, digit, exponent, Term(term).JSON())
			}
			return digit, exponent, term
		}
		aDigit, aExponent, a := draw()
		bDigit, bExponent, b := draw()
		want := cmp.Or(aExponent.Cmp(bExponent), cmp.Compare(aDigit, bDigit))
		if sign == "-" {
			want = -want
		}
		if got := bytes.Compare(a, b); got != want {
			t.Fatalf("%s%de%d against %de%d gives %d", sign, aDigit, aExponent, bDigit, bExponent, got)
		}
	})
}
