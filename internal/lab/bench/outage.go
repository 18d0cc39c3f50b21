package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

const (
	outageKey    = "outage/first-edit"
	pollInterval = 20 * time.Millisecond
)

// Outage is a real member on one core, which is cut off for a while and then
// catches up. Duration is the normal load before the cut.
type Outage struct {
	Setting `embed:""`
	Crews   `embed:""`
	Cut     time.Duration `default:"10s" help:"How long the member is away."`
	// EveryRecord measures the largest state delta: 24.9 s for two million records. It is off since the outage is long. Turn it on after a change
	// to transfers. See journal/catching-up.md.
	EveryRecord bool `help:"Keep it away until every record has changed, instead. Set --log-limit so that the logs roll."`
	// Kill measures the start too; what that adds in this benchmark was not measured. It is off since an outage is normally of the link. Turn it
	// on after a change to the start. See journal/quick-restart.md.
	Kill      bool          `help:"Kill it, instead of cutting its links."`
	After     time.Duration `default:"30s" help:"Load after it is back. It should outlast the catch-up."`
	OneSender bool          `default:"true" negatable:"" help:"Its only neighbour is another real member on one core. Otherwise it is linked to every stand-in."`
}

func (b Outage) layout() layout {
	if !b.OneSender {
		return layout{oneCore: 1, cast: load.Cast{Real: 1, RealRate: b.OwnRate}, origins: b.Depots}
	}
	last := b.Members - 1
	return layout{
		oneCore: 2, cast: load.Cast{Real: 2, RealRate: b.OwnRate}, origins: b.Depots,
		apart: func(first, second int) bool { return second == last && first != last-1 },
	}
}

// moment is the whole cluster at one time. The cut member is the last.
type moment struct {
	at       time.Duration
	statuses []client.Status
	received int64 // by the cut member
}

func (m moment) cutMember() client.Status { return m.statuses[len(m.statuses)-1] }

// outage is how one went.
type outage struct {
	cut, healed, caughtUp moment
	ownEditSeen           time.Duration
}

// Measure runs the benchmark.
func (b Outage) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Members < 3 {
		return nil, errors.New("an outage needs at least 3 members, so that two go on without the third")
	}
	return b.measureOn(ctx, log, b.layout(), func(r *rig) (*report.Sheet, error) {
		r.plan.PatternAt = r.plan.End()
		if b.EveryRecord {
			r.plan.Pattern, b.Cut = load.Sweep, r.plan.SweepTime()
		}
		r.plan.Duration += b.Cut + b.After
		var story outage
		if err := r.drive(ctx, func(ctx context.Context) error { return story.play(ctx, r, b) }); err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		b.addRepair(o, story)
		addBystanders(o, story)
		if b.OneSender {
			addSender(o, story)
		}
		return o.Sheet, nil
	})
}

func (s *outage) play(ctx context.Context, r *rig, b Outage) (err error) {
	last := len(r.members) - 1
	if s.cut, err = r.momentAt(ctx, r.plan.PatternAt); err != nil {
		return err
	}
	r.say("%s goes away for %s", r.members[last].Name, b.Cut.Round(time.Second))
	r.Network.Isolate(shaper.BlackHole, last)
	if err := r.overwrite(ctx, last, outageKey, []byte("made while cut off")); err != nil {
		return err
	}
	if b.Kill {
		r.members[last].Kill()
		r.heal()
	}
	if s.healed, err = r.momentAt(ctx, s.cut.at+b.Cut); err != nil {
		return err
	}
	if r.heal(); b.Kill {
		s.healed.statuses[last].EditsTotal = s.cut.cutMember().EditsTotal
		if err := r.members[last].Start(ctx); err != nil {
			return err
		}
	}
	r.excuse(last, report.Period{From: s.cut.at, To: s.healed.at})

	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	if err := s.awaitOwnEdit(ctx, r); err != nil {
		return fmt.Errorf("wait for the cut member's own edit to leave: %w", err)
	}
	if err := s.awaitCatchUp(ctx, r); err != nil {
		return fmt.Errorf("wait for the cut member to catch up: %w", err)
	}
	r.say("it has caught up")
	return nil
}

func (s *outage) awaitOwnEdit(ctx context.Context, r *rig) error {
	for {
		for _, c := range r.clients[:len(r.clients)-1] {
			if item, err := c.Get(ctx, outageKey); err != nil || len(item.Siblings) > 0 {
				s.ownEditSeen = r.plan.Now()
				return err
			}
		}
		time.Sleep(pollInterval)
	}
}

// awaitCatchUp waits until the cut member has as many edits as the first had a
// moment earlier, long enough for an ordinary edit to spread.
func (s *outage) awaitCatchUp(ctx context.Context, r *rig) (err error) {
	for before := s.healed; ; before = s.caughtUp {
		if s.caughtUp, err = r.momentAt(ctx, r.plan.Now()+2*r.RoundTrip+pollInterval); err != nil {
			return err
		}
		if now := s.caughtUp.cutMember(); now.CatchUp == nil && now.EditsTotal >= before.statuses[0].EditsTotal {
			return nil
		}
	}
}

