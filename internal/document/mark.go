package document

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
)

// A sealed document bears a mark: the hash of what was signed, in its field _seal. Package seal makes marks, and this file
// guards them.
//
// A value counts as a mark only if it has a mark's form, and a member has written it. So a program may keep a field of
// its own called _seal, and an edge, whose writes no member can refuse, cannot make a document look sealed.
const (
	MarkField = "_seal"
	MarkPath  = "/" + MarkField
	// MarkPrefix is followed by 64 hexadecimal digits. Its $ keeps a patch off the shortcut of fieldsToDraft.
	MarkPrefix = "$sealed:sha256:"

	markBytes = len(MarkPrefix) + 64
)

// ErrSealed refuses a write of a sealed document.
var ErrSealed = errors.New("the document is sealed")

// ParseMark returns the string in a JSON value, and whether that has the form of a mark.
func ParseMark(value []byte) (mark string, ok bool) {
	if len(value) < markBytes || value[0] != '"' {
		return "", false
	}
	mark = canonical(value)
	mark = mark[1 : len(mark)-1]
	digits, found := strings.CutPrefix(mark, MarkPrefix)
	return mark, found && len(mark) == markBytes && strings.Trim(digits, "0123456789abcdef") == ""
}

// Canonical spells equal JSON values alike. The text must be well formed.
func Canonical(text []byte) string { return canonical(text) }

// Sealed reports whether the document bears a mark.
func (d *Document) Sealed() bool { return d.mark != nil && d.marks() != nil }

// marks returns the document's, in order. It has several after concurrent seals of different contents.
func (d *Document) marks() (marks []string) {
	if d.mark == nil {
		return nil
	}
	for _, p := range d.mark.parts {
		if mark, ok := ParseMark(p.text); ok && !p.dead && p.kind == kindValue && !byEdge(p.of.Author) {
			marks = append(marks, mark)
		}
	}
	slices.Sort(marks)
	return slices.Compact(marks)
}

// byEdge reports whether an author is that of an edge's write. A salvage's copy has a label too.
func byEdge(author []byte) bool {
	by := causal.ParseByline(author)
	return by.Edge != "" && !by.Label.IsCopyLabel()
}

// checkSeal refuses a write that would change a sealed document, or forge a mark.
//
// The context counts as much as the record does. Its reader may have seen a seal that has yet to arrive here, and a
// delete would ban that.
func (d *Document) checkSeal(w *Write, fields []field) error {
	if w.Sealing != nil || w.Amends && w.Patch == nil {
		return nil
	} else if w.Context.Sealed || d.Sealed() {
		return fmt.Errorf("%w: with the amend right, seal it again with a patch, or delete it with amend=true", ErrSealed)
	}
	for i := range fields {
		if f := &fields[i]; f.path == MarkPath {
			if _, forged := ParseMark(f.text); forged {
				return fmt.Errorf("%w: only sealing can write a seal's mark; leave out %s", ErrBadPatch, MarkField)
			}
		}
	}
	return nil
}
