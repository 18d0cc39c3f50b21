package seal

import (
	"bytes"
	"maps"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/document"
)

// Amended reports whether a document is sealed, and is not as it was signed.
// It goes by the content, so an unseen edit that wrote what was there already is no amendment.
func Amended(v document.View) bool {
	if len(v.Marks) == 0 {
		return false
	} else if len(v.Conflicts) > 0 || v.Partial {
		return true
	}
	content, mark := split(v.JSON)
	return mark != Mark(content)
}

// MayMark reports whether a patch could have a mark. It lets a search for amendments pass over a record without a merge.
func MayMark(patch []byte) bool { return bytes.Contains(patch, []byte(document.MarkPrefix)) }

// InForce reports whether a document bears the mark of s. It stops doing so when it is deleted, or sealed again with
// other content.
func (s Seal) InForce(v document.View) bool { return slices.Contains(v.Marks, Mark(s.Doc)) }

// Differs returns, in order, the paths at which a document is not as s has it. A field in conflict is among them.
func (s Seal) Differs(v document.View) []string {
	paths := appendDiffering(nil, "", s.Doc, Content(v.JSON))
	for _, c := range v.Conflicts {
		if c.Path != document.MarkPath {
			paths = append(paths, c.Path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// appendDiffering compares two canonical values, either of which may be nil. It looks inside objects, and not arrays.
func appendDiffering(paths []string, at jsontext.Pointer, signed, now []byte) []string {
	if bytes.Equal(signed, now) {
		return paths
	} else if jsontext.Value(signed).Kind() != '{' || jsontext.Value(now).Kind() != '{' {
		return append(paths, string(at))
	}
	members := maps.Collect(document.Members(now))
	for name, value := range document.Members(signed) {
		paths = appendDiffering(paths, at.AppendToken(name), value, members[name])
		delete(members, name)
	}
	for name := range members {
		paths = append(paths, string(at.AppendToken(name)))
	}
	return paths
}
