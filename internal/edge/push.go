package edge

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/signal"
)

// pushesMax bounds the streams of one home that are pushed at once. A push may wait at its home for another stream's.
const pushesMax = 4

// errNoAnswer leaves out the cause, which the status gives with the link.
var errNoAnswer = errors.New("no parent is answering")

// A pusher hands the outbox's operations to their homes. Each stream goes by itself, so one that waits holds up no other.
type pusher struct {
	e    *Edge
	wake signal.Nudge // there may be something to push

	mu         sync.Mutex
	deliveries map[causal.Origin]delivery
	running    map[causal.Origin]runningPush
	installs   int // that the deliveries have been told of
}

type runningPush struct {
	home   causal.MemberID
	began  time.Time
	cancel context.CancelFunc
}

func (p *pusher) init(e *Edge) {
	p.e, p.wake = e, signal.NewNudge()
	p.deliveries, p.running = map[causal.Origin]delivery{}, map[causal.Origin]runningPush{}
}

func (p *pusher) run() {
	for p.wake.Await(p.e.ctx, p.step(time.Now())) {
	}
}

// step begins the pushes that are due, and returns how soon to look again.
func (p *pusher) step(now time.Time) (wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	st, wait, busy := p.e.state.Load(), time.Second, map[causal.MemberID]int{}
	maps.DeleteFunc(p.deliveries, func(id causal.Origin, _ delivery) bool { return st.outbox[id].last == 0 })
	for id, s := range st.outbox {
		p.deliveries[id] = p.deliveries[id].aged(s, now).observed(s.made, st.installs != p.installs, now)
	}
	for _, push := range p.running {
		busy[push.home]++
	}
	p.installs = st.installs
	// The longest overdue go first, so streams that only wait cannot keep out the one that they wait for.
	free := slices.DeleteFunc(slices.Collect(maps.Keys(st.outbox)), func(id causal.Origin) bool {
		return p.deliveries[id].sent >= st.outbox[id].last || p.heldBack(id)
	})
	slices.SortFunc(free, func(a, b causal.Origin) int { return p.deliveries[a].due.Compare(p.deliveries[b].due) })
	for _, id := range free {
		s, d := st.outbox[id], p.deliveries[id]
		if _, running := p.running[id]; running || busy[s.home] == pushesMax || st.Parent == 0 {
			continue
		} else if size := d.size(s.last, now); size > 0 {
			ctx, cancel := context.WithCancel(p.e.ctx)
			p.running[id] = runningPush{s.home, now, cancel}
			busy[s.home]++
			p.e.workers.Go(func() { p.push(ctx, id, d, size) })
		} else if d.sent < s.last {
			wait = min(wait, d.due.Sub(now))
		}
	}
	return wait
}

// unsent reports whether an operation is in the outbox, and its home has yet to say that it is made. It needs mu.
func (p *pusher) unsent(label causal.Dot) bool {
	return p.e.state.Load().outbox.pending(label) && p.deliveries[label.Origin].sent < label.Counter
}

// heldBack reports whether a stream's next operation is known to follow an unsent one. It needs mu.
func (p *pusher) heldBack(id causal.Origin) bool {
	d := p.deliveries[id]
	return d.follower == d.sent+1 && p.unsent(d.follows)
}

// holdBack ends a request before its first operation that follows an unsent one. Its home could only wait,
// and a chain through many restarts would then be sent in a time that grows with the square of its length.
func (p *pusher) holdBack(request *wire.Push) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, op := range request.Ops {
		if j := slices.IndexFunc(op.After, p.unsent); j >= 0 {
			if d := p.deliveries[request.Stream]; i == 0 {
				d.follows, d.follower, d.waiting = op.After[j], request.First, ""
				p.deliveries[request.Stream] = d
			}
			request.Ops, request.Hashes = request.Ops[:i], request.Hashes[:i+1]
			return
		}
	}
}

// noteLink is told when a parent has begun to answer. Whatever failed for want of a link is tried again at once,
// and a push that has gone unanswered since before the outage is given up.
func (p *pusher) noteLink() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, d := range p.deliveries {
		d.due, d.pause, d.detour = time.Time{}, 0, false
		p.deliveries[id] = d
	}
	for _, push := range p.running {
		if time.Since(push.began) > silenceMax {
			push.cancel()
		}
	}
	p.wake.Send()
}

