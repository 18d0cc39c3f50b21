package load

import (
	"context"
	"errors"
	"syscall"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/process"
)

const (
	// ReadingInterval is the time between two Readings.
	ReadingInterval = time.Second
	rewatchAfter    = 100 * time.Millisecond
)

// watch records the changes to the sample, until ctx ends.
func (d *Depot) watch(ctx context.Context) {
	for last := ""; ctx.Err() == nil; _ = Sleep(ctx, rewatchAfter) {
		for event, err := range d.probe.watch(ctx, d.plan.Sample.Prefix(), last) {
			if err != nil {
				break
			}
			if event.ID != "" {
				last = event.ID
			}
			d.sight(event)
		}
	}
}

func (d *Depot) sight(event client.Event) {
	s := Sighting{At: d.plan.Now()}
	switch event.Kind {
	case client.Reset:
		d.result.Resets++
	case client.Change:
		found := d.probe.ofChange(event)
		if found.wrong != nil {
			d.wrong(found.wrong)
			return
		}
		if s.Values = found.writes; len(s.Values) == 0 {
			s.Key = found.key
		}
		d.result.Sightings = append(d.result.Sightings, s)
	}
}

// monitor takes readings until ctx ends. Members take turns, so that looking
// at hundreds of them makes no burst.
func (d *Depot) monitor(ctx context.Context) {
	var last Cost
	at := ReadingInterval*time.Duration(d.site.Member)/time.Duration(d.plan.Members) - ReadingInterval
	for ; Sleep(ctx, at-d.plan.Now()) == nil; at += ReadingInterval {
		if d.plan.Now()-at > ReadingInterval {
			continue
		}
		status, err := d.probe.Status(ctx)
		switch {
		case errors.Is(err, syscall.ECONNREFUSED):
			d.result.Readings = append(d.result.Readings, Reading{At: at, Condition: Down})
		case err == nil: // a member that is only slow to answer is not excused
			totals := d.totals(status)
			d.result.Name = status.Name
			d.result.Readings = append(d.result.Readings, Reading{
				At: at, Condition: conditionOf(status), Edits: status.EditsTotal,
				StoreMiB: status.StoreBytes >> 20, Cost: totals.since(last),
			})
			last = totals
		}
	}
}

// totals returns what the member has cost since it last started.
func (d *Depot) totals(status client.Status) Cost {
	usage, _ := process.UsageOf(d.site.PID()) // with no process to look at, it has cost nothing
	d.result.PeakResident = max(d.result.PeakResident, usage.PeakResident)
	c := Cost{
		CPUMillis: usage.CPU.Milliseconds(), DiskKiB: usage.DiskWritten >> 10,
		Sent: status.PeerBytesSent, Received: status.PeerBytesReceived,
		Delivered: status.EditsDelivered, Duplicate: status.EditsDuplicate,
	}
	if d.site.Core != nil {
		idle, stolen := process.CoreTimes(*d.site.Core)
		c.KernelMillis, c.CoreIdleMillis, c.CoreStolenMillis = usage.Kernel.Milliseconds(), idle.Milliseconds(), stolen.Milliseconds()
	}
	if d.site.Bytes != nil {
		c.Sent, c.Received = d.site.Bytes()
	}
	return c
}

// since subtracts earlier totals. One that fell began again at a restart.
func (c Cost) since(earlier Cost) Cost {
	before := earlier.Counters()
	for i, counter := range c.Counters() {
		if *counter >= *before[i] {
			*counter -= *before[i]
		}
	}
	return c
}

func conditionOf(status client.Status) Condition {
	switch {
	case status.State != "ready":
		return Syncing
	case status.Neighbours == 0:
		return CutOff
	case status.CatchUp != nil:
		return CatchingUp
	}
	return Serving
}
