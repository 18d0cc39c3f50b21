// Package salvage enters into a cluster what data folders that were set aside have, and the cluster lacks.
// It is the one way out of a fork, of the loss of both copies of an own edit, and of a hole that no peer can repair.
//
// It compares records, and keeps no receipts. A version is written again under a new dot, by an edit that also bans
// its old one. So a second run writes nothing, a run that was cut short can be finished, and an original
// that turns up later does not show twice. What it cannot be sure of it only lists. It never changes a folder.
//
// It holds one batch, the siblings of one key and the names of the keys that it holds back in memory, whatever the size of the store. docs/protocol.md has the rules.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// ErrRefused is wrapped by the errors that the operator can put right. Nothing has been written.
var ErrRefused = errors.New("cannot salvage")

// A Replica is what a salvage needs of the member at which it runs.
type Replica interface {
	Member() causal.MemberID
	// Cover returns the edits that it has.
	Cover() causal.Cover
	// Head returns its last batch of an origin, and Judge compares heads of distinct origins with what it knows.
	Head(causal.Origin) causal.Head
	Judge(heads []causal.Head) map[causal.Head]causal.Finding
	Roster(ctx context.Context) (*roster.Roster, error)
	Declare(ctx context.Context, fact roster.Fact) error
	// Records calls use with a walk from a key on, and a frontier that is no later than the walk.
	Records(from string, use func(*store.Records, *causal.Frontier) error) error
	// Batches yields those in its log that can be read. Some may come twice.
	Batches() iter.Seq2[*causal.Batch, error]
	// Amend makes one batch of some edits, whose values are decoded, unless check refuses that between two edits.
	Amend(ctx context.Context, edits []causal.Edit, check func() error) error
	// Install is Amend for any number of edits, in key order. They spread as a state delta.
	Install(ctx context.Context, edits iter.Seq2[causal.Edit, error], check func() error) error
	// Sync returns once those edits are on the disk.
	Sync(ctx context.Context) error
	// Dictionary finds one, and SupplyDictionary gives one a record unless it has that.
	Dictionary(envelope.ID) (*envelope.Dictionary, error)
	SupplyDictionary(context.Context, *envelope.Dictionary) error
}

// An Observer follows a salvage. An error from it ends the run.
type Observer interface {
	// Progress is called often.
	Progress(Progress) error
	// List is given each line of the list: the keys in doubt in order, then those that are held back with them,
	// and then the writes that an edit of the other branch has removed.
	List(Line) error
}

// Progress is what a salvage is doing.
type Progress struct {
	Step       string   `json:"step"`
	WaitingFor []string `json:"waiting_for,omitempty"`
	Keys       int64    `json:"keys"` // that have been compared
}

// The steps of a salvage, in order.
const (
	StepReading   = "reading"
	StepWaiting   = "waiting"
	StepComparing = "comparing"
	StepWriting   = "writing"
)

// A Report is what a salvage has done, or in a dry run what it would do.
type Report struct {
	Compared int64 `json:"compared"`
	Written  int64 `json:"written"`
	Listed   int64 `json:"listed"`
	// Lost counts the edits that the logs are known to have held, and that neither they nor the cluster can give.
	Lost uint64 `json:"lost"`
	// Forked names the members whose edits were in doubt.
	Forked []string `json:"forked,omitempty"`
	// Damaged are the keys that some folder could not read. A write that was only there is lost, and what it replaced may show.
	Damaged []store.Range `json:"-"`
	// Warnings name what could not be read, or could not be entered whole.
	Warnings []string `json:"warnings,omitempty"`
}

// Options is what a salvage works with.
type Options struct {
	Replica Replica
	FS      vfs.FS
	Sources []Source
	// Scratch is an empty folder, in which the logs are sorted by key. The caller removes it.
	Scratch string
	// Forked are members that the operator knows to have used dots twice.
	Forked []causal.MemberID
	// DryRun writes nothing, and waits for nobody.
	DryRun bool
	// BatchBytes is the most that goes as a batch. Only tests set it.
	BatchBytes int
	// AwaitOthers returns once every other member has all that the replica has now, and the replica
	// has all that they had by then. Meanwhile it calls waiting with those that it lacks.
	AwaitOthers func(ctx context.Context, waiting func(names []string) error) error
	// AskKeepers has other members on the replica's branch, which ends at own, judge some heads of that origin.
	AskKeepers func(ctx context.Context, own causal.Head, heads []causal.Head) []causal.Finding
	Observer   Observer
	Budget     *budget.Budget
}

