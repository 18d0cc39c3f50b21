package document

import (
	"reflect"
	"strings"
	"testing"
)

func TestWhiteSpaceIsTakenOutOfAPatchWhereverItIs(t *testing.T) {
	tokens := strings.Split(`{|"a b"|:|[|1|,|{|"c"|:|null|}|,|[|]|]|,|"n"|:|{|"$inc"|:|2|}|,|"m"|:|{|"$max"|:|"x y"|}|,|"o"|:|{|}|,|"z"|:|null|}`, "|")
	want := strings.Join(tokens, "")
	for at := range len(tokens) + 1 {
		for _, space := range []string{"", " ", "\t", "\r\n"} {
			patch := strings.Join(tokens[:at], "") + space + strings.Join(tokens[at:], "")
			if got, err := CheckPatch([]byte(patch)); string(got) != want || err != nil {
				t.Errorf("%q gives %q, %v", patch, got, err)
			}
		}
	}
}

func FuzzACheckedPatchHasTheSameFields(f *testing.F) {
	f.Add(` {"a/b": [1, {"c": null}], "n": {"$inc": 2}, "m": {"$max": "x \\\\"}, "o": {}, "\u007a": null} `)
	f.Add(`{"a":{"b":1e3}}`)
	f.Add(`{}`)
	f.Fuzz(func(t *testing.T, body string) {
		text, err := CheckPatch([]byte(body))
		if err != nil {
			return
		}
		got, gotErr := fieldsOf(text, true)
		if want, err := fieldsOf(text, false); err != nil || gotErr != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s has the fields %v, %v; want %v, %v", text, got, gotErr, want, err)
		}
	})
}
