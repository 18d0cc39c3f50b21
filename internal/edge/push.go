package edge

import (
	"context"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/signal"
)

// A pusher does the I/O that an [outbox.Pusher] asks for. It decides nothing.
type pusher struct {
	store *local.Store
	link  *link.Link
	wake  signal.Nudge // there may be something to push

	mu      sync.Mutex
	rules   outbox.Pusher
	cancels map[causal.Origin]context.CancelFunc // of the pushes that are running
}

func newPusher(store *local.Store, parents *link.Link) *pusher {
	return &pusher{
		store: store, link: parents, wake: signal.NewNudge(), cancels: map[causal.Origin]context.CancelFunc{},
	}
}

// run returns once ctx has ended, and every push with it.
func (p *pusher) run(ctx context.Context) {
	var pushes sync.WaitGroup
	defer pushes.Wait()
	for {
		p.mu.Lock()
		st := p.store.State()
		do := p.rules.Step(time.Now(), st.Outbox.Streams, outbox.Tick{Installs: st.Installs, Viewless: st.Parent == 0})
		for _, order := range do.Orders {
			ctx, cancel := context.WithCancel(ctx)
			p.cancels[order.Stream] = cancel
			pushes.Go(func() { p.push(ctx, order) })
		}
		if p.mu.Unlock(); !p.wake.Await(ctx, do.Wait) {
			return
		}
	}
}

// step needs mu.
func (p *pusher) step(event outbox.PushEvent) outbox.Actions {
	return p.rules.Step(time.Now(), p.store.State().Outbox.Streams, event)
}

// noteLink is told when a parent has begun to answer.
func (p *pusher) noteLink() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range p.step(outbox.Linked{}).Abandon {
		p.cancels[id]()
	}
	p.wake.Send()
}

// push carries out an order, and notes the answer.
func (p *pusher) push(ctx context.Context, order outbox.Order) {
	request, token, err := p.assemble(ctx, order)
	request.Stream = order.Stream // even after an error
	p.mu.Lock()
	request = p.step(outbox.Assembled{Push: request}).Send
	p.mu.Unlock()

	answer := outbox.Answered{Stream: order.Stream}
	if err == nil && len(request.Ops) > 0 {
		answer.Pushed, err = p.link.Push(ctx, p.link.AddressFor(ctx, order.Home, order.Detour), token, request)
	}
	if made := (causal.Dot{Origin: order.Stream, Counter: answer.Pushed.Made}); err != nil {
		answer.Failure, answer.Status = err.Error(), link.RefusalOf(err).Status
	} else if answer.Pushed.Hash != 0 {
		answer.Contradicted = p.store.State().Outbox.Streams.Contradicts(p.store.Tables, made, answer.Pushed.Hash)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if why := p.step(answer).Waiting; why != "" && ctx.Err() == nil {
		p.store.Logger.Info("writes are waiting", "stream", order.Stream, "why", why)
	}
	p.cancels[order.Stream]()
	delete(p.cancels, order.Stream)
	p.wake.Send()
}

// assemble returns the push for an order once that is durable, and the token to send it with.
func (p *pusher) assemble(ctx context.Context, order outbox.Order) (request wire.Push, token string, _ error) {
	store := p.store
	if order.NeedsWord(store.State().Outbox) {
		// A give-up ends the operator's word to remake, and only an edge that is following knows of them all.
		following := p.link.State().Following
		if order.Word = store.Word(order.Stream); !following {
			order.Word.Remake = 0
		}
	}
	if label, due := order.SetsAside(); due {
		if err := store.SetAside(ctx, label); err != nil {
			return request, "", err
		}
	}
	var position uint64
	order.Dated = store.State().SavedAt
	err := store.DB.View(ctx, func() (err error) {
		request, position, err = store.State().Outbox.Assemble(order, store.Tables, store.Clock(), store.DB.Synced())
		if token = store.Grant().Token; err == nil && !allows(store.Grant(), request) {
			token, err = store.Tables.Token(order.Stream)
		}
		return err
	})
	if err == nil {
		err = store.DB.Sync(ctx, position)
	}
	return request, token, err
}

// allows reports whether a grant has every key of a push.
func allows(g *local.Grant, request wire.Push) bool {
	return !slices.ContainsFunc(request.Ops, func(op wire.Op) bool {
		return slices.ContainsFunc(op.Writes, func(w wire.Write) bool { return !g.Prefixes.Hold(w.Key) })
	})
}

// waiting is [outbox.Pusher.Waiting].
func (p *pusher) waiting(id causal.Origin) (why string, since time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.Waiting(id)
}
