package delta

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/progress"
	"depotledger.example/depot/internal/replication/transport"
)

var errTooSlow = errors.New("its sender is hung or slow, and another may do better")

// A watchdog hangs up on the sender of a state delta when package progress says so. It lasts
// for one transfer, over all of its connections. Receiver.mu guards it.
type watchdog struct {
	*progress.Watch
	sample progress.Sample
	// unstaged is how many of the sample's bytes were only in a parcel.
	unstaged uint64
	barked   bool
	line     line
	// cut says that this member's line has been cut, and that the transfer has brought nothing since.
	cut bool

	conn *transport.Conn
	// These are the connection's, as of the last look.
	waited time.Duration
	bytes  uint64
}

// follow puts a connection of the transfer under watch.
func (r *Receiver) follow(conn *transport.Conn, done uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.watchdog == nil {
		first := progress.Sample{Done: done, Line: r.Traffic.Received.Load()}
		r.watchdog = &watchdog{Watch: r.senders.Watch(conn.Peer, first), sample: first}
	}
	r.watchdog.conn, r.watchdog.waited, r.watchdog.bytes = conn, 0, 0
}

// noteOffer tells the watch that the sender has offered so many records. Accepting them takes several syncs, and the
// sender must not be left meanwhile for want of an offer.
func (r *Receiver) noteOffer(records uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watchdog.sample.Total = records
}

// Review is due each round, with the peers that could send a state delta.
func (r *Receiver) Review(ctx context.Context, peers []causal.MemberID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := r.watchdog
	if w == nil || w.barked {
		return
	}
	waited, bytes := w.conn.Waited(), w.conn.Traffic().Received.Load()
	w.cut = w.line.isCut(&r.Options) || w.cut && bytes == w.bytes
	w.sample.Waited, w.sample.Bytes = w.sample.Waited+max(0, waited-w.waited), w.sample.Bytes+bytes-w.bytes
	w.waited, w.bytes, w.sample.Line = max(waited, w.waited), bytes, r.Traffic.Received.Load()
	w.unstaged = r.parcel.Load().unstaged()
	if up := r.Progress(); up != nil && up.Kind != "replay" {
		w.sample.Done, w.sample.Total = up.Done, up.Total
	}
	if w.cut {
		w.Skip(w.sample)
	}
	others := slices.DeleteFunc(peers, func(peer causal.MemberID) bool { return peer == w.conn.Peer })
	if leave, probe := w.Judge(w.sample, others); leave {
		w.bark()
	} else if probe != nil {
		sender := w.conn.Peer
		r.Go(func() { r.compare(ctx, w, sender, *probe) })
	}
}

// Transferred returns the bytes that have been staged of the incoming state delta, or zero unless it is making progress.
func (r *Receiver) Transferred() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if w := r.watchdog; w != nil && w.Advancing(w.sample) {
		return w.sample.Bytes - min(w.unstaged, w.sample.Bytes)
	}
	return 0
}

// compare runs a probe, and its control beside it, and tells the watchdog the outcome.
func (r *Receiver) compare(ctx context.Context, w *watchdog, sender causal.MemberID, p progress.Probe) {
	var control sync.WaitGroup
	var matched bool
	if p.Control > 0 {
		control.Go(func() { matched = r.probe(ctx, progress.Probe{Peer: sender, Bytes: p.Bytes, Within: p.Control}) })
	}
	faster := r.probe(ctx, p)
	control.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.watchdog != w || w.barked:
	case matched:
		w.Matched()
	case faster:
		w.Outdone()
		w.bark()
	}
}

func (w *watchdog) bark() {
	w.barked = true
	w.conn.Close()
}

func (r *Receiver) senderLeft() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.watchdog != nil && r.watchdog.barked
}

// unfollow ends the watch, and returns the speed that is remembered of a sender.
func (r *Receiver) unfollow(sender causal.MemberID, installed bool) (speed float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.watchdog = nil; installed {
		r.senders.Forget()
	}
	return r.senders.Speed(sender)
}
