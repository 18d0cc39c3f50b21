package schema

import (
	"fmt"
	"testing"
)

// The library alone judges a number that is not an array's item.
func TestAnItemIsJudgedAsTheSameNumberAloneIs(t *testing.T) {
	numbers := []string{
		"0", "-0", "0.0", "1", "1.0", "-1", "0.1", "0.3", "-0.3", "1e0", "1e-400", "0.0000000000001", "0.9999999999999", "1.0000000000001",
		"0.30000000000000000001", "0.29999999999999999999", "1.00000000000000000001", "0.99999999999999999999",
		"999999999999999", "1000000000000000", "9007199254740992", "9007199254740993", "1e400", "-1e400",
	}
	for _, kind := range []string{`"title":""`, `"type":"integer"`, `"type":["string","number"]`, `"type":"string"`, `"not":{"const":1}`} {
		for _, keyword := range []string{"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "const"} {
			for _, bound := range numbers {
				each := fmt.Sprintf(`{%s,%q:%s}`, kind, keyword, bound)
				alone, item := checkOf(t, each), checkOf(t, `{"items":`+each+`}`)
				for _, n := range numbers {
					_, want := alone.Validate([]byte(n), DocumentWorkMax)
					if _, got := item.Validate([]byte("["+n+"]"), DocumentWorkMax); (got == nil) != (want == nil) {
						t.Errorf("%s of %s: got %v, want %v", each, n, got, want)
					}
				}
			}
		}
	}
}
