// Package bench is the standard benchmarks. Each runs real processes over shaped
// links on one machine, checks every answer, and gives figures only if nothing
// was lost.
//
// A benchmark is a struct whose fields are its flags. docs/testing.md says what each
// figure means.
package bench

import (
	"context"
	"io"
	"time"

	"depotledger.example/depot/internal/lab/report"
)

// Benchmark is one of the standard benchmarks. It tells log how it is getting on.
type Benchmark interface {
	Measure(ctx context.Context, log io.Writer) (*report.Sheet, error)
}

// Size is the size of a run. Each benchmark gives its own defaults.
type Size struct {
	Members  int           `default:"${members}" help:"Members in the cluster."`
	Records  int           `default:"${records}" help:"Records at the start."`
	Rate     float64       `default:"${rate}" help:"Edits a second, at all members together."`
	Warmup   time.Duration `default:"${warmup=5s}" help:"Load before the timing starts."`
	Duration time.Duration `default:"${duration}" help:"Timed load."`
	Skew     float64       `default:"10" help:"The busiest depot's edits over the median's."`
	Values   string        `default:"generated" placeholder:"generated|random|FILE" help:"The workload's JSON, random bytes, or the objects in a file of JSON lines."`
	// Documents measures merging too, which was 12% of a member's time. It is off since the main job is of plain values. Turn it on after a change
	// to documents. See journal/document-layout.md.
	Documents bool    `help:"Store the records as documents, and edit them by patches. It is --values documents."`
	Sample    float64 `default:"${sample=250}" help:"Follow at most this many edits a second to every replica."`
}

// Setting is what every benchmark can be told.
type Setting struct {
	Size `embed:""`
	Seed uint64 `help:"Seed of the records and the edits (default: random)."`

	RoundTrip time.Duration `default:"60ms" group:"Links" help:"Round trip between members."`
	Mbit      float64       `default:"100" group:"Links" help:"Each member's Mbit/s, each way; 0 is unlimited."`
	Loss      float64       `default:"${loss=0}" group:"Links" help:"Percent of packets lost."`
	// Packets measures the kernel's TCP too. It is off since it needs root, and more of the lab's time. Turn it on
	// after a change to the transport. See journal/real-packets.md.
	Packets bool `group:"Links" help:"Carry packets of 1,500 bytes, so that TCP itself is measured. Run it as root, under unshare --net."`

	Depot    string        `type:"existingfile" group:"Members" help:"The depot program (default: build it from this checkout)."`
	StandIn  string        `type:"existingfile" group:"Members" help:"The same, built with -tags standin."`
	Memory   string        `default:"${memory=1GiB}" group:"Members" help:"Each member's --memory."`
	LogLimit string        `default:"${log_limit=8GiB}" group:"Members" help:"Each member's --log-limit."`
	Round    time.Duration `default:"1s" group:"Members" help:"Each member's --gossip-interval."`
	Serve    []string      `sep:"none" placeholder:"FLAG" group:"Members" help:"One more flag for depot serve, as in --serve=--log-level=debug."`
	Pin      bool          `default:"true" negatable:"" group:"Members" help:"Give one-core members cores of their own, if there are enough."`

	Steal      float64       `group:"Members" help:"Take this share of the last member's core during the timed load, as a crowded host does."`
	StealBurst time.Duration `default:"20ms" group:"Members" help:"How long the host keeps that core at a time."`
	StealSpell time.Duration `group:"Members" help:"Take it only in spells of this length, with twice as long between."`

	Dir string `type:"existingdir" help:"Where to make the members' folders (default: the temporary folder)."`
	// Keep leaves the evidence to look at, which otherwise goes even if the run fails. It is off since that takes disk. Turn it on to study a run.
	// The gain was not measured, and there is no journal entry.
	Keep     bool          `help:"Leave the folders and logs behind."`
	Patience time.Duration `default:"${patience=5m}" help:"How long to wait for the replicas to become equal."`
	// Profile shows where a member's time goes. It is off since it adds to the time that is measured. Turn it on to trace a slow run. The gain was
	// not measured; journal/timer-slack.md says what a profile misses.
	Profile       string `type:"path" placeholder:"FILE" help:"Write a CPU profile of one member under the timed load."`
	ProfileMember int    `default:"-1" help:"The member to profile (default: the last)."`
}
