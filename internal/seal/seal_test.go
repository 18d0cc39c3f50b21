package seal_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/seal"
)

// Marks are stored for good, so a change in how content is spelled would show every sealed document as amended.
func TestTheSpellingOfContentAndItsMarkAreFixed(t *testing.T) {
	content := seal.Content([]byte(`{"z":[{"b":1.0,"a":1e2}],"\ue000":"\u0078\/","😀":"<\u2028\n","10":-0,"9":{},"_seal":"mine"}`))
	const want = `{"10":-0,"9":{},"_seal":"mine","z":[{"a":1e2,"b":1.0}],"😀":"<` + "\u2028" + `\n","` + "\ue000" + `":"x/"}`
	if string(content) != want {
		t.Errorf("the content is %s, want %s", content, want)
	}
	const ofEmpty = "$sealed:sha256:44136fa355b3678a1146ad16f7e8649e94fb4fc21fe77e8310c060f61caaff8a"
	if mark := seal.Mark(seal.Content(nil)); mark != ofEmpty {
		t.Errorf("the mark of {} is %s", mark)
	}
}

func TestADocumentIsComparedWithItsSeal(t *testing.T) {
	signed := seal.Seal{Doc: seal.Content([]byte(`{"tread":31,"a/b":{"c":[1],"d":"x"}}`))}
	conflict := []document.Conflict{{Path: "/note"}}
	for _, c := range []struct {
		now       string
		conflicts []document.Conflict
		differs   []string
	}{
		{`{"a/b":{"d":"\u0078","c":[1]},"tread":31}`, nil, nil},
		{`{"a/b":{"c":[1],"d":"x"},"tread":31}`, conflict, []string{"/note"}},
		{`{"a/b":{"c":[1],"d":"x"},"tread":31.0}`, nil, []string{"/tread"}},
		{`{"a/b":{"c":[2],"e":{}},"tread":31}`, nil, []string{"/a~1b/c", "/a~1b/d", "/a~1b/e"}},
		{`{}`, nil, []string{"/a~1b", "/tread"}},
	} {
		v := document.View{JSON: seal.Marked([]byte(c.now), signed.Doc), Conflicts: c.conflicts, Marks: []string{seal.Mark(signed.Doc)}}
		if got := signed.Differs(v); !slices.Equal(got, c.differs) || seal.Amended(v) != (c.differs != nil) || !signed.InForce(v) {
			t.Errorf("%s differs at %q, want %q; amended: %t", c.now, got, c.differs, seal.Amended(v))
		}
	}
	if gone := (document.View{}); signed.InForce(gone) || seal.Amended(gone) || len(signed.Differs(gone)) != 2 {
		t.Error("a deleted document should differ everywhere, and have no seal in force")
	}
}

func TestASealIsReadBackOrRefusedForItsSize(t *testing.T) {
	kept := seal.Seal{Member: "york", Time: 1798761600000, Doc: []byte(`{"n":12345678901234567890.10,"time":7}`)}
	value, err := kept.Encode()
	read, unread := seal.Parse(value)
	if err != nil || unread != nil || string(read.Doc) != string(kept.Doc) || read.Member != "york" || seal.TimeOf(value) != kept.Time {
		t.Errorf("%s is read as %+v: %v, %v", value, read, err, unread)
	}
	kept.Doc = []byte(`{"a":"` + strings.Repeat("x", document.BytesMax-10) + `"}`)
	if _, err := kept.Encode(); !errors.Is(err, document.ErrTooLarge) {
		t.Errorf("a seal over the limit of a value gives %v", err)
	}
}
