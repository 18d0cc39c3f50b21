package wire

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// PrefixesMax bounds those of one pull.
const PrefixesMax = 1024

// HashesMax is as many as a request has room for. Any further records are fetched again.
const HashesMax = 4_000_000

// TakesSavedAt, listed among a pull's streams beside TakesMarkers, says that its answer may have each write's
// [causal.Byline.SavedAt]. It is the same non-stream again, since that alone is ignored by a parent on release 3.0.
const TakesSavedAt = TakesMarkers

// TakesFiles, listed beside both of those, asks for the records of files too.
const TakesFiles = TakesMarkers

// A Pull asks for an edge's records, and then for their changes.
type Pull struct {
	Prefixes Prefixes
	Clock    causal.Clock
	Streams  []causal.Origin // that have operations in the outbox
	Position []byte          // of the last commit; empty to compare
	Hashes   []uint64        // of every record held, in any order; only to compare
	Guess    *Guess          // compares without the hashes
	Declared *Declared       // nil for a tablet, which serves no tokens
	// FormerTokens show that a tablet has been other edges, under whose names its outbox still has streams.
	FormerTokens []string
	// Vouchers says that the edge takes them. It travels as the header AcceptVouchers.
	Vouchers bool
}

// Declared names the roles, issuers and schemas that an edge has.
type Declared struct {
	Digest  string       `json:"digest"`
	Written causal.Clock `json:"written"` // a parent that lacks any of this has older ones
}

// A Guess asks for the records that have changed since a clock, and for a Skipped frame by which to check the rest.
// Whatever it says, that check decides, so a wrong one costs only bytes.
type Guess struct {
	Since  causal.Clock
	Held   int      // how many records the edge has
	Wanted []uint64 // the hashes of records to send though they are older
}

func appendHashes(b []byte, hashes []uint64) []byte {
	return codec.AppendList(b, hashes, func(h uint64, b []byte) []byte { return codec.AppendFixed(b, h) })
}

func readHashes(r *codec.Reader) []uint64 { return codec.ReadList(r, 8, (*codec.Reader).Fixed) }

// Encode returns the request, which is still to be deflated.
func (p Pull) Encode() []byte {
	b := make([]byte, 0, 8*len(p.Hashes)+16*len(p.Clock)+256)
	if len(p.FormerTokens) > 0 {
		b = codec.AppendList(append(b, versionFormer), p.FormerTokens, func(s string, b []byte) []byte { return codec.AppendBytes(b, s) })
	}
	if p.Declared != nil {
		b = p.Declared.Written.Append(codec.AppendBytes(append(b, versionDeclared), p.Declared.Digest))
	}
	b = codec.AppendList(codec.AppendUint(b, version), p.Prefixes, func(s string, b []byte) []byte { return codec.AppendBytes(b, s) })
	b = codec.AppendList(p.Clock.Append(b), p.Streams, func(s causal.Origin, b []byte) []byte { return codec.AppendFixed(b, uint64(s)) })
	if b = appendHashes(codec.AppendBytes(b, p.Position), p.Hashes); p.Guess != nil {
		b = appendHashes(codec.AppendUint(p.Guess.Since.Append(b), p.Guess.Held), p.Guess.Wanted)
	}
	return b
}

