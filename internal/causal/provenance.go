package causal

import (
	"encoding/binary"
	"slices"
	"strings"

	"depotledger.example/depot/internal/codec"
)

// A Provenance says which edits a context's dots stood for at its issuer, in case a member has used them twice, and whom the issuer had stopped waiting for.
// It chooses no version, so a member that ignores it differs only in what it refuses.
type Provenance struct {
	// Branches has a head at or after the last dot that was seen of some origins, with a Short hash.
	Branches []Head
	// Began numbers the incarnation that issued the context's mark, as a session does. Zero is unknown.
	Began uint64
	// LeftBehind are members that may hold a value whose delete the issuer has trimmed, and which the context no longer names.
	LeftBehind []LeftBehind
}

// LeftBehind is a member that the watermark has stopped waiting for.
type LeftBehind struct {
	Member MemberID
	// Others counts the stable edits of all other members, and Staying those of the members that are not left behind.
	// With fewer of either, it lacks one.
	Others, Staying uint64
}

func (p Provenance) empty() bool { return len(p.Branches)+len(p.LeftBehind) == 0 && p.Began == 0 }

// BranchesMax is about 70 bytes of a context. Few records have unsettled versions of more origins.
const BranchesMax = 8

// provenanceTag begins no encoded [Ancestry], since it counts more than AncestorsMax. A Provenance
// follows it in that part of a context's encoding, which a member of release 2.0 ignores.
const provenanceTag = "\x7f"

// prepend returns p's encoding, if it says anything, and then rest.
func (p Provenance) prepend(rest string, seen DotSet) string {
	if p.empty() {
		return rest
	}
	b := codec.AppendList(codec.AppendUint([]byte(provenanceTag), p.Began), p.Branches, func(h Head, b []byte) []byte {
		if short := uint16(h.Origin); short != 0 && originEndingIn(short, seen) == h.Origin {
			b = codec.AppendUint(binary.BigEndian.AppendUint16(b, short), h.Counter)
		} else {
			b = h.Dot.Append(append(b, 0, 0))
		}
		return binary.BigEndian.AppendUint32(b, h.Digest.Short())
	})
	return string(codec.AppendList(b, p.LeftBehind, func(l LeftBehind, b []byte) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, l.Member), l.Others), l.Staying)
	})) + rest
}

// originEndingIn returns the only origin of a context's ranges that ends in two bytes, or zero.
// A place among the ranges would be shorter, but release 2.0 passes a Provenance on with other ranges.
func originEndingIn(short uint16, seen DotSet) (found Origin) {
	for _, r := range seen {
		if uint16(r.Origin) != short {
			continue
		} else if found != 0 && found != r.Origin {
			return 0
		}
		found = r.Origin
	}
	return found
}

// cutProvenance undoes prepend.
func cutProvenance(encoded string, seen DotSet) (p Provenance, rest string, ok bool) {
	rest, found := strings.CutPrefix(encoded, provenanceTag)
	if !found {
		return p, rest, true
	}
	const shortBytes = 4
	r := codec.NewReader([]byte(rest))
	p.Began = r.Uint()
	p.Branches = codec.ReadList(r, 3+shortBytes, func(r *codec.Reader) Head {
		var h Head
		if short := uint16(r.Narrow(2)); short != 0 {
			h.Dot = Dot{originEndingIn(short, seen), r.Uint()}
		} else {
			h.Dot = ReadDot(r)
		}
		if h.Digest = Hash(r.Narrow(shortBytes)); h.Digest == 0 || h.Counter == 0 {
			r.Fail()
		}
		return h
	})
	p.LeftBehind = codec.ReadList(r, 2, func(r *codec.Reader) LeftBehind { return LeftBehind{ReadMember(r), r.Uint(), r.Uint()} })
	ok = !r.Failed() && !p.empty()
	if p.Branches = slices.DeleteFunc(p.Branches, func(h Head) bool { return h.Origin == 0 }); len(p.Branches) == 0 {
		p.Branches = nil
	}
	return p, string(r.Rest()), ok
}
