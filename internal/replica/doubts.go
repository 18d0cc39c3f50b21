package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
)

// Provenance is what a replica's owner knows of how its own edits came to be on this disk.
type Provenance struct {
	// Replaced says that the disk is known to be a copy, a backup or a refill, and has yet to catch up.
	Replaced bool
	// Inherited has the own edits that came with the last such disk.
	Inherited causal.Clock
	// Resume is the operator's word on those that nobody can compare.
	Resume Resume
}

// A Resume says whether the machine was resumed from a snapshot of its memory. Its disk cannot tell, since an image
// of that and a resumed machine's may be alike bit for bit. It is zero until the operator has said.
type Resume struct {
	// Never says that only the disk went back.
	Never bool
	// From is when the snapshot was taken, by the machine's own clock.
	From time.Time
}

// UnmarshalText reads "never", a time as in RFC 3339, or nothing.
func (r *Resume) UnmarshalText(text []byte) error {
	if *r = (Resume{Never: string(text) == "never"}); !r.Never && len(text) > 0 && r.From.UnmarshalText(text) != nil {
		return fmt.Errorf("%q is neither never, nor a time such as 2027-01-05T14:30:00Z", text)
	}
	return nil
}

// String returns what UnmarshalText reads.
func (r Resume) String() string {
	switch {
	case r.Never:
		return "never"
	case r.Told():
		return r.From.UTC().Format(time.RFC3339Nano)
	}
	return ""
}

// Told reports whether the operator has said.
func (r Resume) Told() bool { return r.Never || !r.From.IsZero() }

// Follows reports whether the snapshot was taken after an edit's time, so that both lives have the edit.
func (r Resume) Follows(editTime int64) bool {
	return !r.From.IsZero() && editTime < r.From.UnixMilli()
}

// ErrInDoubt says that some own edits wait for a member that can compare them, or for the operator's word.
var ErrInDoubt = errors.New("this member has gone back in time, and its last edits are too old to compare with the others'")

// Doubts says which own edits must not be taken for common if nobody can compare them (R15). A disk on which a peer has more of this member's
// edits than it ever held has gone back in time. If nothing says how, its last edits may be those of a resumed machine.
type Doubts struct {
	r    *Replica
	news atomic.Pointer[Doubt]

	mu sync.Mutex
	// left has the last counter that this process made of each origin that it gave up on a sign of a resume.
	left causal.Clock
	// found has that of each earlier origin that may have been made on this very disk.
	found causal.Clock
	// stable is the watermark that the disk was found with. It may since have risen on reports of another branch.
	stable causal.Clock
	// spared has the own edits that no edit recovery doubts.
	spared causal.Clock
	// waiting has the own origins for which a meeting has ended in ErrInDoubt.
	waiting map[causal.Origin]uncompared
	// heard has the first edit in doubt of other members' origins.
	heard causal.Clock
	// held has the head of each of those for whose sake a link has been refused.
	held causal.Clock
}

// uncompared is the counters of the edits that nobody could compare.
type uncompared struct{ first, last uint64 }

// Doubts returns what the replica knows of the own edits that may be another life's.
func (b *Branches) Doubts() *Doubts { return &b.r.doubts }

// load comes once the log has been applied. An origin whose branch has been renamed is left out, since the rest of it is common.
func (d *Doubts) load() {
	r := d.r
	d.left, d.found, d.stable = causal.Clock{}, causal.Clock{}, r.Watermark().OfMember(r.opts.Member)
	d.waiting, d.heard, d.held = map[causal.Origin]uncompared{}, causal.Clock{}, causal.Clock{}
	for _, last := range r.history.Clock.OfMember(r.opts.Member).Dots() {
		renamed := r.branches.forks.Doubles(causal.Dot{Origin: last.Origin, Counter: last.Counter + 1})
		if p := r.opts.Provenance; !renamed && !p.Replaced && p.Inherited[last.Origin] == 0 {
			d.found.Raise(last)
		}
	}
}

// Spare keeps edit recovery from doubting some own edits. Each start goes through a log that is kept, however old it has grown.
func (d *Doubts) Spare(own causal.Clock) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.spared = own
}

// spares reports whether an edit in a log that was set aside needs no doubt, though the replica has more of its origin.
func (d *Doubts) spares(made causal.Dot) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.spared.Covers(made)
}

