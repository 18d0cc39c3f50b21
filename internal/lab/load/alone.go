package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/records"
)

// The depots tell each other how far they are by Marks.
const (
	endedMarks   Marks = "lab/ended/"   // the depot has made its last edit
	auditedMarks Marks = "lab/audited/" // and has audited its replica
	behindMarks  Marks = "lab/behind/"  // it is still working off a backlog, which is news to those that wait for it
)

const (
	lookEvery = ReadingInterval / 2
	// A depot takes the others for lost, and begins its audit, if a quorum have ended and it has heard nothing new for
	// lostAfter times the quiet time. If that was too soon, it audits again.
	quorum    = 0.9
	lostAfter = 4
)

// Waits bound the end of a run. Both count from when the replica last heard something new, so a backlog uses up
// neither.
type Waits struct {
	Quiet    time.Duration // how long the clock must stand before the depot leaves
	Patience time.Duration // how long until the depot stops waiting for the others, or for its replica
}

// RunAlone is one depot's whole part in a run across machines. It makes the depot's edits, and audits its replica.
// If that fails or ctx ends first, the result has no Final, and err says why. If ctx ends while the depot only waits
// for the others, its audit stands and the result is Stopped.
func RunAlone(ctx context.Context, plan Plan, site Site, waits Waits) (*Result, error) {
	d, err := Open(ctx, plan, site)
	if err != nil {
		return nil, err
	}
	c := &conclusion{Depot: d, Waits: waits}
	if err = d.Work(ctx); err == nil {
		err = c.conclude(ctx)
	}
	result := d.Close()
	if err == nil {
		result.Final, result.Clocks, result.Stopped = c.final, c.clocks, ctx.Err() != nil
	}
	// The audit here has checked these, and they are most of the ledger.
	result.Ledger.Replaced = slices.DeleteFunc(result.Ledger.Replaced, func(id records.ID) bool {
		return id.Writer() == records.Founder
	})
	return result, err
}

// A conclusion is the audit of a replica that cannot ask the others whether they are equal to it.
//
// Members go on making edits of their own, such as baselines, for a minute after a load. Those move the clock and
// change no record of the workload. So the audit does not wait for them. It runs under a watch of all the workload's
// keys, and holds for every clock that the replica has until that watch reports a change. A depot stays until all are
// audited, so all the replicas have some clock in common, which the report demands.
type conclusion struct {
	*Depot
	Waits
	final  Final
	clocks []string    // that the audit holds for
	seenAt []time.Time // when each was first seen

	clock string    // at the last look
	since time.Time // when the replica last had another clock, or was not serving
	news  time.Time // when it last had another clock

	// At its last behind mark, or its first look: the time, and the replica's edits.
	markedAt    time.Time
	markedEdits int64
}

var errChanged = errors.New("a record changed during the audit")

func (c *conclusion) conclude(ctx context.Context) error {
	c.news = time.Now()
	for {
		err := c.attempt(ctx)
		if err == nil || ctx.Err() != nil || time.Since(c.news) > c.Patience {
			return err
		}
		_ = Sleep(ctx, lookEvery) // the next attempt sees that ctx has ended
	}
}

func (c *conclusion) attempt(ctx context.Context) error {
	if err := endedMarks.Put(ctx, c.crews.Client, c.site.Member); err != nil {
		return err
	}
	if err := c.await(ctx, c.allEnded); err != nil {
		return err
	}
	guarded, spoil := context.WithCancelCause(ctx)
	defer spoil(nil)
	c.guard(guarded, spoil)
	c.clocks, c.seenAt = nil, nil
	err := c.audit(guarded)
	if err == nil {
		c.news = time.Now()
		err = auditedMarks.Put(guarded, c.crews.Client, c.site.Member)
	}
	if err == nil {
		err = c.await(guarded, c.allAudited)
	}
	c.final.Clock = c.clock
	if ctx.Err() != nil && !errors.Is(context.Cause(guarded), errChanged) && c.keepSettledClocks() {
		return nil
	}
	return errors.Join(context.Cause(guarded), err)
}

