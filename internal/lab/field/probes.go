package field

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/probe"
)

// referenceCount machines are questioned by all the others. They are spread out, so that each half of a split has two,
// and one is enough to compare the clocks.
const referenceCount = 4

func (k Kit) references() (machines []int) {
	for i := range referenceCount {
		machines = append(machines, (2*i+1)*len(k.Hosts)/(2*referenceCount))
	}
	return slices.Compact(machines)
}

// echoPort is a machine's UDP port. Each has its own, so that several machines can share an address.
func (k Kit) echoPort(machine int) int { return k.port(k.Members(), 0) + machine }

// probe runs every probe until the load ends. It gives each site its core's pauses, and returns the rest.
// A probe that fails leaves its figures out, and says so in the log.
func (r *runner) probe(ctx context.Context) *load.Probes {
	ctx, cancel := context.WithDeadline(ctx, r.plan.Start.Add(r.plan.End()))
	defer cancel()
	var probes sync.WaitGroup
	for _, s := range r.sites {
		probes.Go(func() { r.probeCore(ctx, s) })
	}
	syncs, trips := load.NewHistogram(), load.NewHistogram()
	probes.Go(func() {
		spans, err := probe.Syncs(ctx, filepath.Join(r.data, fmt.Sprint("bare-syncs-", r.index)))
		if err != nil {
			fmt.Fprintln(r.log, "time bare syncs:", err)
		}
		for _, span := range spans {
			r.record(syncs, span.At, span.Took)
		}
	})
	references := r.references()
	exchanges := make([]probe.Exchanges, len(references))
	for i, machine := range references {
		probes.Go(func() {
			// The questions take turns, which dates a cut more finely and spares each reference a burst.
			turn := (float64(i) + float64(r.index)/float64(len(r.Hosts))) / float64(len(references))
			_ = load.Sleep(ctx, time.Duration(turn*float64(probe.AskEvery)))
			conn, err := net.Dial("udp", net.JoinHostPort(r.Hosts[machine], strconv.Itoa(r.echoPort(machine))))
			if err != nil {
				fmt.Fprintln(r.log, "time bare round trips:", err)
				return
			}
			exchanges[i] = probe.Ask(ctx, conn)
		})
	}
	probes.Wait()
	var links []probe.Link
	for i, machine := range references {
		links = append(links, exchanges[i].Link(machine, r.plan.Start))
		for _, e := range exchanges[i] {
			if e.Trip > 0 && machine != r.index {
				r.record(trips, e.At, e.Trip)
			}
		}
	}
	return &load.Probes{Syncs: syncs.Export(), Trips: trips.Export(), Links: links}
}

func (r *runner) probeCore(ctx context.Context, s *site) {
	pauses, err := probe.Pauses(ctx, s.core)
	if err != nil {
		s.placement.Unprobed = err.Error()
	}
	for _, pause := range pauses {
		s.placement.Pauses = append(s.placement.Pauses, load.Timing{Due: pause.At.Sub(r.plan.Start), Took: pause.Took})
	}
}

// record enters a time in a histogram, if it was taken during the timed part of the main job.
func (r *runner) record(h *hdrhistogram.Histogram, at time.Time, took time.Duration) {
	if t := at.Sub(r.plan.Start); t >= r.Warmup && t < r.Warmup+r.Duration {
		_ = h.RecordValue(took.Microseconds()) // its range is longer than the main job
	}
}