// push sends some of a stream's operations, and notes the answer.
func (p *pusher) push(ctx context.Context, id causal.Origin, d delivery, size int) {
	var pushed wire.Pushed
	request, token, err := p.e.assemble(ctx, id, d, size)
	began := time.Now()
	if p.holdBack(&request); err == nil && len(request.Ops) > 0 {
		pushed, err = p.send(ctx, p.e.link.addressFor(ctx, request.Home, d.detour), token, request)
		if err == nil && pushed.Hash != 0 && p.e.contradicts(causal.Dot{Origin: id, Counter: pushed.Made}, pushed.Hash) {
			// What follows these operations must wait too, until the pull has shown which of them need new labels.
			pushed = wire.Pushed{Made: request.First - 1, Waiting: "a copy of this edge has written to stream " + id.String()}
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil || len(request.Ops) > 0 {
		last := request.First + uint64(len(request.Ops)) - 1
		next := p.deliveries[id].sized(bytesOf(request), time.Since(began), err != nil).answered(last, pushed, err, pushGap(len(request.Clock)), time.Now())
		if p.deliveries[id] = next; next.waiting != "" && next.waiting != d.waiting && ctx.Err() == nil {
			p.e.opts.Logger.Info("writes are waiting", "stream", id, "why", next.waiting)
		}
	}
	p.running[id].cancel()
	delete(p.running, id)
	p.wake.Send()
}

func bytesOf(request wire.Push) (bytes int) {
	for _, op := range request.Ops {
		for _, w := range op.Writes {
			bytes += writeBytes(w)
		}
	}
	return bytes
}

func (p *pusher) send(ctx context.Context, address, token string, request wire.Push) (pushed wire.Pushed, _ error) {
	answer, err := p.e.link.post(ctx, address, wire.PushPath, token, wire.ContentType, wire.Deflate(request.Encode()))
	if err != nil && refusalOf(err).Status == 0 {
		return pushed, errNoAnswer
	} else if err != nil {
		return pushed, err
	}
	defer answer.Close()
	text, err := io.ReadAll(io.LimitReader(answer, 64<<10)) // to its end, so that the connection can be used again
	if err == nil {
		err = json.Unmarshal(text, &pushed)
	}
	return pushed, err
}

// assemble reads up to size operations of a stream, and the token to push them with. It has none if they have been made meanwhile.
//
// It returns only once they are durable. Otherwise a crash could lose a write here that
// its home has made, along with its idempotency record, and the client's retry would make it again.
func (e *Edge) assemble(ctx context.Context, id causal.Origin, d delivery, size int) (request wire.Push, token string, _ error) {
	var position uint64
	// A give-up ends the operator's word, and only an edge that is following knows of them all.
	remake := d.held && e.link.state().following && e.allowed(remakeFile, id) > d.sent
	unblocked := remake || d.held && e.allowed(unblockFile, id) > d.sent
	var doubtful uint64 // the last operation that was written before any was set aside
	if d.doubted > 0 || len(e.state.Load().SetAside) > 0 {
		doubtful = e.allowed(asideFile, id)
	}
	aside := d.doubted == d.sent+1 && doubtful > d.sent
	if aside {
		size++ // so that the answer says whether the next is in doubt too
		if err := e.setAside(ctx, causal.Dot{Origin: id, Counter: d.doubted}); err != nil {
			return request, "", err
		}
	}
	err := e.db.View(ctx, func() (err error) {
		st, g := e.state.Load(), e.grant.Load()
		request = wire.Push{Stream: id, Home: st.outbox[id].home, Disk: st.outbox[id].disk, First: max(d.sent, st.outbox[id].made) + 1}
		granted := true
		for bytes := 0; len(request.Ops) < size && bytes < d.bytesMax() && st.outbox.holds(request.Label(len(request.Ops))); {
			op, err := e.readToSend(request.Label(len(request.Ops)))
			if err != nil && len(request.Ops) == 0 {
				return err
			} else if err != nil || len(request.Ops) > 0 && op.position > e.db.Synced() {
				break // those before it need not share its fate
			}
			// One that has left the outbox is made everywhere, whatever has become of its receipt.
			op.After = slices.DeleteFunc(op.After, func(label causal.Dot) bool { return !st.outbox.holds(label) })
			for i, w := range op.Writes {
				if op.label.Counter <= doubtful { // it may have thinned a value for better ones of that stream which will never be made
					op.Writes[i].Thins = slices.DeleteFunc(w.Thins, func(thin causal.VersionCut) bool { return st.SetAside[thin.Dot.Origin] > 0 })
				}
				bytes, granted = bytes+writeBytes(w), granted && g.prefixes.Hold(w.Key)
			}
			if len(request.Ops) == 0 {
				request.Hashes = []uint64{op.follows}
			}
			request.Ops, request.Hashes, position = append(request.Ops, op.Op), append(request.Hashes, op.hash), op.position
		}
		if len(request.Ops) == 0 {
			return nil
		}
		// A home that is cut off may lack what another member has made in its place. The parent cannot.
		request.Oldest = request.First == st.outbox[id].released+1 && !d.detour
		// The operator's word is about other edges' operations. This edge's own will come.
		request.Unblock = unblocked && !slices.ContainsFunc(request.Ops[0].After, st.outbox.pending)
		if request.Remake = remake; aside && request.First == d.doubted {
			request.Ops[0].Writes, request.Unblock, request.Remake = nil, true, false
		}
		if request.Vouching = d.unshown != nil; request.Vouching {
			request.Vouchers = vouchersOf(e.db.Tree, *d.unshown)
		}
		endBeforeLost(&request)
		if token, request.Clock = g.token, e.pushClock(&request); !granted {
			written, err := e.db.Tree.Get(tokenTable.origin(id))
			token = string(written)
			return err
		}
		return nil
	})
	if err == nil {
		err = e.db.Sync(ctx, position)
	}
	return request, token, err
}

// pushClock returns the least clock that is known to cover the view at a request's first operation, and cuts off the operations
// that need a later one. Edits that have since been lost are left out, since the present clock lacks them.
func (e *Edge) pushClock(request *wire.Push) causal.Clock {
	clock, saved, keys := e.clock.Clone(), e.db.Tree.Walk(), pushClockTable.from(request.Label(0))
	defer saved.Close()
	if saved.Seek(keys.From, keys.To) { // if it cannot be read, the present clock is safe
		through := codec.NewReader(saved.Key()[len(keys.From)-8:]).Fixed()
		request.Ops = request.Ops[:min(uint64(len(request.Ops)), through-request.First+1)]
		request.Hashes = request.Hashes[:len(request.Ops)+1]
		clock.Meet(causal.ReadClock(codec.NewReader(saved.Value())))
	}
	return clock
}