// keepSettledClocks drops the clocks that are so new that the guard may not yet have heard of their changes. It reports
// whether any are left.
func (c *conclusion) keepSettledClocks() bool {
	if i := slices.IndexFunc(c.seenAt, func(at time.Time) bool { return time.Since(at) < c.Quiet }); i >= 0 {
		c.clocks = c.clocks[:i]
	}
	if len(c.clocks) == 0 {
		return false
	}
	c.final.Clock = c.clocks[len(c.clocks)-1]
	return true
}

// guard calls spoil at the first change to a record of the workload. It returns once it is watching, or has failed.
func (c *conclusion) guard(ctx context.Context, spoil context.CancelCauseFunc) {
	watching := make(chan struct{})
	c.owned.Go(func() {
		defer spoil(errChanged)
		for event, err := range c.probe.watch(ctx, records.Prefix, "") {
			if err != nil || event.Kind != client.Ready {
				spoil(errors.Join(errChanged, err))
				return
			}
			close(watching) // Ready comes once
		}
	})
	select {
	case <-watching:
	case <-ctx.Done():
	}
}

func (c *conclusion) audit(ctx context.Context) error {
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { return c.auditOwn(ctx) })
	parts.Go(func() (err error) {
		c.final, _, err = finalOfPrefix(ctx, c.crews.Client, c.plan.Values, sliceOf(c.site.Member, c.plan.Members))
		return err
	})
	return parts.Wait()
}

// await looks at the replica until it serves and is ready, or has heard nothing new for as long as patience allows.
func (c *conclusion) await(ctx context.Context, ready func(context.Context) bool) error {
	for {
		if err := Sleep(ctx, lookEvery); err != nil {
			return err
		}
		if err := c.look(ctx); err == nil && ready(ctx) || time.Since(c.news) > c.Patience {
			return err
		}
	}
}

func (c *conclusion) allEnded(ctx context.Context) bool {
	ended, _ := endedMarks.Count(ctx, c.probe.Client) // after an error it looks again
	return ended == c.plan.Members || float64(ended) >= quorum*float64(c.plan.Members)-1 &&
		time.Since(c.since) > lostAfter*c.Quiet
}

// allAudited waits for every depot that has ended, however slow, and then for the clock to stand.
func (c *conclusion) allAudited(ctx context.Context) bool {
	if time.Since(c.since) < c.Quiet {
		return false
	}
	audited, auditedErr := auditedMarks.Count(ctx, c.probe.Client)
	ended, endedErr := endedMarks.Count(ctx, c.probe.Client)
	return auditedErr == nil && endedErr == nil && audited >= ended
}

// look notes the replica's clock.
func (c *conclusion) look(ctx context.Context) error {
	status, err := c.probe.Status(ctx)
	if err == nil && conditionOf(status) != Serving {
		err = fmt.Errorf("it is %s, with %d neighbours", status.State, status.Neighbours)
	}
	if err != nil {
		c.since = time.Now()
		return err
	}
	if status.ClockDigest != c.clock {
		c.clock, c.since, c.news = status.ClockDigest, time.Now(), time.Now()
	}
	if !slices.Contains(c.clocks, c.clock) {
		c.clocks, c.seenAt = append(c.clocks, c.clock), append(c.seenAt, time.Now())
	}
	return c.markBacklog(ctx, status.EditsTotal)
}

// markBacklog tells the others, a few times within their patience, that the replica is still taking in a backlog.
// Only more edits than all the depots' marks count as one, or two depots could keep each other waiting for ever.
func (c *conclusion) markBacklog(ctx context.Context, edits int64) error {
	const marksEach = 4
	if !c.markedAt.IsZero() && time.Since(c.markedAt) < c.Patience/marksEach {
		return nil
	}
	isBehind := !c.markedAt.IsZero() && edits-c.markedEdits > marksEach*int64(c.plan.Members)
	if c.markedAt, c.markedEdits = time.Now(), edits; isBehind {
		return behindMarks.Put(ctx, c.crews.Client, int(edits)*c.plan.Members+c.site.Member)
	}
	return nil
}