// Resume returns the operator's word on an origin, and whether that is wanted. It is not for another member's origin, nor for one
// that this very process has made: only a resume can fork that, and the member goes on without waiting.
func (d *Doubts) Resume(o causal.Origin) (told Resume, wanted bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, left := d.left[o]; left || o == d.r.Origin() || o.Member() != d.r.opts.Member {
		return Resume{}, false
	}
	told = d.r.opts.Provenance.Resume
	return told, !told.Told()
}

// Wait notes that an own origin is in doubt from one edit to its last, and returns ErrInDoubt.
func (d *Doubts) Wait(first causal.Dot, last uint64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting[first.Origin] = uncompared{first.Counter, last}
	return ErrInDoubt
}

// Waiting returns the first edit in doubt of each own origin that still is. One that has since gone on was shown to be common.
func (d *Doubts) Waiting() causal.Clock {
	had, firsts := d.r.origins.committed(), causal.Clock{}
	d.mu.Lock()
	defer d.mu.Unlock()
	for o, edits := range d.waiting {
		if had.Last(o) <= edits.last {
			firsts[o] = edits.first
		}
	}
	return firsts
}

// Hear notes what another member is Waiting for, and returns all that has been heard. It forgets nothing, since
// that member may take long to act on the operator's word. Once it has, it will bring this one a rename or the edits that follow.
func (d *Doubts) Hear(waiting causal.Clock) causal.Clock {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.Copy(d.heard, waiting)
	return d.heard.Clone()
}

// Hold notes that a peer cannot compare this replica's head of an origin that its author has in doubt, and returns the reason to refuse it.
func (d *Doubts) Hold(head causal.Dot) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held.Raise(head)
	return fmt.Errorf("this member holds edits of %s that their author has in doubt, and the peer cannot compare them", head.Origin)
}

// Holding returns the authors of the origins that are still held. One that has since gone on was shown to be common.
func (d *Doubts) Holding() (authors []causal.MemberID) {
	had := d.r.origins.committed()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, head := range d.held.Dots() {
		if had.Last(head.Origin) <= head.Counter {
			authors = append(authors, head.Origin.Member())
		}
	}
	return slices.Compact(authors)
}

func (d *Doubts) leave(o causal.Origin) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.r.Inspect(func(clock causal.Clock) { d.left[o] = clock[o] })
}

// WentBack reports whether a peer's clock has own edits that this disk never held, even in a log that has been set aside.
func (d *Doubts) WentBack(theirs causal.Clock) bool {
	r := d.r
	return !r.quarantined.Own.CoversAll(r.origins.committed().Lacking(theirs.OfMember(r.opts.Member)))
}

// Of is given an own origin that a peer holds more of, or has seen end. This process then makes no more of it.
// It reports whether its end is in doubt if the disk WentBack, and the last counter that is then common for sure.
func (d *Doubts) Of(ctx context.Context, o causal.Origin) (stable uint64, doubted bool, _ error) {
	r := d.r
	if err := r.lock.Lock(ctx); err == nil {
		defer r.lock.Unlock()
	} else if !onlySends(r) { // after which it makes no edit, and must still link in order to send
		return 0, false, err
	}
	if o == r.Origin() {
		r.branches.Renew()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	var held uint64
	r.Inspect(func(clock causal.Clock) { held = clock[o] })
	// If more have come from a peer, they were known to follow these.
	if made, left := d.left[o]; left {
		return r.Watermark()[o], made == held, nil
	}
	return d.stable[o], d.found[o] > 0 && held <= max(d.found[o], r.quarantined.Own[o]), nil
}

// Dismiss says that a peer has gone on from the last edit that this disk was found with.
func (d *Doubts) Dismiss(o causal.Origin) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.found, o)
	delete(d.waiting, o)
}

// A Doubt says that nothing could tell whether this member's edits after a dot are those that a peer holds.
type Doubt struct {
	After causal.Dot
	// Kept says that they were given another name. Otherwise they were taken to be the same.
	Kept bool
}

// Note keeps a doubt for the operator.
func (d *Doubts) Note(doubt Doubt) { d.news.Store(&doubt) }

// Take returns the last that was noted, once, or nil.
func (d *Doubts) Take() *Doubt { return d.news.Swap(nil) }
