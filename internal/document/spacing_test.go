package document

import (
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
