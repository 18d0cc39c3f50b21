package causal

import (
	"encoding/binary"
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

// BranchesMax is about 110 bytes of a context. Few records have unsettled versions of more origins.
const BranchesMax = 8

// provenanceTag begins no encoded [Ancestry], since it counts more than AncestorsMax. A Provenance
// follows it in that part of a context's encoding, which a member of release 2.0 ignores.
const provenanceTag = "\x7f"

// prepend returns p's encoding, if it says anything, and then rest.
func (p Provenance) prepend(rest string) string {
	if p.empty() {
		return rest
	}
	b := codec.AppendList(codec.AppendUint([]byte(provenanceTag), p.Began), p.Branches, func(h Head, b []byte) []byte {
		return binary.BigEndian.AppendUint32(h.Dot.Append(b), h.Digest.Short())
	})
	return string(codec.AppendList(b, p.LeftBehind, func(l LeftBehind, b []byte) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, l.Member), l.Others), l.Staying)
	})) + rest
}

// cutProvenance undoes prepend.
func cutProvenance(encoded string) (p Provenance, rest string, ok bool) {
	rest, found := strings.CutPrefix(encoded, provenanceTag)
	if !found {
		return p, rest, true
	}
	const shortBytes = 4
	r := codec.NewReader([]byte(rest))
	p.Began = r.Uint()
	p.Branches = codec.ReadList(r, dotBytes+shortBytes, func(r *codec.Reader) Head {
		h := Head{ReadDot(r), Hash(r.Narrow(shortBytes))}
		if h.Digest == 0 {
			r.Fail()
		}
		return h
	})
	p.LeftBehind = codec.ReadList(r, 2, func(r *codec.Reader) LeftBehind { return LeftBehind{ReadMember(r), r.Uint(), r.Uint()} })
	return p, string(r.Rest()), !r.Failed() && !p.empty()
}
