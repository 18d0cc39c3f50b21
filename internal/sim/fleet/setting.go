package fleet

import (
	"errors"
	"time"
)

// A Setting is all that a run depends on, apart from the protocol's tuning. Its tags
// are the flags of depot-lab simulate, and journal/tuning-by-simulation.md says where each default came from.
type Setting struct {
	Members  int           `default:"600" help:"Members in the cluster."`
	Rate     float64       `default:"25000" help:"Edits a second, at all members together."`
	Skew     float64       `default:"10" help:"The busiest depot's edits over the median's."`
	Bulk     int           `default:"0" help:"Edits a second that the first member also makes, in batches of 100. They are not timed."`
	Warmup   time.Duration `default:"3s" help:"Load before the timing starts."`
	Duration time.Duration `default:"10s" help:"Timed load."`
	Sample   float64       `default:"300" help:"Follow this many edits a second to every replica."`
	Seed     uint64        `default:"1" help:"What all chance follows from."`

	Faults   `embed:"" group:"Faults"`
	Links    `embed:"" group:"Links"`
	Machines `embed:"" group:"Machines"`
}

// Faults are the members that leave. Their times count from the end of the warm-up.
type Faults struct {
	Away int `default:"12" help:"Members that are cut off throughout."`
	// Cut and Kill each measure a catch-up too; what that gains was not measured. They are off since the plain run is the baseline.
	// Turn one on after a change to repair or to the overlay. See journal/tuning-by-simulation.md.
	Cut      int           `default:"0" help:"Members that are cut off for a while, and go on editing."`
	CutAt    time.Duration `default:"1s" help:"When."`
	CutFor   time.Duration `default:"20s" help:"For how long."`
	Together int           `default:"1" help:"How many of them are cut off together, and stay in touch."`
	Backlog  time.Duration `default:"0s" help:"While cut off, they also make the edits of this much longer."`
	Kill     int           `default:"0" help:"Members that are killed, and started again."`
	KillAt   time.Duration `default:"1s" help:"When."`
	KillFor  time.Duration `default:"20s" help:"For how long."`
	Split    time.Duration `default:"0s" help:"After the timed load, split the cluster in halves for this long. The load stops as that heals."`
}

// Links describes the network.
type Links struct {
	RoundTrip   time.Duration `default:"60ms" help:"Round trip between members."`
	Uneven      bool          `help:"Scatter the members over a map, so that round trips go by distance, with that mean."`
	FirstCall   time.Duration `default:"0s" help:"The mean wait of a call's first packet, as where a tunnel must be set up."`
	NAT         int           `default:"0" name:"nat" help:"Members that can only call out."`
	Thin        int           `default:"0" help:"Members on a thin line. Their own edits are timed, and others' are not timed to them."`
	ThinMbit    float64       `default:"25" help:"Its Mbit/s, each way."`
	Mbit        float64       `default:"100" help:"Each member's Mbit/s, each way."`
	RepairMbit  float64       `default:"75" help:"The most of that which goes to catch-up."`
	Loss        float64       `default:"0.1" help:"Percent of packets lost."`
	PacketBytes int           `default:"60000" help:"The largest packet."`
	EditBytes   int           `default:"110" help:"An edit's bytes in a frame."`
	OutageEvery time.Duration `default:"90m" help:"How often one path falls silent for about half a second. 0 is never."`
}

// Machines describes what work costs on a median machine with one core, and what else that core does.
type Machines struct {
	EditCost  time.Duration `default:"4us" help:"To receive, apply and log an edit."`
	SendCost  time.Duration `default:"1us" help:"To put an edit in a frame."`
	SaveCost  time.Duration `default:"600us" help:"To read and save an edit of the member's own, with its client's share."`
	FrameCost time.Duration `default:"60us" help:"To send a frame, and again to receive it."`
	ScanCost  time.Duration `default:"20ns" help:"For each link to pass over an edit in the log."`
	EntryCost time.Duration `default:"200ns" help:"For each entry of a control message."`
	Slowest   float64       `default:"2" help:"How many times as long as the median the slowest machine takes."`

	Compaction      float64       `default:"0.33" help:"The share of the core that flushes and compaction take while they run."`
	CompactionCost  time.Duration `default:"3us" help:"Their work for each edit."`
	CompactionSpell time.Duration `default:"5s" help:"How long they run at a time."`

	Stolen     float64       `default:"0.03" help:"The share of time for which the median core is paused, by its host or by the collector."`
	StolenSkew float64       `default:"16" help:"The worst core's share over that."`
	Pause      time.Duration `default:"3ms" help:"The median pause."`
	PauseP99   time.Duration `default:"30ms" name:"pause-p99" help:"The 99th percentile of pauses."`
	Sync       time.Duration `default:"2ms" help:"The median fsync."`
	SyncP99    time.Duration `default:"20ms" name:"sync-p99" help:"The 99th percentile of fsyncs."`
}

func (s Setting) check() error {
	switch {
	case s.Members < 2 || min(s.Away, s.Cut, s.Kill) < 0 || s.Away+s.Cut+s.Kill >= s.Members:
		return errors.New("a run needs at least 2 members, and one that no fault touches")
	case min(s.NAT, s.Thin, s.Bulk) < 0 || max(s.NAT, s.Away+s.Cut+s.Kill+s.Thin) >= s.Members:
		return errors.New("a run needs a member that can be called, and a sound one on a full line")
	case min(s.Rate, s.Sample, s.Mbit, s.ThinMbit, s.RepairMbit) <= 0 || min(s.PacketBytes, s.EditBytes, s.Together) <= 0:
		return errors.New("rates and sizes must be above zero")
	case min(s.Duration, s.RoundTrip, s.CompactionSpell, s.Pause, s.Sync) <= 0 || min(s.Warmup, s.CutAt, s.CutFor, s.KillAt, s.KillFor, s.Backlog, s.Split, s.FirstCall, s.OutageEvery) < 0:
		return errors.New("times must be above zero")
	case min(s.Skew, s.Slowest, s.StolenSkew) < 1 || s.PauseP99 < s.Pause || s.SyncP99 < s.Sync:
		return errors.New("the worst of anything cannot be better than its median")
	case min(s.Loss, s.Stolen, s.Compaction) < 0 || max(s.Loss/100, s.Stolen*s.StolenSkew, s.Compaction) >= 1:
		return errors.New("shares must be from zero to less than the whole")
	}
	return nil
}
