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
			// The count of edits is dated by the answer, since a slow member would otherwise seem to be ahead.
			answered, totals := d.plan.Now(), d.totals(status)
			d.result.Name, d.result.Level = status.Name, status.Format.InUse
			for _, c := range status.Conditions {
				d.result.Conditions[Trouble{d.plan.StageAt(at).Kind, c.Code}]++
			}
			if len(d.result.Readings) == 0 {
				last = totals // what it cost before the run is no part of it
			}
			d.result.Readings = append(d.result.Readings, Reading{
				At: answered, Condition: conditionOf(status), Edits: status.EditsTotal,
				StoreMiB: status.StoreBytes >> 20, Cost: totals.since(last),
			})
			last = totals
		}
	}
}

// totals returns what the member has cost since it last started.
func (d *Depot) totals(status client.Status) Cost {
	const byteMask = 1<<8 - 1                 // of totals that are rounded down, to keep the results small
	usage, _ := process.UsageOf(d.site.PID()) // with no process to look at, it has cost nothing
	d.result.PeakResident = max(d.result.PeakResident, usage.PeakResident)
	c := Cost{
		CPUMillis: usage.CPU.Milliseconds(), DiskKiB: usage.DiskWritten >> 10,
		Sent: status.PeerBytesSent, Received: status.PeerBytesReceived,
		Delivered: status.EditsDelivered, Duplicate: status.EditsDuplicate,
		DeltaRecords: status.Repair.DeltaRecordsReceived,
	}
	if d.site.Core != nil {
		core, turns := process.CoreTimesOf(*d.site.Core), process.TurnsOf(d.site.PID())
		c.KernelMillis, c.Wakeups = usage.Kernel.Milliseconds(), turns
		c.CoreBusyMillis, c.CoreDiskMillis = core.Busy.Milliseconds(), core.Disk.Milliseconds()
		c.CoreIdleMillis, c.CoreStolenMillis = core.Idle.Milliseconds(), core.Stolen.Milliseconds()
		c.Sent, c.Received = c.Sent&^byteMask, c.Received&^byteMask
	}
	if d.site.Bytes != nil {
		c.Sent, c.Received = d.site.Bytes()
	}
	return c
}

// since subtracts earlier totals. One that fell began again at a restart.
func (c Cost) since(earlier Cost) Cost {
	// The kernel may move time between these two, so that either falls. Neither ever begins again.
	disk, idle := c.CoreDiskMillis-earlier.CoreDiskMillis, c.CoreIdleMillis-earlier.CoreIdleMillis
	before := earlier.Counters()
	for i, counter := range c.Counters() {
		if *counter >= *before[i] {
			*counter -= *before[i]
		}
	}
	c.CoreDiskMillis, c.CoreIdleMillis = disk, idle
	return c
}

func conditionOf(status client.Status) Condition {
	switch {
	case status.State != "ready":
		return Syncing
	case status.Neighbours == 0:
		return CutOff
	}
	return Serving
}
