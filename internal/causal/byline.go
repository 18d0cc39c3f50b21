package causal

import (
	"bytes"
	"strings"

	"depotledger.example/depot/internal/codec"
)

// NameBytesMax bounds the name of an author or of an edge.
const NameBytesMax = 64

// AuthorBytesMax bounds an encoded Byline, which is stored with every version.
const AuthorBytesMax = 2*(NameBytesMax+1) + 18 + savedAtBytesMax + ancestryBytesMax

// A Byline says who made an edit. Batches, versions and running sums hold its encoding as their Author,
// of which the kernel reads only the label. For a member's own client, that is just the name.
type Byline struct {
	Name string // has no control character
	// Edge is the edge at which the write was made, or empty. The edge vouches for Name.
	// With a [CopyLabel], it is the member that made the copy.
	Edge string
	// Label names an edge's operation by its stream and number. It stays the same if the operation is made again under a new dot.
	// A stream has the form of an origin, and keys its own running sums, but is in no clock.
	Label Dot
	// Remade says that this is a [Remaking].
	Remade bool
	// ByLabel says that members show the Label in place of the dot, so that all the makings of a write look alike.
	// A home sets it from level 4 on. It goes by the version and not by the reader's level, so no dot or ETag changes
	// at a raise.
	ByLabel bool
	// SavedAt is when the edge saved the write, in Unix milliseconds by its own clock, or zero. A home keeps it from
	// level 4 on. It orders nothing.
	SavedAt int64
}

// SavedAtMax is the end of the year 9999, which is the last that the API can spell. It takes savedAtBytesMax.
const SavedAtMax, savedAtBytesMax = 253_402_300_799_999, 7

// A labelled byline's flags. They are left out if none is set and no ancestry follows.
const (
	flagRemade  = 1 << iota
	flagSavedAt // which comes next
	flagByLabel
	knownFlags = flagRemade | flagSavedAt | flagByLabel
)

// flags leaves out a SavedAt that is no date. A wrong clock must not keep a write from being made.
func (b Byline) flags() uint64 {
	dated := 0 < b.SavedAt && b.SavedAt <= SavedAtMax
	return flag(b.Remade, flagRemade) | flag(dated, flagSavedAt) | flag(b.ByLabel, flagByLabel)
}

// Encode returns b as an Author.
func (b Byline) Encode() []byte { return b.EncodeWith(Ancestry{}) }

// EncodeWith is Encode for one version, whose ancestry comes last. A member's own version has one only in an edge's view.
func (b Byline) EncodeWith(ancestry Ancestry) []byte {
	if b.Edge == "" && !ancestry.Empty() {
		return ancestry.Append(append([]byte(b.Name), 0, 0))
	} else if b.Edge == "" && b.Name == "" {
		return nil
	} else if b.Edge == "" {
		return []byte(b.Name)
	}
	author := b.Label.Append(codec.AppendBytes(append([]byte(b.Name), 0), b.Edge))
	flags := b.flags()
	if flags != 0 || !ancestry.Empty() {
		author = codec.AppendUint(author, flags)
	}
	if flags&flagSavedAt != 0 {
		author = codec.AppendUint(author, b.SavedAt)
	}
	if !ancestry.Empty() {
		return ancestry.Append(author)
	}
	return author
}

// ParseByline reads what Byline.Encode wrote.
func ParseByline[S ~string | ~[]byte](author S) Byline {
	name, rest, labelled := strings.Cut(string(author), "\x00")
	if !labelled {
		return Byline{Name: name}
	}
	edge, label, flags, savedAt, _ := parseLabelled([]byte(rest))
	return Byline{name, string(edge), label, flags&flagRemade != 0, flags&flagByLabel != 0, int64(savedAt)}
}

// parseLabelled reads what follows the name. It returns nothing if that is malformed.
func parseLabelled(rest []byte) (edge []byte, label Dot, flags, savedAt uint64, ancestry []byte) {
	r := codec.NewReader(rest)
	if edge = r.Bytes(); len(edge) == 0 && !r.Failed() {
		return nil, Dot{}, 0, 0, r.Rest()
	}
	if label = ReadDot(r); r.More() {
		flags = r.Uint()
	}
	if flags&flagSavedAt != 0 {
		savedAt = r.Uint()
	}
	if r.Failed() || flags&^knownFlags != 0 || savedAt > SavedAtMax {
		return nil, Dot{}, 0, 0, nil
	}
	return edge, label, flags, savedAt, r.Rest()
}

// ancestryIn returns the encoded Ancestry of an author, which most lack.
func ancestryIn(author []byte) (ancestry []byte) {
	if _, rest, labelled := bytes.Cut(author, []byte{0}); labelled {
		_, _, _, _, ancestry = parseLabelled(rest)
	}
	return ancestry
}

// Name returns what an edge calls v: its label if it has one, and otherwise its dot.
func (v *Version) Name() Dot {
	if label, _ := making(v.Author); label.Counter > 0 {
		return label
	}
	return v.Dot
}

// ShownDot returns what stands for v in the dots and ETags that a member's clients are given.
func (v *Version) ShownDot() Dot {
	if label, flags := labelIn(v.Author); flags&flagByLabel != 0 {
		return label
	}
	return v.Dot
}

// labelIn returns the label in an author, which is zero if it has none, and its flags. It allocates nothing.
func labelIn(author []byte) (label Dot, flags uint64) {
	if end := bytes.IndexByte(author, 0); end >= 0 {
		_, label, flags, _, _ = parseLabelled(author[end+1:])
	}
	return label, flags
}

// OfStream reports whether a running sum is keyed by an edge's stream, so that no clock ever covers its dot.
func (c Count) OfStream() bool { return strings.IndexByte(c.Author, 0) >= 0 }