func (r *rig) momentAt(ctx context.Context, t time.Duration) (m moment, err error) {
	if err := r.until(ctx, t); err != nil {
		return m, err
	}
	m.statuses = make([]client.Status, len(r.members))
	err = r.each(ctx, func(ctx context.Context, i int) (err error) {
		if r.members[i].Running() {
			m.statuses[i], err = r.clients[i].Status(ctx)
		}
		return err
	})
	m.at = r.plan.Now()
	_, m.received = r.Network.Bytes(len(r.members) - 1)
	return m, err
}

// addRepair sets the bytes that the member received, from the heal until it had
// caught up, against all that it was owed by then.
func (b Outage) addRepair(o outcome, s outage) {
	missed := float64(s.healed.statuses[0].EditsTotal - s.cut.statuses[0].EditsTotal)
	meanwhile := float64(s.caughtUp.statuses[0].EditsTotal - s.healed.statuses[0].EditsTotal)
	_, editBytes := o.Plan.Sizes(false)
	owed := (missed + meanwhile) * editBytes
	catchUp := o.Add("catch_up", (s.caughtUp.at - s.healed.at).Seconds(), "s")
	if b.EveryRecord {
		_, recordBytes := o.Plan.Sizes(true)
		owed = float64(o.Results[0].Final.Keys)*recordBytes + meanwhile*editBytes
		catchUp.Targets(600, 480)
	}
	moved := float64(s.caughtUp.received - s.healed.received)
	o.Add("cut_for", (s.healed.at - s.cut.at).Seconds(), "s")
	o.Add("edits_missed", missed, "edits")
	o.Add("edits_made_during_catch_up", meanwhile, "edits")
	o.Add("bytes_moved", moved/1e6, "MB")
	o.Add("bytes_moved_over_compressed", moved/owed, "x").Targets(1.3, 0)
	// These tell a costly repair from a member that was behind already, or from a dead link's backlog.
	before, after := s.healed.cutMember(), s.caughtUp.cutMember()
	o.Add("edits_gained", float64(after.EditsTotal-before.EditsTotal), "edits")
	o.Add("edits_received_twice", float64(after.EditsDuplicate-before.EditsDuplicate), "edits")
	o.Add("bytes_read_by_member", float64(after.PeerBytesReceived-before.PeerBytesReceived)/1e6, "MB")
	o.Add("own_edits_leave", float64(s.ownEditSeen-s.healed.at)/float64(b.Round), "rounds").Targets(3, 0)

	var logRead, storeRead int64
	for i, status := range s.caughtUp.statuses {
		logRead += status.Repair.LogEditsRead - s.healed.statuses[i].Repair.LogEditsRead
		storeRead += status.Repair.DeltaRecordsRead - s.healed.statuses[i].Repair.DeltaRecordsRead
	}
	o.Add("log_edits_read", float64(logRead), "edits")
	o.Add("store_records_read", float64(storeRead), "records")
}

// addBystanders tells what the outage did to the members that stayed.
func addBystanders(o outcome, s outage) {
	normal := o.p99(o.Plan.Warmup, s.cut.at)
	during, after := o.p99(s.cut.at, s.healed.at), o.p99(s.healed.at, s.caughtUp.at+load.ReadingInterval)
	o.Add("everywhere_p99_normal", normal, "ms")
	o.Add("others_p99_during_cut", during/normal, "x normal").Targets(2, 0)
	o.Add("others_p99_during_catch_up", after/normal, "x normal").Targets(2, 0)
	for i, m := range []moment{s.cut, s.healed} {
		when := [...]string{"_at_cut", "_at_heal"}[i]
		o.Add("other_store"+when, float64(m.statuses[0].StoreBytes)/(1<<20), "MiB")
		o.Add("other_log"+when, float64(m.statuses[0].LogBytes)/(1<<20), "MiB")
		o.Add("other_tombstones"+when, float64(m.statuses[0].Tombstones), "")
	}
}

// addSender tells what serving the catch-up cost the sender's own crews.
func addSender(o outcome, s outage) {
	sender := o.Results[len(o.Results)-2]
	catchUp := report.Period{From: s.healed.at, To: s.caughtUp.at + load.ReadingInterval}
	normal := report.SaveTimes(sender, report.Period{To: s.healed.at}).Millis(0.99)
	o.Add("sender_cpu_during_catch_up", 100*report.RatesOf(sender, catchUp).Cores, "% of a core")
	o.Add("sender_save_p99_normal", normal, "ms")
	o.Add("sender_save_p99_during_catch_up", report.SaveTimes(sender, catchUp).Millis(0.99)/normal, "x normal").Targets(2, 0)
}
