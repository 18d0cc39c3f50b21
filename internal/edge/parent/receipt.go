package parent

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/remaking"
)

// A receipt says how many of a stream's operations have been made. The first one binds the stream to its edge and its home.
type receipt struct {
	Edge string          `json:"edge"`
	Home causal.MemberID `json:"home"`
	Made uint64          `json:"made"`
	Hash uint64          `json:"hash,omitempty"` // of the stream so far, as its edge gave it
	Disk uint64          `json:"disk"`           // as in its last push; never left out, for remaking.MadeByRelease2
	// Joins are the siblings that it replaced, if there were several. A feed learns from them what was made twice.
	Joins []remaking.Step `json:"joins,omitempty"`
	// Trail has the short hashes of the latest operations: see trail.go.
	Trail []byte `json:"trail,omitempty"`
	remaking.Makings
	// InDoubt says that a receipt which was given up may have been later than this one.
	InDoubt bool `json:"in_doubt,omitempty"`

	// givenUp says that there is none, and that there may have been one.
	givenUp bool
	stream  causal.Origin
	dot     causal.Dot // of the edit that wrote it
}

// receiptsOf returns what the keys of an edge's receipts start with.
func receiptsOf(edge string) string {
	return fmt.Sprintf("%s%06x", remaking.ReceiptPrefix, wire.StreamTag(edge))
}

// inherit adds the receipts of the edges that a tablet has been. Without them it would take their operations to be pending for ever.
func (s *pull) inherit(former []string) {
	s.former = former
	for _, edge := range former {
		s.prefixes = append(s.prefixes, receiptsOf(edge))
	}
	slices.Sort(s.prefixes)
	s.prefixes = slices.Compact(s.prefixes)
}

// hears reports whether a receipt is for the pull's edge. Two edges may have one tag.
func (s *pull) hears(r receipt) bool { return r.Edge == s.edge || slices.Contains(s.former, r.Edge) }

func isReceipt(key string) bool { return strings.HasPrefix(key, remaking.ReceiptPrefix) }

// receiptIn reads a receipt's record. That has siblings only if two members have made its operations, or lost edits have turned up.
func receiptIn(key string, versions []causal.Version) (latest receipt) {
	for _, v := range versions {
		r := receipt{dot: v.Dot}
		if json.Unmarshal(v.Value, &r) == nil && r.Made > latest.Made {
			latest = r
		}
	}
	latest.Makings = remaking.MakingsIn(versions)
	stream, _ := strconv.ParseUint(key[len(remaking.ReceiptPrefix):], 16, 64) // receiptKey wrote it
	latest.stream = causal.Origin(stream)
	return latest
}

func (p *Parent) receipt(stream causal.Origin) (receipt, causal.Record, error) {
	key := remaking.ReceiptKey(stream)
	record, err := p.read(key)
	r := receiptIn(key, record.Versions)
	r.givenUp = r.Made == 0 && givenUp(p.r.Roster().Salvages(), key)
	return r, record, err
}

// HasMade reports whether a receipt here shows that an edge's operation has been made, whatever has become of its records since.
func (p *Parent) HasMade(label causal.Dot) bool {
	r, _, err := p.receipt(label.Origin)
	return err == nil && r.Made >= label.Counter
}

// replacing returns the edit that gives a reserved key one value, in place of all that it has.
func replacing(key string, old causal.Record, value any) causal.Edit {
	e := causal.Edit{Key: key}
	e.Value, _ = json.Marshal(value) // receipts and statuses always have a JSON form
	for _, v := range old.Versions {
		e.Awaits = append(e.Awaits, causal.Awaited{Dot: v.Dot, Effect: causal.Drops, Stamp: v.Time})
	}
	return e
}

// unstable has the receipts that a pull has yet to call stable. It keeps each stream's earliest beside its latest,
// because a busy stream's latest is never stable, and its edge's outbox would then never shrink.
type unstable map[causal.Origin]struct{ earliest, latest receipt }

func (u unstable) note(r receipt) {
	known, waiting := u[r.stream]
	if !waiting {
		known.earliest = r
	}
	if r.Made > known.latest.Made {
		known.latest = r
		u[r.stream] = known
	}
}

// take returns and forgets those that have become stable.
func (u unstable) take(isStable func(causal.Dot) bool) wire.Stable {
	stable := wire.Stable{}
	for stream, known := range u {
		if isStable(known.latest.dot) {
			stable[stream] = known.latest.Made
			delete(u, stream)
		} else if isStable(known.earliest.dot) {
			stable[stream], known.earliest = known.earliest.Made, known.latest
			u[stream] = known
		}
	}
	return stable
}
