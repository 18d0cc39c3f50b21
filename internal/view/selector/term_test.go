package selector

import (
	"cmp"
	"encoding/json"
	"math/big"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"pgregory.net/rapid"
)

func TestTermsSortAsTheirNumbersDoAndSpellThemAgain(t *testing.T) {
	spelling := rapid.StringMatching(`-?(0|[19][019]{0,22})(\.[019]{1,22})?([eE][-+]?[0-9]{1,3})?`)
	exactly := func(text string) *big.Rat {
		r, _ := new(big.Rat).SetString(text)
		return r
	}
	rapid.Check(t, func(t *rapid.T) {
		numbers := rapid.SliceOfN(spelling, 12, 12).Draw(t, "numbers")
		for _, a := range numbers {
			term := Term(appendTerm(nil, []byte(a)))
			if again := term.JSON(); !json.Valid(again) || exactly(string(again)).Cmp(exactly(a)) != 0 {
				t.Fatalf("%s comes back as %s", a, again)
			}
			for _, b := range numbers {
				if got, want := cmp.Compare(term, Term(appendTerm(nil, []byte(b)))), exactly(a).Cmp(exactly(b)); got != want {
					t.Fatalf("%s and %s compare as %d, want %d", a, b, got, want)
				}
			}
		}
	})
}

func TestTermsOfEveryKindAreInOrder(t *testing.T) {
	var last Term
	for _, value := range []string{
		"false", "true", "-1e999999999999", "-1500", "-1.23", "-1.2", "-1e-200", "0", "1e-999999999999", "0.001", "1", "9007199254740993", "1.5e300",
		`""`, `"\u0000"`, `"1"`, `"Z"`, `"a"`, `"a\""`, `"é"`,
	} {
		term := Term(appendTerm(nil, []byte(value)))
		if term <= last || string(term.JSON()) != value {
			t.Errorf("%s has the term %q, after %q, and comes back as %s", value, term, last, term.JSON())
		}
		last = term
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{`null`, `{ "/a" : { "$in" : [ 1 , "x" ] , "$gt" : 0 } }`, `{"/a~1b":{"$contains":1e99999999999999999999}}`, `{"/":{"$prefix":""}}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, where []byte) {
		if !jsontext.Value(where).IsValid() {
			return
		}
		s, _ := Parse(where)
		for _, c := range s {
			var last Term
			for _, i := range c.Intervals {
				if i.From < last || i.From >= i.To || !c.Admits(i.From) {
					t.Fatalf("%s gives the intervals %q", where, c.Intervals)
				}
				last = i.To
			}
		}
	})
}
