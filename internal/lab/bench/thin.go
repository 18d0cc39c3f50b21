package bench

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

const (
	thinKey = "thin/own-edit"
	// thinEvery is how often the member on the thin line writes, and how often the others are looked at.
	thinEvery = 100 * time.Millisecond
	// stampBytes begin each of its values, and say when that was written.
	stampBytes = 8
)

// Thin is one member whose line is thin for the timed load. It makes edits of its own beside the standard ones.
type Thin struct {
	Setting  `embed:""`
	LineMbit float64       `default:"1" help:"The last member's Mbit/s, each way."`
	OwnMbit  float64       `default:"0.4" help:"The Mbit/s that one copy of its own edits needs."`
	Flap     time.Duration `default:"0s" help:"Cut its line for this long, whenever it has been up for twice as long."`
}

// thinRun is how one went.
type thinRun struct {
	Thin
	*rig
	// upSince is when the line last came up, in the plan's time. It is negative while the line is cut.
	upSince atomic.Int64
	waits   report.Times
	last    client.Status
}

// Measure runs the benchmark.
func (b Thin) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Members < 3 || b.LineMbit <= 0 || b.OwnMbit < 0 {
		return nil, errors.New("a thin line needs at least 3 members, and a rate above zero")
	}
	return b.measure(ctx, log, func(r *rig) (*report.Sheet, error) {
		run := &thinRun{Thin: b, rig: r}
		if err := r.drive(ctx, run.shape, run.write, run.observe); err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		slices.Sort(run.waits)
		o.Add("own_edits_everywhere_p50", run.waits.Millis(0.5)/1000, "s")
		o.Add("own_edits_everywhere_max", run.waits.Millis(1)/1000, "s").Targets(5, 0)
		o.Add("lag_reported", run.last.PropagationLagSeconds, "s")
		o.Add("stream_reported", run.last.StreamBytesPerSecond*8/1e6, "Mbit/s")
		var codes []string
		for _, c := range run.last.Conditions {
			codes = append(codes, c.Code)
		}
		o.Note("conditions", "%v", codes)
		return o.Sheet, nil
	})
}

func (t *thinRun) member() int { return len(t.members) - 1 }

// shape thins the line for the timed load, and cuts it now and then.
func (t *thinRun) shape(ctx context.Context) (err error) {
	if err := t.until(ctx, t.plan.Warmup); err != nil {
		return err
	}
	t.Network.Limit(t.member(), int64(t.LineMbit*1e6))
	defer t.Network.Limit(t.member(), 0)
	t.excuse(t.member(), report.Period{From: t.plan.Warmup, To: t.plan.End()})
	for at := t.plan.Warmup; t.Flap > 0 && at+3*t.Flap < t.plan.End() && err == nil; at += 3 * t.Flap {
		err = t.until(ctx, at+2*t.Flap)
		t.upSince.Store(-1)
		t.Network.Isolate(shaper.BlackHole, t.member())
		err = errors.Join(err, t.until(ctx, at+3*t.Flap))
		t.heal()
		t.upSince.Store(int64(t.plan.Now()))
	}
	if err = errors.Join(err, t.until(ctx, t.plan.End())); err == nil {
		t.last, err = t.clients[t.member()].Status(ctx)
	}
	return err
}

// write overwrites one key with random bytes, which nothing can compress.
func (t *thinRun) write(ctx context.Context) error {
	value := make([]byte, stampBytes+int(t.OwnMbit*1e6/8*thinEvery.Seconds()))
	for at := t.plan.Warmup; at < t.plan.End(); at += thinEvery {
		if err := t.until(ctx, at); err != nil {
			return err
		}
		rand.Read(value)
		binary.BigEndian.PutUint64(value, uint64(t.plan.Now()))
		if err := t.overwrite(ctx, t.member(), thinKey, value); err != nil {
			return err
		}
	}
	return nil
}

// observe notes for how long the last member to get that key's next value has been waiting while the line was up.
func (t *thinRun) observe(ctx context.Context) error {
	err := t.until(ctx, t.plan.Warmup)
	for ; err == nil && t.plan.Now() < t.plan.End(); err = load.Sleep(ctx, thinEvery) {
		now, up := t.plan.Now(), time.Duration(t.upSince.Load())
		oldest := now
		for _, c := range t.clients[:t.member()] {
			item, err := c.Get(ctx, thinKey)
			if err != nil {
				return err
			}
			written := t.plan.Warmup
			if len(item.Siblings) > 0 {
				written = time.Duration(binary.BigEndian.Uint64(item.Siblings[0].Value))
			}
			oldest = min(oldest, written)
		}
		if up >= 0 {
			t.waits = append(t.waits, now-max(oldest, up))
		}
	}
	return err
}
