package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"text/tabwriter"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"depotledger.example/depot/internal/lab/load"
)

// timelineRows bounds the table of figures over time.
const timelineRows = 30

// Rates is what a member spent each second, on average, over a period.
type Rates struct {
	Cores, DiskBytes      float64
	Sent, Received        float64 // bytes
	Delivered, Duplicate  float64 // edits
	DeltaRecords, Wakeups float64
	// These are shares of a core, as in load.Cost.
	Kernel, CoreBusy, CoreDisk, CoreIdle, CoreStolen float64
}

// RatesOf averages the readings that cover p.
func RatesOf(r *load.Result, p Period) (rates Rates) {
	var seconds float64
	first := sort.Search(len(r.Readings), func(i int) bool { return r.Readings[i].At-load.ReadingInterval/2 >= p.From })
	for i := max(first, 1); i < len(r.Readings) && p.Holds(r.Readings[i].At-load.ReadingInterval/2); i++ {
		seconds += (r.Readings[i].At - r.Readings[i-1].At).Seconds()
		rates.add(ratesOf(r.Readings[i].Cost), 1)
	}
	var mean Rates
	mean.add(rates, 1/max(seconds, load.ReadingInterval.Seconds()))
	return mean
}

// ratesOf takes a cost to be one second's.
func ratesOf(c load.Cost) Rates {
	share := func(millis int64) float64 { return float64(millis) / 1000 }
	return Rates{
		Cores: share(c.CPUMillis), DiskBytes: float64(c.DiskKiB << 10), Sent: float64(c.Sent),
		Received:  float64(c.Received),
		Delivered: float64(c.Delivered), Duplicate: float64(c.Duplicate),
		DeltaRecords: float64(c.DeltaRecords), Wakeups: float64(c.Wakeups),
		Kernel: share(c.KernelMillis), CoreBusy: share(c.CoreBusyMillis), CoreDisk: share(c.CoreDiskMillis),
		CoreIdle: share(c.CoreIdleMillis), CoreStolen: share(c.CoreStolenMillis),
	}
}

func (r *Rates) add(o Rates, weight float64) {
	r.Cores += o.Cores * weight
	r.DiskBytes += o.DiskBytes * weight
	r.Sent += o.Sent * weight
	r.Received += o.Received * weight
	r.Delivered += o.Delivered * weight
	r.Duplicate += o.Duplicate * weight
	r.DeltaRecords += o.DeltaRecords * weight
	r.Wakeups += o.Wakeups * weight
	r.Kernel += o.Kernel * weight
	r.CoreBusy += o.CoreBusy * weight
	r.CoreDisk += o.CoreDisk * weight
	r.CoreIdle += o.CoreIdle * weight
	r.CoreStolen += o.CoreStolen * weight
}

// twice returns the edits that came again, in percent of those that were delivered.
func (r Rates) twice() float64 {
	if r.Duplicate == 0 {
		return 0
	}
	return 100 * r.Duplicate / r.Delivered
}

// costs returns the mean rates of the members that were reachable all through p,
// and the highest CPU and uplink among them.
func (run *Run) costs(p Period) (mean, most Rates) {
	steady := run.Steady(p)
	for _, r := range steady {
		rates := RatesOf(r, p)
		mean.add(rates, 1/float64(len(steady)))
		most.Cores, most.Sent = max(most.Cores, rates.Cores), max(most.Sent, rates.Sent)
	}
	return mean, most
}

// Measured returns the main job, after its warm-up.
func (run *Run) Measured() Period {
	return Period{run.Plan.Warmup, run.Plan.Warmup + run.Plan.Duration}
}

// Quantile merges histograms of a Result, and returns the quantile q in milliseconds.
func Quantile(q float64, snapshots ...*hdrhistogram.Snapshot) float64 {
	all := load.NewHistogram()
	for _, s := range snapshots {
		all.Merge(hdrhistogram.Import(s))
	}
	if all.TotalCount() == 0 {
		return math.NaN()
	}
	return float64(all.ValueAtQuantile(q*100)) / 1000
}

