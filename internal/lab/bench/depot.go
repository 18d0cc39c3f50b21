package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
)

// depotMembersMax, with the one that is away, is the largest cluster in which all are neighbours.
const depotMembersMax = 8

// Depot is one depot's life at full size. The last member is the real one, and has one core.
// The stand-ins before it make the other depots' edits, and are all linked to it and to each
// other. The first member can reach only the real one, which so relays each edit once.
// One more member is away throughout, as one always is, so nothing becomes stable. It has been for 12 hours, in
// which the stand-ins have edited every record many times. So every record has a floor, and every context a horizon.
type Depot struct {
	Setting `embed:""`
	Crews   `embed:""`
	Fresh   bool    `help:"Begin as the member goes away, with every record settled."`
	Settle  float64 `default:"0.3" help:"Lengthen the warm-up until there have been this many edits for each record, so that compaction has settled."`
}

// Measure runs the benchmark.
func (b Depot) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Members > depotMembersMax {
		return nil, fmt.Errorf("with more than %d members, the real one would not be linked to all", depotMembersMax)
	}
	b.Warmup = max(b.Warmup, time.Duration(b.Settle*float64(b.Records)/max(b.Rate, 1))*time.Second)
	last := b.Members - 1
	l := layout{
		oneCore: 1, absent: 1, stalled: !b.Fresh, cast: load.Cast{Idle: 1, Real: 1, RealRate: b.OwnRate}, origins: b.Depots,
		apart: func(first, second int) bool { return first == 0 && second != last },
	}
	return b.measureOn(ctx, log, l, func(r *rig) (*report.Sheet, error) {
		var (
			syncs  report.Times
			folder int64
			ready  time.Duration
		)
		err := r.drive(ctx, func(ctx context.Context) (err error) {
			if syncs, err = r.bareSyncs(ctx); err == nil {
				folder = r.members[last].DataBytes()
				ready, err = r.crash(ctx, last)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		origins, err := r.originsSeen(ctx, last)
		if err != nil {
			return nil, err
		}
		contexts, err := r.contextBytes(ctx, last)
		if err != nil {
			return nil, err
		}
		o.Add("context", contexts, "characters, on average")
		o.Add("origins_seen", float64(origins), "among the hot records")
		o.Add("bare_fsync_p99", syncs.Millis(0.99), "ms")
		o.Add("save_p99_over_fsync", report.Quantile(0.99, o.Results[last].Save)-syncs.Millis(0.99), "ms").Targets(20, 5)
		o.Add("data_folder", float64(folder)/(1<<30), "GiB").Targets(16, 0)
		o.Add("ready_after_kill", ready.Seconds(), "s").Targets(30, 0)
		addRealMember(o, o.Results[last])
		return o.Sheet, nil
	})
}

// crash kills a member as the load ends, before it can tidy up, and times its return.
func (r *rig) crash(ctx context.Context, member int) (time.Duration, error) {
	if err := r.until(ctx, r.plan.End()+load.ReadingInterval); err != nil {
		return 0, err
	}
	killed := r.plan.Now()
	r.members[member].Kill()
	r.excuse(member, report.Period{From: killed, To: r.plan.Now()})
	err := r.members[member].Start(ctx)
	if err == nil {
		err = r.members[member].WaitReady(ctx)
	}
	return r.plan.Now() - killed, err
}

// addRealMember adds what the real member relayed, and what an edit cost it.
func addRealMember(o outcome, measured *load.Result) {
	own := float64(measured.Made) / o.Plan.Duration.Seconds()
	rates, onward := report.RatesOf(measured, o.Measured()), report.RatesOf(o.Results[0], o.Measured())
	o.Add("relayed_over_received", (onward.Delivered+onward.Duplicate-own)/(rates.Delivered+rates.Duplicate), "x in edits")
	addCosts(o.Sheet, measured)
}

// addCosts adds what an edit cost a member, the main figure last.
func addCosts(sheet *report.Sheet, measured *load.Result) {
	plan := measured.Plan
	whole := report.Period{From: plan.Warmup, To: plan.End()}
	own := float64(measured.Made) / plan.Duration.Seconds()
	micros := func(p report.Period) float64 {
		rates := report.RatesOf(measured, p)
		return rates.Cores / (rates.Delivered + own) * 1e6
	}
	rates := report.RatesOf(measured, whole)
	sheet.Add("own_read_p99", report.Quantile(0.99, measured.Read), "ms").Targets(20, 5)
	sheet.Add("store", float64(measured.Readings[len(measured.Readings)-1].StoreMiB), "MiB")
	sheet.Add("resident", float64(measured.PeakResident)/(1<<20), "MiB").Targets(1536, 0)
	sheet.Add("applied", rates.Delivered+own, "edits a second")
	sheet.Add("written_per_edit", rates.DiskBytes/(rates.Delivered+own), "bytes").Targets(260, 150)
	sheet.Add("sent_over_received", rates.Sent/rates.Received, "x in bytes")
	raw, _ := plan.Sizes(false)
	sheet.Add("raw_bytes_per_edit", raw, "bytes of key and value")
	wire := sheet.Add("wire_bytes_per_edit", rates.Received/rates.Delivered, "bytes")
	if wire.Targets(130, 115); plan.Values == records.Documents {
		wire.Targets(130, 70)
	} else if plan.Values != records.Generated {
		wire.Targets(raw+40, 0)
	}
	// The halves differ if compaction had not settled.
	middle := whole.From + plan.Duration/2
	sheet.Add("cpu_first_half", micros(report.Period{From: whole.From, To: middle}), "µs an edit")
	sheet.Add("cpu_second_half", micros(report.Period{From: middle, To: whole.To}), "µs an edit")
	sheet.Add("cpu_per_edit", micros(whole), "µs").Targets(0, 5)
}
