package repair

import (
	"context"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// sendRounds ends a copy that a slow line has not carried by then. It must be
// used while the asker's log still has the edits that came after it.
const sendRounds = 10

// An Ask asks a source for a copy of whatever it can read, and would help with.
type Ask struct {
	Wants []Want
	// BytesMax ends the copy at the next key.
	BytesMax int64
}

// A Want is some ranges, and the edits that their copies so far lack.
type Want struct {
	Ranges []store.Range // in order
	// Lacking has a dot for each of some origins. A copy helps if its clock covers any of them.
	Lacking causal.Clock
}

// A Label says what a copy is of. With no ranges, the source had nothing that would help.
type Label struct {
	// Ranges, in order, are the keys of which it has every record.
	Ranges []store.Range
	Clock  causal.Clock
	// Watermark is the source's, by which it may have trimmed the records.
	Watermark causal.Clock
	Heads     []causal.Head
}

// Serve passes to put the records that a peer has asked for, and returns their label.
// Damage here costs the copy only the damaged keys. If that leaves nothing, it tries the tables that were set aside.
func Serve(ctx context.Context, r Replica, ask Ask, round time.Duration, put func(store.Piece) error) (Label, error) {
	var label Label
	begun := false // a copy is of one view, so no other is tried once a piece has gone
	copyView := func(v *store.View) (done bool, err error) {
		label, err = copyFrom(ctx, v, ask, round, func(p store.Piece) error {
			begun = true
			return put(p)
		})
		return begun || len(label.Ranges) > 0, err
	}
	var done bool
	err := r.View(ctx, func(v *store.View) (err error) {
		done, err = copyView(v)
		return err
	})
	if err == nil && !done {
		err = r.ViewAsides(copyView)
	}
	if len(label.Ranges) == 0 {
		return Label{}, err
	}
	label.Watermark = r.Watermark() // which may have risen while the records were read
	return label, err
}

func copyFrom(ctx context.Context, v *store.View, ask Ask, round time.Duration, put func(store.Piece) error) (Label, error) {
	var wanted []store.Range
	for _, w := range ask.Wants {
		if slices.ContainsFunc(w.Lacking.Entries(), v.Clock.Covers) {
			wanted = append(wanted, w.Ranges...)
		}
	}
	var bytes int64
	end := time.Now().Add(sendRounds * round)
	ranges, err := v.Copy(store.Union(wanted), func(p store.Piece) error {
		if bytes += sizeOf(p); ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return put(p)
	}, func() bool { return bytes >= ask.BytesMax || bytes > 0 && time.Now().After(end) })
	return Label{Ranges: ranges, Clock: v.Clock, Heads: v.Heads}, err
}

// sizeOf returns about what a piece takes on the wire.
func sizeOf(p store.Piece) int64 {
	const versionBytes = 24 // beside its value
	size := len(p.Key) + p.Change.Header.Memory()
	for i := range p.Change.Adds {
		size += versionBytes + len(p.Change.Adds[i].Value) + len(p.Change.Adds[i].Cut)
	}
	return int64(size)
}