// A run is one salvage.
type run struct {
	Options
	ctx     context.Context
	task    budget.Task
	step    string
	members *roster.Roster // as of the start
	folders []*folder
	// dictionaries are the folders', and codec decodes with those or the replica's.
	dictionaries map[envelope.ID]*envelope.Dictionary
	codec        *envelope.Codec
	// suspects are the dots that may mean one edit in a folder, and another elsewhere.
	suspects causal.DotSet
	// unproved are those among them that are suspect only for want of hashes. The cluster has passed them, and they precede every unsent edit.
	unproved causal.DotSet
	// unrecorded are the suspects that later salvages need not doubt.
	unrecorded causal.DotSet
	// withheld are the lost edits that this run holds back, and withheldBefore those that earlier runs did.
	withheld       []causal.Range
	withheldBefore causal.DotSet
	// unlogged are the lost edits that some folder's store has, and no log.
	unlogged causal.DotSet
	// escrowed are the writes that have been listed from an escrow, by their dots and stamps.
	escrowed map[causal.Dropped]bool
	receipts receipts               // the replica's
	queue    *scratchTree           // of jobs
	claims   []string               // their keys
	entered  map[causal.Origin]bool // as in its receipt
	// gaps are the lost edits that nothing can give. If there are any, pastGaps has the logs' increments.
	gaps         causal.DotSet
	pastGaps     *scratchTree
	patches      *scratchTree // the lost ones in the logs, by key
	scratchTrees int          // that have been made
	report       Report
}

// Run salvages the sources. It may be ended at any point, and run again.
func Run(ctx context.Context, opts Options) (_ Report, err error) {
	r := &run{Options: opts, ctx: ctx, task: budget.Task{Budget: opts.Budget}, step: StepReading, entered: map[causal.Origin]bool{}}
	r.dictionaries, r.codec = map[envelope.ID]*envelope.Dictionary{}, envelope.NewCodec(r.findDictionary)
	r.BatchBytes, r.escrowed = cmp.Or(r.BatchBytes, defaultBatchBytes), map[causal.Dropped]bool{}
	if r.queue, err = r.newScratchTree(); err != nil {
		return r.report, err
	}
	defer func() {
		for _, scratch := range []*scratchTree{r.queue, r.pastGaps, r.patches} {
			if scratch != nil {
				scratch.tree.Close()
			}
		}
		for _, f := range r.folders {
			f.close()
		}
	}()
	for _, step := range []func() error{
		r.openFolders, r.findSuspects, r.sortLogs, r.supplyDictionaries, r.claim, r.fence, r.readReceipts, r.findUnlogged, r.findGaps, r.sortPatches,
		r.compare, r.holdBack, r.listCrossed, r.enterDeclarations, r.write, r.recordWithheld,
	} {
		if err := step(); err != nil {
			return r.report, err
		}
	}
	for _, gap := range r.unreadEdits() {
		r.report.Lost += gap.Through - gap.After
	}
	return r.report, r.Replica.Sync(ctx)
}

// pause is called between the steps of any long loop.
func (r *run) pause() error {
	if r.task.Yield(r.ctx); r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	return r.Observer.Progress(Progress{Step: r.step, Keys: r.report.Compared})
}

func (r *run) warn(format string, args ...any) {
	if warning := fmt.Sprintf(format, args...); !slices.Contains(r.report.Warnings, warning) {
		r.report.Warnings = append(r.report.Warnings, warning)
	}
}

// fence revokes the folders' contexts, and waits until no member can still take a write with one, or holds such a write
// that the replica lacks. That write would name a version by its old dot, and so miss the one that is about to be written.
func (r *run) fence() error {
	if r.DryRun {
		return nil
	}
	members, err := r.Replica.Roster(r.ctx)
	if err != nil {
		return err
	}
	for _, fact := range r.facts(members) {
		if err := r.Replica.Declare(r.ctx, fact); err != nil {
			return fmt.Errorf("change the roster: %w", err)
		}
	}
	r.step = StepWaiting
	return r.AwaitOthers(r.ctx, func(names []string) error {
		return r.Observer.Progress(Progress{Step: StepWaiting, WaitingFor: names})
	})
}

// facts returns what the roster lacks: the folders' own facts that still hold, and the revocation of their contexts.
func (r *run) facts(members *roster.Roster) (facts []roster.Fact) {
	had, s := r.Replica.Cover(), &roster.Salvage{Forked: r.suspects.Without(r.unrecorded), Void: r.suspects}
	var theirs causal.Epoch
	for _, f := range r.folders {
		facts = append(facts, members.Lacking(f.roster)...)
		theirs = theirs.Join(f.roster.Epoch())
		for origin := range had.Lacking(f.last) {
			s.Void = s.Void.Union(causal.DotSet{causal.After(origin, had.Last(origin))})
		}
		s.Members = append(s.Members, f.Member)
	}
	unrevoked, unrecorded := s.Void, s.Forked
	for _, earlier := range members.Salvages() {
		if unrecorded = unrecorded.Without(earlier.Forked); earlier.Salvage > theirs.Salvage {
			unrevoked = unrevoked.Without(earlier.Void)
		}
	}
	if len(unrevoked)+len(unrecorded) == 0 {
		return facts
	}
	slices.Sort(s.Members)
	s.Members = slices.Compact(s.Members)
	s.Epoch = causal.Epoch{Generation: members.Epoch().Generation, Salvage: members.Epoch().Join(theirs).Salvage + 1}
	return append(facts, roster.Fact{Salvaged: s})
}

// beyond returns the dots that a clock covers and had does not.
func beyond(had causal.Cover, clock causal.Clock) causal.DotSet {
	var ranges []causal.Range
	for origin, last := range clock {
		ranges = append(ranges, causal.Range{Origin: origin, After: had.Last(origin), Through: last})
	}
	return causal.NewDotSet(ranges...)
}
