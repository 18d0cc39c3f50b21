package document

import (
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// checkFlat compares the two parsers, and reports whether the flat one took the text.
func checkFlat(t interface{ Fatalf(string, ...any) }, text []byte) bool {
	var flat, general patchParser
	if parsed := flat.parseFlat(text); parsed != walkFlat(text, nil) {
		t.Fatalf("%q is flat to only one of the parser and the check", text)
	} else if !parsed {
		return false
	}
	if rest, err := general.parseAny(text); err != nil || len(rest) > 0 || general.spaced || !reflect.DeepEqual(flat.fields, general.fields) {
		t.Fatalf("%q has the fields %v; want %v, %q, %v", text, flat.fields, general.fields, rest, err)
	}
	return true
}

var flatPatches = []string{
	`{"a":null}`,
	`{"job":"2-1804","a/b~":true,"ü":"größer als € 𝄞","n":-0.50,"m":1204518,"z":false,"gone":null}`,
	`{"note":"brake pad worn within limit","aa":"","ab":0,"ba":10}`,
}

func TestTheFlatParserAgreesWithTheOtherOnEveryChangeOfOneByte(t *testing.T) {
	for _, patch := range flatPatches {
		if !checkFlat(t, []byte(patch)) {
			t.Errorf("%s is not taken to be flat", patch)
		}
		for at := range len(patch) + 1 {
			before, after := patch[:at], patch[min(at+1, len(patch)):]
			checkFlat(t, []byte(before))
			checkFlat(t, []byte(before+after))
			for c := range 256 {
				checkFlat(t, append(append([]byte(before), byte(c)), after...))
				checkFlat(t, append(append([]byte(before), byte(c)), patch[at:]...))
			}
		}
	}
}

func TestTheFlatParserAgreesWithTheOtherOnRepeatedAndLongNames(t *testing.T) {
	long := strings.Repeat("a", PathBytesMax-1)
	names := rapid.SampledFrom([]string{"a", "b", "aba", "aca", "", "$inc", "a/", "a~1", long, long + "a", long[1:] + "/"})
	values := rapid.SampledFrom([]string{"1", "null", `"x"`, "{}", "[1]", "1e3", "01", "1.", "\"\xed\xa0\x80\"", `"\ufffd"`, "\"\ufffd\""})
	rapid.Check(t, func(t *rapid.T) {
		var members []string
		for _, name := range rapid.SliceOfN(names, 0, 4).Draw(t, "names") {
			members = append(members, `"`+name+`":`+values.Draw(t, "value"))
		}
		checkFlat(t, []byte("{"+strings.Join(members, ",")+"}"))
	})
}

func FuzzTheFlatParserAgreesWithTheOther(f *testing.F) {
	for _, patch := range flatPatches {
		f.Add([]byte(patch))
	}
	f.Fuzz(func(t *testing.T, text []byte) { checkFlat(t, text) })
}
