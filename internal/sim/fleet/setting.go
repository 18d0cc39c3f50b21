package fleet

import (
	"errors"
	"time"

	"depotledger.example/depot/internal/replication/protocol"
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
	Drain    time.Duration `default:"1500ms" help:"The time that the last timed edit has to get everywhere."`
	Scale    float64       `default:"1" help:"How many edits one modelled edit stands for. A run is then up to that many times quicker, and its latencies coarser."`

	Faults   `embed:"" group:"Faults"`
	Trouble  `embed:"" group:"Trouble after the timed load"`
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
	Starved  int           `default:"0" help:"Members that have a tenth of a core throughout. Edits are not timed to them, or from them."`
}

// Trouble befalls the whole fleet. Its kinds may be combined, and all end together.
type Trouble struct {
	Split      time.Duration `default:"0s" help:"Split the cluster in halves for this long."`
	TroubleFor time.Duration `default:"0s" help:"How long the next four last."`
	Surge      float64       `default:"1" help:"Multiply the rate by this."`
	Down       float64       `default:"0" help:"Kill this share of the members."`
	Delay      float64       `default:"1" help:"Multiply every round trip and sync by this."`
	SlowRelays int           `default:"0" help:"Leave so many members a tenth of a core."`
	Restart    bool          `help:"Restart every member together, as the trouble ends."`
	LoadOn     time.Duration `default:"2m" help:"Keep the load on for at most this long afterwards, until no member is a second behind. With 0 it stops as a split heals, and the run waits for agreement."`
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
	ByteCost  float64       `default:"0" help:"Nanoseconds for each byte on the wire, at each end."`
	Beats     bool          `help:"Read the links on a beat, as a busy member with one core does."`
	WakeCost  time.Duration `default:"0s" help:"To wake for a beat."`
	LookCost  time.Duration `default:"0s" help:"For each busy connection to be looked at in a beat."`
	ScanCost  time.Duration `default:"20ns" help:"For each link to pass over an edit in the log."`
	ReadCost  time.Duration `default:"1300ns" help:"To find and read an edit that was not sent as it came."`
	PassCost  time.Duration `default:"15ns" help:"For a link that is behind to pass over an edit in the log's files."`
	EntryCost time.Duration `default:"200ns" help:"For each entry of a control message, at each end."`
	Slowest   float64       `default:"2" help:"How many times as long as the median the slowest machine takes."`

	LogEdits  int     `default:"0" help:"How many of other members' edits a log holds. 0 is all."`
	Records   uint64  `default:"40000000" help:"Records in the store. A longer gap comes as a state delta."`
	DeltaRate float64 `default:"40000" help:"Edits a second that a state delta makes up for."`

	Compaction      float64       `default:"0.33" help:"The share of the core that flushes and compaction take while they run."`
	CompactionCost  time.Duration `default:"3us" help:"Their work for each edit."`
	CompactionSpell time.Duration `default:"5s" help:"How long they run at a time."`

	Filled float64 `default:"0" help:"The share of the members whose spare time all goes to work that can wait, as to an index that is behind."`

	Stolen      float64       `default:"0.03" help:"The share of time for which the median core is paused, by its host or by the collector."`
	StolenSkew  float64       `default:"16" help:"The worst core's share over that."`
	StolenSpell time.Duration `default:"0s" help:"Hosts take up to twice their share, and then as much less, in spells of about this long. 0 is evenly."`
	Pause       time.Duration `default:"3ms" help:"The median pause."`
	PauseP99    time.Duration `default:"30ms" name:"pause-p99" help:"The 99th percentile of pauses."`
	Sync        time.Duration `default:"2ms" help:"The median fsync."`
	SyncP99     time.Duration `default:"20ms" name:"sync-p99" help:"The 99th percentile of fsyncs."`
}

func (s Setting) check() error {
	switch {
	case s.Members < 2 || min(s.Away, s.Cut, s.Kill, s.Starved, s.SlowRelays) < 0 ||
		s.Away+s.Cut+s.Kill+s.Starved+s.SlowRelays >= s.Members:
		return errors.New("a run needs at least 2 members, and one that no fault touches")
	case min(s.NAT, s.Thin, s.Bulk) < 0 || max(s.NAT, s.Away+s.Cut+s.Kill+s.Thin) >= s.Members:
		return errors.New("a run needs a member that can be called, and a sound one on a full line")
	case min(s.Rate, s.Sample, s.Mbit, s.ThinMbit, s.RepairMbit, s.Surge, s.Delay, s.DeltaRate) <= 0 ||
		min(s.PacketBytes, s.EditBytes, s.Together) <= 0:
		return errors.New("rates and sizes must be above zero")
	case min(s.Duration, s.RoundTrip, s.CompactionSpell, s.Pause, s.Sync) <= 0 || min(s.Warmup, s.CutAt, s.CutFor,
		s.KillAt, s.KillFor, s.Backlog, s.Split, s.TroubleFor, s.LoadOn, s.FirstCall, s.OutageEvery,
		s.Drain, s.StolenSpell) < 0:
		return errors.New("times must be above zero")
	case min(s.Scale, s.Skew, s.Slowest, s.StolenSkew) < 1 || s.PauseP99 < s.Pause || s.SyncP99 < s.Sync:
		return errors.New("the worst of anything cannot be better than its median")
	case min(s.Loss, s.Stolen, s.Compaction, s.Down, s.Filled) < 0 ||
		max(s.Down, s.Loss/100, s.Stolen*s.StolenSkew, s.Compaction) >= 1:
		return errors.New("shares must be from zero to less than the whole")
	}
	return nil
}

// scaled returns the setting and the tuning in modelled edits.
func (s Setting) scaled(t protocol.Tuning) (Setting, protocol.Tuning) {
	if s.Scale == 1 {
		return s, t
	}
	for _, cost := range []*time.Duration{&s.EditCost, &s.SendCost, &s.SaveCost, &s.ScanCost, &s.ReadCost,
		&s.PassCost, &s.CompactionCost} {
		*cost = scale(*cost, s.Scale)
	}
	for _, rate := range []*float64{&s.Rate, &s.DeltaRate, &t.NarrowRate, &t.BacklogRate, &t.BacklogRateMax} {
		*rate /= s.Scale
	}
	for _, edits := range []*int{&s.LogEdits, &s.Bulk, &t.HeavyEdits, &t.HedgeBurst} {
		*edits = int(float64(*edits) / s.Scale)
	}
	for _, edits := range []*uint64{&s.Records, &t.DeltaEdits, &t.WideEdits, &t.BacklogEdits} {
		*edits = uint64(float64(*edits) / s.Scale)
	}
	s.EditBytes = int(float64(s.EditBytes) * s.Scale)
	return s, t
}

// creditCost is what an edit takes of a link's credit, and of the parking. It is about twice as long there as in a
// frame.
func (s Setting) creditCost() int { return 2*s.EditBytes + int(protocol.BatchOverhead*s.Scale) }
