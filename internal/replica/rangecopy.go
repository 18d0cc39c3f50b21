package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// RangeBytesMax bounds the records in a RangeCopy, apart from the last version.
const RangeBytesMax = 4 << 20

// ErrNoGoodCopy says that all of a range is damaged at the member that was asked for it.
var ErrNoGoodCopy = errors.New("its copy of that range is damaged too")

// A RangeAsk asks for every record of a range, as of a moment that covers a clock.
type RangeAsk struct {
	store.Range
	Clock    causal.Clock
	BytesMax int
	// After is set to go on with the record at From, whose dots up to this have been sent.
	After causal.Dot
	// AfterPending is the place of the last pending removal of that record that has been sent, if only some have.
	AfterPending string
	// Remnants asks for what is left of damaged records too, since their loss has been accepted.
	Remnants bool
	// Holes asks for the holes too. Without Remnants it asks for what is left all the same, to be pieced together. Only format 2 has it.
	Holes bool
}

// A RangeCopy is some unbroken part of the range that was asked for, at one moment. A record
// that is too large for one comes in several, of which it is the whole range (R19).
type RangeCopy struct {
	store.Range
	Clock, Watermark causal.Clock
	Heads            []causal.Head // which say what edits the clock stands for (R15)
	// Exact is as in a causal.Remnant. It covers the clock that was asked with, unless remnants were asked for.
	Exact   causal.Cover
	Records causal.Columns // which name origins by Clock
	Pending []causal.Pending
	// MorePending says that the range is of one key, whose pending removals go on. Its record comes with the last of them.
	MorePending bool
	// Holes are all in the range, if they were asked for.
	Holes []store.Hole
}

// Copy answers a peer's RangeAsk with the first part of the range that is sound here.
// It waits for the edits that the peer had, and needs no snapshot on the disk.
func (d *Damage) Copy(ctx context.Context, ask RangeAsk) (c RangeCopy, err error) {
	r := d.r
	if err := r.enter(); err != nil {
		return c, err
	}
	defer r.leave()
	for {
		found := d.Found()
		if ask.Remnants {
			err = d.gatherRemnants()
		} else if ask.Holes {
			err = d.survey()
		}
		if err == nil {
			c, err = d.copyPart(ctx, ask)
		}
		if err != nil || d.Found() == found || !ask.Remnants && !ask.Holes { // or some hole is new, and nothing is known of it yet
			return c, err
		}
	}
}

func (d *Damage) copyPart(ctx context.Context, ask RangeAsk) (c RangeCopy, err error) {
	r := d.r
	// A sender's hole has cost this replica nothing up to some clock, and that may be all that is asked for.
	suffices := func(exact causal.Clock) bool {
		return ask.Remnants || ask.Holes || len(exact) > 0 && exact.CoversAll(ask.Clock)
	}
	lenient := ask.Remnants || ask.Holes
	for wanted := ask.Range; ; ask.Range = (store.Range{From: ask.To, To: wanted.To}) {
		even := d.evenPart(ask.Range)
		holes := r.store.Holes()
		if len(overlapping(holes, even)) == 0 && !ask.Remnants {
			break
		}
		if ask.Range = even; suffices(d.exactIn(even, holes).Clock) {
			lenient = true
			break
		} else if even.To == wanted.To {
			return c, ErrNoGoodCopy
		}
	}
	if err := d.AwaitClock(ctx, ask.Clock); err != nil {
		return c, err
	}
	if ask.Remnants {
		ctx = r.ctx // reading the log may have taken longer than edits are waited for
		if err := errors.Join(r.membership.restate(ctx, ask.Range), r.Dictionaries().restate(ctx)); err != nil {
			return c, err
		}
	}
	if err := r.lock.Lock(ctx); err != nil {
		return c, err
	}
	walk := r.store.Records
	if lenient {
		walk = r.store.Remnants
	}
	records := walk(ask.From)
	c = RangeCopy{Range: ask.Range, Clock: r.history.Clock.Clone(), Watermark: r.Watermark(), Heads: r.branches.Heads(r.history.Clock)}
	c.Clock.Join(ask.Clock) // some of which may have left this clock (R17)
	c.Exact = causal.Cover{Clock: c.Clock, Copies: r.history.Copies}
	err = c.fillPending(r.store.Pending(), ask)
	if r.lock.Unlock(); err != nil {
		return c, errors.Join(err, records.Close())
	}

	known := records.Holes()
	if ask.Holes {
		if err := c.fillHoles(known, store.NotesIn(r.store)); err != nil {
			return c, errors.Join(err, records.Close())
		}
	}
	c.fill(records, ask)
	holes := records.Holes()
	damaged := lenient && len(overlapping(holes, c.Range)) > 0
	if damaged {
		c.Exact = d.exactIn(c.Range, holes)
	}
	if ask.Holes {
		c.Holes = slices.DeleteFunc(c.Holes, func(h store.Hole) bool { return !c.Holds(max(h.From, c.From)) })
		c.Holes = append(c.Holes, overlapping(holes[len(known):], c.Range)...)
	}
	if err := records.Close(); err != nil && !store.IsHole(err) {
		return c, err
	} else if hole, met := store.HoleMet(err); met && hole.From <= c.From || lenient && !suffices(c.Exact.Clock) {
		return c, ErrNoGoodCopy
	}
	if !damaged || !ask.Remnants {
		ctx, cancel := r.volume.SyncPatience(r.ctx, r.opts.Round)
		defer cancel()
		return c, r.log.Sync(ctx, r.log.Head()) // R5
	}
	// This hole will be filled with what is left once the loss is accepted, which no edit tells a watch of.
	if err := r.lock.Lock(ctx); err != nil {
		return c, err
	}
	defer r.lock.Unlock()
	return c, r.transfers.markHole(ctx)
}

