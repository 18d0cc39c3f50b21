package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/records"
)

const (
	// retryFor is how long a crew keeps trying a call, or waits its turn to make one.
	retryFor = 10 * time.Second

	// A depot has enough crews for its edits to take crewTime each. Edits beyond
	// that queue, and the wait counts in their times.
	crewTime           = 250 * time.Millisecond
	minCrews, maxCrews = 4, 256

	// goneSlots is how many lately replaced values are remembered, to catch a
	// replica that goes backwards.
	goneSlots = 1021
)

var errNoTurn = errors.New("every crew was still waiting for an earlier edit")

// goneValue is a value that a write here replaced, and when that was acknowledged.
type goneValue struct {
	id records.ID
	at time.Duration
}

// Work makes this depot's edits, each when it is due, and returns after the last.
func (d *Depot) Work(ctx context.Context) error {
	schedule := newSchedule(d.plan, d.site.Member)
	jobs := make(chan job)
	var crews sync.WaitGroup
	defer crews.Wait()
	defer close(jobs)
	peak := slices.MaxFunc(d.plan.Stages(), func(a, b Stage) int { return cmp.Compare(a.Rate, b.Rate) })
	needed := (peak.Rate + d.plan.StormRate) * schedule.share * crewTime.Seconds()
	for range min(max(int(needed), minCrews), maxCrews) {
		crews.Go(func() {
			for j := range jobs {
				d.edit(ctx, j)
			}
		})
	}
	for j := range schedule.jobs() {
		if err := Sleep(ctx, j.due-d.plan.Now()); err != nil {
			return err
		}
		if !d.counts(j) {
			j.id = d.nextID(j.key) // here, so that serials follow from the schedule
		}
		jobs <- j
	}
	return nil
}

// edit reads a record, and replaces all that it read.
func (d *Depot) edit(ctx context.Context, j job) {
	if d.counts(j) {
		d.count(ctx)
		return
	}
	e := Edit{ID: j.id, Key: j.key, Due: j.due}
	key, began := j.key.String(), d.plan.Now()
	found, err := record{}, errNoTurn
	if began-j.due < retryFor {
		found, err = d.crews.get(ctx, j.key)
	}
	readAt := d.plan.Now()
	if err == nil {
		e.Read, err = found.writes, d.checkRead(found, began)
	}
	if err == nil {
		e.Delete = j.delete && len(e.Read) > 0
		err = d.crews.save(ctx, e, found.context)
	}
	if errors.Is(err, client.ErrSessionLost) || errors.Is(err, client.ErrBadContext) {
		d.wrong(fmt.Errorf("edit %s: %w", key, err))
	}
	d.record(e, readAt, err)
}

// CounterKey is the document that a storm increments, in a run of documents.
const CounterKey = "storm"

// counts reports whether a job increments that document, and so is no write in the ledger.
func (d *Depot) counts(j job) bool { return j.storm && d.crews.documents() }

func (d *Depot) count(ctx context.Context) {
	_, err := d.crews.Patch(ctx, CounterKey, map[string]any{"count": client.Inc(1)}, "")
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil {
		d.result.Counted++
	} else if d.result.Failed++; errors.Is(err, client.ErrOutcomeUnknown) {
		d.result.CountedInDoubt++
	}
}

func (d *Depot) nextID(key records.Key) records.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.keys = append(d.keys, key)
	d.result.Ledger.Fates = append(d.result.Ledger.Fates, 0)
	return records.NewID(d.site.Member, len(d.keys)-1)
}

// checkRead judges a read that began at the given time.
func (d *Depot) checkRead(found record, began time.Duration) error {
	key, ids, err := found.key, found.writes, found.wrong
	d.mu.Lock()
	for _, id := range ids {
		if gone := d.gone[id%goneSlots]; gone.id == id && 0 < gone.at && gone.at < began {
			err = fmt.Errorf("%s shows write %s again, after a write here replaced it", key, id)
		}
	}
	d.mu.Unlock()
	if err != nil {
		d.wrong(err)
	}
	return err
}

// record enters an edit that has ended with err.
func (d *Depot) record(e Edit, readAt time.Duration, err error) {
	now := d.plan.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	r := &d.result
	r.Ledger.enter(e, err)
	if e.Failed = err != nil; d.plan.Sample.Holds(e.Key) || d.plan.Pattern == Storm && e.Key == d.plan.StormKey() {
		r.Edits = append(r.Edits, e)
	}
	if err == nil {
		for _, id := range e.Read {
			d.gone[id%goneSlots] = goneValue{id, now}
		}
		second := int(now / time.Second)
		r.Saved = append(r.Saved, make([]int64, max(0, second+1-len(r.Saved)))...)
		r.Saved[second]++
	}
	switch {
	case e.Due < d.plan.Warmup || e.Due >= d.plan.Warmup+d.plan.Duration:
	case err == nil:
		r.Made++
		// An edit's calls are given up long before the histograms' range ends.
		_ = d.read.RecordValue((readAt - e.Due).Microseconds())
		_ = d.save.RecordValue((now - e.Due).Microseconds())
		if d.plan.IsReal(d.site.Member) {
			r.Saves = append(r.Saves, Timing{e.Due, now - e.Due})
		}
	default:
		if r.Failed++; r.Failure == "" {
			r.Failure = err.Error()
		}
	}
}

func (l *Ledger) enter(e Edit, err error) {
	var fate Fate
	switch {
	case err == nil:
		fate, l.Replaced = Acknowledged, append(l.Replaced, e.Read...)
	case errors.Is(err, client.ErrOutcomeUnknown):
		fate, l.MaybeReplaced = InDoubt, append(l.MaybeReplaced, e.Read...)
	}
	if !e.Delete {
		l.Fates[e.ID.Serial()] = fate
	}
}
