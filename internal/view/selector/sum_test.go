package selector

import (
	"math/big"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestSumsAreExact(t *testing.T) {
	spelling := rapid.OneOf(
		rapid.StringMatching(`-?(0|[19][019]{0,22})(\.[019]{1,22})?([eE]-?[0-9]{1,2})?`),
		rapid.StringMatching(`-?[1-9][0-9]{0,3}(\.[0-9]{1,2})?`),
		rapid.StringMatching(`-?[49]{17,19}`))
	rapid.Check(t, func(t *rapid.T) {
		var halves [2]Sum
		want := new(big.Rat)
		for i, text := range rapid.SliceOfN(spelling, 0, 60).Draw(t, "numbers") {
			number, _ := new(big.Rat).SetString(text)
			places, _ := number.FloatPrec()
			fits := len(strings.Replace(strings.TrimLeft(number.FloatString(places), "-0"), ".", "", 1)) <= SumDigitsMax
			add := halves[i%2].Add
			if i%7 == 6 {
				add, number = halves[i%2].Subtract, number.Neg(number)
			}
			if add(Term(appendTerm(nil, []byte(text)))) != fits {
				t.Fatalf("%s is taken: %v", text, !fits)
			} else if fits {
				want.Add(want, number)
			}
		}
		halves[0].Join(halves[1])
		if places, _ := want.FloatPrec(); string(halves[0].Append(nil)) != want.FloatString(places) {
			t.Fatalf("the sum is %s, want %s", halves[0].Append(nil), want.FloatString(places))
		}
	})
}

func TestASumTakesOnlyNumbersOfUpTo38Digits(t *testing.T) {
	var sum Sum
	for _, value := range []string{`"1"`, "true", "1e38", "-1e38", "1e-39", "1e101", "-1e-101", "1e99999999999999999999", "-1e-99999999999999999999"} {
		if sum.Add(Term(appendTerm(nil, []byte(value)))) || sum.Add(None) {
			t.Errorf("%s is added", value)
		}
	}
	for _, value := range []string{"9e37", "9e37", "-1e-38"} {
		sum.Add(Term(appendTerm(nil, []byte(value))))
	}
	if want := "17" + strings.Repeat("9", 37) + "." + strings.Repeat("9", 38); string(sum.Append(nil)) != want {
		t.Errorf("the sum is %s, want %s", sum.Append(nil), want)
	}
}
