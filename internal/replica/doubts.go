package replica

import (
	"context"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
)

// Provenance is what a replica's owner knows of how its own edits came to be on this disk.
type Provenance struct {
	// Replaced says that the disk is known to be a copy, a backup or a refill, and has yet to catch up.
	Replaced bool
	// Inherited has the own edits that came with the last such disk.
	Inherited causal.Clock
	// Confirmed has those that another member had said it holds.
	Confirmed causal.Clock
	// InTouch has those that were made before a live link was last heard from, which a resume would have ended.
	InTouch causal.Clock
}

// Doubts says which own edits must be kept if nobody can compare them (R15). A disk on which a peer has more of this member's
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
}

// Doubts returns what the replica knows of the own edits that may be another life's.
func (b *Branches) Doubts() *Doubts { return &b.r.doubts }

// load comes once the log has been applied. An origin whose branch has been renamed is left out, since the rest of it is common.
func (d *Doubts) load() {
	r := d.r
	d.left, d.found, d.stable = causal.Clock{}, causal.Clock{}, r.Watermark().OfMember(r.opts.Member)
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

// explained reports whether an edit in a log that was set aside needs no doubt, though the replica has more of its origin.
func (d *Doubts) explained(made causal.Dot) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.r.opts.Provenance.InTouch.Covers(made) || d.spared.Covers(made)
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

// A Tail is the end of an own origin, which may be a branch of its own.
type Tail struct {
	// Stable is the last counter that is common for sure. Confirmed is the last that one other member had, which may hold this branch too.
	Stable, Confirmed uint64
	// Explained says that it is no likelier to be a branch than on a disk that is known to be old. Its process had a live link
	// to the last, or it ends just where the peer's does, and has no hash that a retirement would have kept.
	Explained bool
}

// Of is given a peer's last dot of an own origin that it holds more of, or has seen end. This process then makes no more of it.
// It returns what is in doubt if the disk WentBack, or nil.
func (d *Doubts) Of(ctx context.Context, theirs causal.Dot) (*Tail, error) {
	r, o := d.r, theirs.Origin
	if err := r.lock.Lock(ctx); err == nil {
		defer r.lock.Unlock()
	} else if !onlySends(r) { // after which it makes no edit, and must still link in order to send
		return nil, err
	}
	if o == r.Origin() {
		r.branches.Renew()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	var held uint64
	r.Inspect(func(clock causal.Clock) { held = clock[o] })
	// If more have come from a peer, they were known to follow these.
	switch made, left := d.left[o]; {
	case left && made == held:
		return &Tail{Stable: r.Watermark()[o]}, nil
	case !left && d.found[o] > 0 && held <= max(d.found[o], r.quarantined.Own[o]):
		p := r.opts.Provenance
		if p.InTouch[o] > held || theirs.Counter == held && !d.hashed(o) {
			return &Tail{d.stable[o], p.Confirmed[o], true}, nil
		}
		return &Tail{d.stable[o], max(p.Confirmed[o], p.InTouch[o]), false}, nil
	}
	return nil, nil
}

func (d *Doubts) hashed(o causal.Origin) bool {
	heads := d.r.branches.Heads(causal.Clock{o: 1})
	return len(heads) > 0 && heads[0].Digest.IsHash()
}

// Dismiss says that a peer has gone on from the last edit that this disk was found with.
func (d *Doubts) Dismiss(o causal.Origin) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.found, o)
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