func (ask RangeAsk) bytesMax() int { return min(max(ask.BytesMax, 1), RangeBytesMax) }

// fillPending takes the pending removals of c's range, and ends that early if they are many.
func (c *RangeCopy) fillPending(table store.PendingTable, ask RangeAsk) (err error) {
	if ask.After != (causal.Dot{}) {
		c.To = keyAfter(c.From)
	}
	var more bool
	if c.Pending, more, err = table.Page(c.Range, ask.AfterPending, max(ask.bytesMax(), partBytesMax)); !more {
		return err
	}
	if c.To = c.Pending[len(c.Pending)-1].Key; c.To == c.From {
		c.To, c.MorePending = keyAfter(c.From), true
	}
	return nil
}

// fillHoles takes the holes of c's range, with their lists of whole records, and ends that early if they are many.
func (c *RangeCopy) fillHoles(holes store.Holes, notes store.HoleNotes) (err error) {
	met, size := overlapping(holes, c.Range), 0
	slices.SortStableFunc(met, func(a, b store.Hole) int { return strings.Compare(a.From, b.From) })
	for _, h := range met {
		if !c.Holds(max(h.From, c.From)) {
			break
		} else if size > RangeBytesMax && h.From > c.From {
			c.To = h.From
			break
		}
		if h.Survey != nil && h.Survey.ID != 0 && len(h.Missed) == 0 {
			var next string
			if h.Survey.Whole, next, err = notes.Whole(h.Survey, c.Range, partBytesMax); err != nil {
				return err
			}
			c.To = cmp.Or(next, c.To)
		}
		c.Holes, size = append(c.Holes, h), size+len(store.AppendHole(h, nil))
	}
	return nil
}

// fill encodes the records of c's range, and ends that early at bytesMax or at a hole.
func (c *RangeCopy) fill(records *store.Records, ask RangeAsk) {
	bytesMax, w := ask.bytesMax(), causal.ColumnWriter{Origins: c.Clock.Origins()}
	for ; !c.MorePending && records.Valid() && c.Holds(records.Key()); records.Next() {
		key := records.Key()
		if w.Size() > 0 && w.Size() >= bytesMax {
			c.To = key
			break
		}
		versions := records.Peek().Cursor()
		versions.SkipThrough(ask.After)
		page := versions.Page(store.Limit{Bytes: max(bytesMax, partBytesMax), Values: store.AllValues})
		if !records.Valid() {
			break
		}
		d := causal.NewDelta(key, page, causal.Cover{})
		if versions.Valid() && key > c.From {
			c.To = key
			break
		} else if versions.Valid() {
			c.To, d.Through = keyAfter(key), page.Last()
		}
		w.Add(d)
	}
	if hole, met := store.HoleMet(records.Err()); met && c.Holds(hole.From) {
		c.To = hole.From
	}
	c.Pending = slices.DeleteFunc(c.Pending, func(p causal.Pending) bool { return !c.Holds(p.Key) })
	c.Records = w.Columns
}

// overlapping returns the holes among the records that touch a range.
func overlapping(holes store.Holes, keys store.Range) []store.Hole {
	return slices.DeleteFunc(holes.Records(), func(h store.Hole) bool {
		_, overlaps := h.Within(keys)
		return !overlaps
	})
}

// evenPart returns the first part of a range whose records can all be believed as far as one another.
func (d *Damage) evenPart(keys store.Range) store.Range {
	for _, own := range store.Union(ownHoles(d.r.store)) {
		if own.Holds(keys.From) { // however many blocks that was
			keys, _ = keys.Within(own)
			return keys
		}
	}
	for _, h := range d.r.store.Holes().Records() {
		for _, bound := range []string{h.From, h.To} {
			if bound > keys.From && keys.Holds(bound) {
				keys.To = bound
			}
		}
	}
	return keys
}

// exactIn returns how far all the records of a damaged range can be believed.
func (d *Damage) exactIn(keys store.Range, holes store.Holes) causal.Cover {
	exact := d.r.origins.With(d.r.Clock())
	for i, h := range overlapping(holes, keys) {
		if i == 0 { // a hole's clock names the retired origins too, and is no later than this replica's
			exact = causal.Cover{Clock: h.Exact.Clone(), Copies: d.r.store.Copies()}
		}
		exact.Clock.Meet(h.Exact)
	}
	return exact
}