// ParsePull reads what Pull.Encode wrote. The result does not alias data.
func ParsePull(data []byte) (p Pull, _ error) {
	if len(data) > 0 && data[0] == versionFormer {
		r := codec.NewReader(data[1:])
		tokens := r.Count(1)
		if tokens > FormerTokensMax {
			return Pull{}, fmt.Errorf("%w: a pull may have %d former tokens at most", ErrTooLarge, FormerTokensMax)
		}
		for range tokens {
			p.FormerTokens = append(p.FormerTokens, string(r.Bytes()))
		}
		if data = r.Rest(); r.Failed() {
			return Pull{}, r.Done()
		}
	}
	if len(data) > 0 && data[0] == versionDeclared {
		r := boundedReader{Reader: codec.NewReader(data[1:]), most: pullItemsMax}
		p.Declared = &Declared{Digest: string(r.Bytes()), Written: causal.ReadClock(r.list(1))}
		if data = r.Rest(); r.Failed() {
			return Pull{}, r.Done()
		}
	}
	r := readRequest(data, pullItemsMax)
	prefixes := r.Count(1)
	if prefixes > PrefixesMax {
		return Pull{}, fmt.Errorf("%w: a pull may have %d prefixes at most", ErrTooLarge, PrefixesMax)
	}
	for range prefixes {
		p.Prefixes = append(p.Prefixes, string(r.Bytes()))
	}
	p.Clock = causal.ReadClock(r.list(1))
	p.Streams = codec.ReadList(r.list(1), 8, func(r *codec.Reader) causal.Origin { return causal.Origin(r.Fixed()) })
	p.Position = append(p.Position, r.Bytes()...)
	if p.Hashes = readHashes(r.Reader); len(p.Position) > 0 && len(p.Hashes) > 0 {
		r.Fail()
	}
	if len(p.Position)+len(p.Hashes) == 0 && r.More() {
		since, held := causal.ReadClock(r.list(1)), r.Uint()
		if p.Guess = (&Guess{Since: since, Held: int(held), Wanted: readHashes(r.Reader)}); held > HashesMax {
			return Pull{}, fmt.Errorf("%w: a pull may compare %d records at most", ErrTooLarge, HashesMax)
		}
	}
	return p, r.Done()
}

// A Frame is one message of a pull's answer: a Hello, Changes, Stale, Skipped, Commit or Stable.
type Frame any

const (
	kindHello = 1 + iota
	kindChanges
	kindStale
	kindCommit
	kindStable
	kindSkipped
)

// Changes are to be staged, in order.
type Changes []Change

// Stale has a bit for each of a comparison's hashes, which is set if the parent has no such record.
// The edge deletes those records, apart from any whose key the answer has sent.
type Stale []byte

// Has reports whether the request's i-th hash is stale.
func (s Stale) Has(i int) bool { return i/8 < len(s) && s[i/8]&(1<<(i%8)) != 0 }

// Skipped takes the place of Stale in the answer to a Guess.
type Skipped struct {
	Clock  causal.Clock // when the parent began to read; the next Guess can go on from it
	Sketch Sketch       // of the hashes of all the records that the parent has, and has not sent
}

// A Commit makes all that is staged part of the view.
type Commit struct {
	// Install ends a comparison: Clock and Receipts replace the edge's. Otherwise they raise the edge's,
	// and the dot of each version added since the last commit raises its clock too.
	Install bool
	// Lost says that some of what the edge has shown may be lost everywhere.
	Lost bool
	// GivenUp says that the cluster has given up some records. A stream with no receipt may have lost only
	// that: each earlier receipt whose dot Clock covers still holds, and is stable.
	GivenUp  bool
	Position []byte
	Clock    causal.Clock
	Receipts causal.Clock // the last number made, by stream
	LagMS    int64        // how long ago the parent had sent all that it had, or was last level with its peers
	// ReceiptDots has the dot of each receipt's own edit.
	ReceiptDots map[causal.Origin]causal.Dot
	// Hashes has those of the receipts whose streams have one.
	Hashes map[causal.Origin]uint64
}

// Stable has, by stream, the last number whose receipt every member has.
type Stable causal.Clock

const (
	commitInstall = 1 << iota
	commitLost
	commitHashes
	commitGivenUp
)

const (
	changeWhole = 1 << iota
	changeAdds
	changeRemoves
	changeCuts
	changeCounts
	changeBans
	changeVouchers
	changeSavedAt
	changeFlagsEnd
)

const (
	versionLabel = 1 << iota
	versionCut
	versionRemade
	versionAncestors
	versionSavedAt
	versionFlagsEnd
)

// originsMax bounds an answer's table of origins.
const originsMax = 1 << 16

func flag(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}
