package causal

import (
	"cmp"
	"encoding/binary"
	"maps"

	"depotledger.example/depot/internal/codec"
)

// A Digest is a running hash of an origin's batches. Two replicas with different
// digests at one counter hold different edits under the same dots (R15).
// It is the last batch's Hash or, in format 1, 32 bits. It is zero before the first batch, and wherever it is not known.
type Digest uint64

// Differs reports whether both are known, and are not the same.
func (d Digest) Differs(other Digest) bool { return d != 0 && other != 0 && d != other }

// IsHash reports whether d is of format 2.
func (d Digest) IsHash() bool { return d >= hashMin }

// Then returns the digest after a batch. In format 1 that is made of a hash of its edits, and its lowest bits are those of its time.
func (d Digest) Then(b Batch, hash uint64) Digest {
	if b.Hash != 0 || d == 0 && b.First.Counter > 1 {
		return Digest(b.Hash)
	}
	const odd = 0x9e3779b97f4a7c15
	return max(Digest((uint64(d)^hash)*odd>>32), linkKnown)&^(linkKnown-1) | Digest(b.Time&(linkKnown-1))
}

// A Link is what a batch says of the one before it, so that no replica joins the start of one branch to the rest of another.
// It is that batch's Hash or, in format 1, a few bits of its time. A connection has just carried both. Zero says nothing.
type Link uint64

const linkKnown = 1 << 12

// LinkTo returns the link to a batch of format 1 that was made at some time.
func LinkTo(time int64) Link { return linkKnown | Link(time&(linkKnown-1)) }

// Link returns what the next batch must say.
func (b *Batch) Link() Link { return cmp.Or(Link(b.Hash), LinkTo(b.Time)) }

// Judge says whether a version that has some mark can be of the batch that l links to.
func (l Link) Judge(m Mark) Finding {
	switch {
	case l == 0 || m <= 1: // a mark of 1 may stand for 0
		return Unknown
	case m.IsHash() && l == Link(m) || !m.IsHash() && l == LinkTo(int64(m)):
		return Common
	}
	return Parted
}

// Link returns what the next batch must say.
func (d Digest) Link() Link {
	if d == 0 || d.IsHash() {
		return Link(d)
	}
	return LinkTo(int64(d))
}

// Admits reports whether b may come next.
func (d Digest) Admits(b Batch) bool { return d == 0 || b.Follows == 0 || b.Follows == d.Link() }

// hashFollows stands in the place of a digest of format 1, none of which is so low.
const hashFollows = 1

// Append appends d's encoding to b.
func (d Digest) Append(b []byte) []byte {
	if d.IsHash() {
		return Hash(d).append(binary.BigEndian.AppendUint32(b, hashFollows))
	}
	return binary.BigEndian.AppendUint32(b, uint32(d))
}

// ReadDigest reads what Digest.Append wrote.
func ReadDigest(r *codec.Reader) Digest {
	if d := Digest(r.Narrow(4)); d != hashFollows {
		return d
	}
	return Digest(readHash(r))
}

// A Head is the last dot of a batch, and the digest up to there.
type Head struct {
	Dot
	Digest Digest
}

// Append appends h's encoding to b.
func (h Head) Append(b []byte) []byte { return h.Digest.Append(h.Dot.Append(b)) }

// ReadHead reads what Head.Append wrote.
func ReadHead(r *codec.Reader) Head { return Head{ReadDot(r), ReadDigest(r)} }

// ReadHeads reads a list of them.
func ReadHeads(r *codec.Reader) []Head { return codec.ReadList(r, dotBytes+4, ReadHead) }

// Branches says which edits a clock's dots stand for. It goes wherever a store's clock does.
type Branches struct {
	Digests map[Origin]Digest // at the clock's counters
	Forks   Forks
}

// Clone returns a copy whose map is never nil.
func (b Branches) Clone() Branches {
	clone := Branches{make(map[Origin]Digest, len(b.Digests)), b.Forks}
	maps.Copy(clone.Digests, b.Digests)
	return clone
}

// Join takes in the branches of a clock that is about to be joined with b's own.
func (b *Branches) Join(own Clock, other Branches, theirs Clock) {
	for o, n := range theirs {
		if n > own[o] || n == own[o] && b.Digests[o] == 0 {
			b.Digests[o] = other.Digests[o]
		}
	}
	b.Forks = b.Forks.With(other.Forks...)
}

// Append appends the encoding of the branches of a clock, which the reader must have.
func (b Branches) Append(buf []byte, of Clock) []byte {
	for _, o := range of.Origins() {
		buf = b.Digests[o].Append(buf)
	}
	return b.Forks.Append(buf)
}

// ReadBranches reads what Branches.Append wrote.
func ReadBranches(r *codec.Reader, of Clock) Branches {
	digests := make(map[Origin]Digest, len(of))
	for _, o := range of.Origins() {
		digests[o] = ReadDigest(r)
	}
	return Branches{digests, ReadForks(r)}
}