// Sheet returns the figures that every run has. Costs and save times are those
// of the members that stayed reachable.
func (run *Run) Sheet(spreads Spreads) *Sheet {
	s := &Sheet{}
	s.Note("setting", "%d members, %d records, %g edits/s for %s after %s, sample %s",
		run.Plan.Members, run.Plan.Records, run.Plan.Rate, run.Plan.Duration, run.Plan.Warmup, run.Plan.Sample.Prefix())
	s.Note("seed", "%d", run.Plan.Seed)
	s.Note("machine", "%s", run.machines())
	run.addEdits(s)
	run.addCosts(s)
	times := spreads.Everywhere(run.Measured())
	s.Add("everywhere_samples", float64(len(times)), "edits")
	s.Add("everywhere_misses", float64(times.Misses()), "edits")
	s.Add("everywhere_p50", times.Millis(0.5), "ms")
	s.Add("everywhere_p99", times.Millis(0.99), "ms")
	s.Add("everywhere_max", times.Millis(1), "ms")
	worst, p99 := spreads.WorstSpell(run.Measured())
	s.Add("everywhere_p99_worst_10s", p99, fmt.Sprint("ms, from ", worst.From))
	if run.Plan.Members > stragglers {
		s.Add("all_but_six_p99", spreads.AllButSix(run.Measured()).Millis(0.99), "ms")
		s.Add("all_but_six_p99_worst_10s", spreads.AllButSix(worst).Millis(0.99), "ms, in the same ten seconds")
	}
	run.addAbsences(s, spreads)
	return s
}

func (run *Run) machines() string {
	counts, commonest := map[string]int{}, ""
	for r := range run.present {
		if counts[r.Machine]++; counts[r.Machine] > counts[commonest] {
			commonest = r.Machine
		}
	}
	if len(counts) == 1 {
		return commonest
	}
	return fmt.Sprintf("%d kinds, %d of them %s", len(counts), counts[commonest], commonest)
}

func (run *Run) addEdits(s *Sheet) {
	var made, failed, resets int
	var failure string
	for r := range run.present {
		made, failed, resets = made+r.Made, failed+r.Failed, resets+r.Resets
		if r.Failure != "" {
			failure = r.Name + ": " + r.Failure
		}
	}
	s.Add("edit_rate", float64(made)/run.Plan.Duration.Seconds(), "edits/s")
	s.Add("edits_failed", float64(failed), "edits")
	if failed > 0 {
		s.Note("a_failure", "%s", failure)
	}
	s.Add("watch_resets", float64(resets), "")
	var reads, saves []*hdrhistogram.Snapshot
	for _, r := range run.Steady(run.Measured()) {
		reads, saves = append(reads, r.Read), append(saves, r.Save)
	}
	s.Add("read_p99", Quantile(0.99, reads...), "ms")
	s.Add("save_p50", Quantile(0.5, saves...), "ms")
	s.Add("save_p99", Quantile(0.99, saves...), "ms")
}

func (run *Run) addCosts(s *Sheet) {
	mean, most := run.costs(run.Measured())
	var resident int64
	for r := range run.present {
		resident = max(resident, r.PeakResident)
	}
	s.Add("member_cpu_mean", 100*mean.Cores, "% of a core")
	s.Add("member_cpu_max", 100*most.Cores, "% of a core")
	s.Add("resident_max", float64(resident)/(1<<20), "MiB")
	s.Add("uplink_mean", mean.Sent*8/1e6, "Mbit/s")
	s.Add("uplink_max_over_mean", most.Sent/mean.Sent, "x")
	s.Add("wire_bytes", mean.Received/mean.Delivered, "bytes an edit for each replica")
	s.Add("received_twice", mean.twice(), "%")
}

func (run *Run) addAbsences(s *Sheet, spreads Spreads) {
	returns := run.Returns(spreads)
	if len(returns) == 0 {
		s.Note("back_to_current", "nobody was away")
		return
	}
	var away time.Duration
	for r := range run.present {
		for _, a := range run.absences[r.Member] {
			away += max(0, min(a.To, run.Measured().To)-max(a.From, run.Plan.Warmup))
		}
	}
	s.Add("members_away_mean", float64(away)/float64(run.Plan.Duration), "members")
	run.addReturns(s, returns)
}

// PrintTimeline writes a table of how the run went, warm-up included.
func (run *Run) PrintTimeline(w io.Writer, spreads Spreads) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprintln(table, "from\taway\tsamples\tmisses\tp50 ms\tp99 ms\tmax ms\tp99 but six\tmean cpu %\tmax cpu %\tMbit/s\t")
	step := max(2*time.Second, (run.Plan.End()/timelineRows + time.Second - 1).Truncate(time.Second))
	members := len(slices.Collect(run.present))
	for p := (Period{0, step}); p.From < run.Plan.End(); p = (Period{p.To, p.To + step}) {
		times := spreads.Everywhere(p)
		mean, most := run.costs(p)
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%.2f\t\n",
			p.From, members-len(run.Steady(p)), len(times), times.Misses(),
			times.Millis(0.5), times.Millis(0.99), times.Millis(1), spreads.AllButSix(p).Millis(0.99), 100*mean.Cores, 100*most.Cores, mean.Sent*8/1e6)
	}
}
