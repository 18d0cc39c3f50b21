// Package feeder plays all the neighbours of one real member, over real links. It makes the edits of hundreds of origins
// from one model of the records, so it needs a core or two where stand-ins need twenty.
//
// It checks every edit that the member relays, and at the end every record that it holds. It cannot answer a request
// for a repair, so a link that ends fails the run.
package feeder

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/replication/packing"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/roster"
)

// heartbeat is a busy link's.
const heartbeat = time.Second / 4

// unsentMax bounds the batches that wait for a member's credit. The stream is then made only as fast as that comes.
const unsentMax = 500_000

// Stream is the shape of what the member is sent.
type Stream struct {
	Frames   int           `default:"1000" help:"Frames a second, on all links together."`
	Batch    int           `default:"1" help:"Edits in each batch."`
	Routes   int           `default:"1" help:"On how many links each edit arrives."`
	Outlets  int           `default:"1" help:"How many links share the relayed edits. With 0 the member only applies them."`
	Disorder time.Duration `default:"0s" help:"How far the slowest link trails the quickest, so that edits come before those that they wait for."`
}

// Config is what a Feeder works with.
type Config struct {
	Stream
	Real roster.Member
	// Dirs are the folders of the members to play. The first makes no edits.
	Dirs []string
	// Origins are those of each of the others.
	Origins [][]causal.Origin
	Catalog records.Catalog
	Seeded  *seed.Contents
}

// A Feeder is linked to a member.
type Feeder struct {
	Config
	peers   []*peer
	outlets map[causal.MemberID]*peer // that each writer's edits are relayed to
	workers sync.WaitGroup
	failed  chan error
	models  models
	terms   *annotator
	books   *packing.Codebooks
	// prolonged counts those who need the stream to go on.
	prolonged atomic.Int32
	// drafting is held from an edit's draft until its terms are sealed, so that the models and the annotator have had the
	// same edits. It is taken after mu.
	drafting sync.Mutex

	mu    sync.Mutex
	clock causal.Clock // covers what has been queued for the member, or heard from it
	// relays are the microseconds from when each timed edit was due until the member had passed it on.
	relays    *hdrhistogram.Histogram
	timedFrom time.Time
}

// Start links every played member to the real one. Close must follow.
func Start(ctx context.Context, config Config) (*Feeder, error) {
	if s := config.Stream; min(s.Frames, s.Batch, s.Routes) < 1 || s.Routes > len(config.Origins) || s.Outlets < 0 || s.Outlets > len(config.Origins) {
		return nil, errors.New("a stream needs frames, batches and routes, and no more routes or outlets than there are members that write")
	}
	f := &Feeder{
		Config: config, clock: config.Seeded.Clock.Clone(), failed: make(chan error, len(config.Dirs)+1),
		outlets: map[causal.MemberID]*peer{}, relays: load.NewHistogram(), terms: newAnnotator(config.Seeded.Clock),
		books: packing.NewCodebooks(),
	}
	for i := range f.models {
		f.models[i] = newModel(config.Catalog, config.Seeded, f.terms)
	}
	for i, dir := range f.Dirs {
		p, err := dial(ctx, dir, f.Real, f.books)
		if err != nil {
			f.Close()
			return nil, err
		}
		wanted := []causal.MemberID{f.Real.ID}
		for writer := i; i < f.Outlets && writer < len(f.Origins); writer += f.Outlets { // which is peer writer+1
			member := f.Origins[writer][0].Member()
			wanted, f.outlets[member] = append(wanted, member), p
		}
		f.peers, p.relayed = append(f.peers, p), wanted[1:]
		if err := p.subscribe(wanted, f.Seeded.Clock); err != nil {
			f.Close()
			return nil, err
		}
		f.workers.Go(func() { f.failed <- fmt.Errorf("the link of member %d: %w", p.id, f.read(p)) })
		f.workers.Go(p.keepAlive)
	}
	return f, nil
}

// Close ends the links.
func (f *Feeder) Close() {
	for _, p := range f.peers {
		p.conn.Close()
	}
	f.workers.Wait()
}

// read takes what the member sends to a peer, until the link ends.
func (f *Feeder) read(p *peer) error {
	var b causal.Batch
	for heads, ends := map[causal.Origin]causal.Hash{}, (causal.Clock{}); ; {
		kind, payload, err := wire.Receive(p.conn, wire.FrameBytesMax)
		if err == nil && kind == wire.KindMessage {
			err = p.hearMessage(payload)
		}
		if err != nil {
			return err
		} else if kind != wire.KindEdits {
			continue
		}
		batches, err := p.decoder.Batches(payload)
		if err != nil {
			return err
		}
		for _, form := range batches {
			b.Reset()
			if err := b.Parse(form.Plain); err != nil {
				return err
			}
			// A subscription that has begun again skips some. Any other gap fails in hear.
			if ends[b.First.Origin]+1 == b.First.Counter && heads[b.First.Origin].Differs(b.Follows) {
				return fmt.Errorf("the batch before %s came changed", b.First)
			} else if err := f.hear(p, &b); err != nil {
				return err
			}
			heads[b.First.Origin], ends[b.First.Origin] = b.Hash, b.Last().Counter
		}
	}
}

func (f *Feeder) hear(p *peer, b *causal.Batch) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last := p.has[b.First.Origin]; b.First.Counter != last+1 {
		return fmt.Errorf("%s came after its origin's edit %d", b.First, last)
	}
	if p.has.Raise(b.Last()); f.clock.Covers(b.First) {
		if due := time.UnixMilli(b.Time); b.First.Origin.Member() != f.Real.ID && due.After(f.timedFrom) {
			_ = f.relays.RecordValue(time.Since(due).Microseconds()) // a link times out long before the range ends
		}
		return nil
	}
	f.clock.Raise(b.Last())
	f.drafting.Lock()
	defer f.drafting.Unlock()
	f.terms.note(b)
	return f.models.hear(b)
}

// Run makes so many edits a second, from the plan's start to its end, or as many as the member takes.
// It returns once the member has relayed them all, and has sent all its own.
func (f *Feeder) Run(ctx context.Context, plan load.Plan, rate float64, member *client.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := f.terms.learn(ctx, member); err != nil {
		return err
	}
	// Go would let the drafters keep every processor for 10 ms at a time, and the crews' wait for one would count as the member's.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(f.models)))
	f.mu.Lock()
	f.timedFrom = plan.Start.Add(plan.Warmup)
	f.mu.Unlock()
	writers, steps, more := f.peers[1:], make(chan []made, 1), true
	f.workers.Go(func() {
		defer close(steps)
		if err := f.makeStream(ctx, plan, rate, steps); err != nil {
			f.failed <- err
		}
	})
	var step []made
	inFlight := make([][]*made, len(f.Origins)) // of each writer
	gap, beats, summary := time.Second/time.Duration(f.Frames), 0, f.Seeded.Clock
	for turn, beatAt := 0, plan.Now(); ; turn++ {
		select {
		case err := <-f.failed:
			return err
		case <-ctx.Done():
			return ctx.Err()
		default:
		}
		due := time.Duration(turn) * gap
		sleep(due - plan.Now())
		for room := f.room(); more && room > 0; room-- {
			if len(step) == 0 {
				step, more = <-steps
			} else if step[0].due > due {
				break
			} else {
				inFlight[step[0].writer] = append(inFlight[step[0].writer], &step[0])
				step = step[1:]
			}
		}
		for writer := range inFlight {
			flight, delay := &inFlight[writer], f.Disorder*time.Duration(writer)/time.Duration(len(inFlight))
			for ; len(*flight) > 0 && (*flight)[0].due+delay <= due; *flight = (*flight)[1:] {
				f.queue((*flight)[0])
			}
		}
		p := writers[turn%len(writers)]
		p.queueEdits()
		err := p.conn.Flush()
		if plan.Now() >= beatAt {
			beats, beatAt = beats+1, plan.Now()+heartbeat
			for _, p := range f.peers {
				if p.queueEdits(); beats%4 == int(p.id)%4 {
					p.queueSummary(f.reroute(p), summary)
				} else {
					p.queueMessage(f.reroute(p))
				}
				err = errors.Join(err, p.conn.Flush())
			}
			if beats%4 == 0 {
				f.books.Review(time.Now(), 1, len(f.peers))
			}
			f.mu.Lock()
			summary = f.clock.Clone()
			f.mu.Unlock()
			if !more && plan.Now() > plan.End()+f.Disorder+time.Second && f.level(ctx, member) {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
}

// Prolong keeps the stream going until done is called, even past the plan's end.
func (f *Feeder) Prolong() (done func()) {
	f.prolonged.Add(1)
	return func() { f.prolonged.Add(-1) }
}

// room returns how many more batches may wait for credit.
func (f *Feeder) room() int {
	room := unsentMax
	for _, p := range f.peers {
		room -= len(p.unsent)
	}
	return room
}

// queue puts a batch in the next frame of each of its routes.
func (f *Feeder) queue(m *made) {
	for route := range f.Routes {
		p := f.peers[1+(m.writer+route)%len(f.Origins)]
		p.unsent = append(p.unsent, m)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.clock.Raise(m.Last())
}

// level reports whether the member has the model's clock, and has sent each peer all that it subscribes to.
func (f *Feeder) level(ctx context.Context, member *client.Client) bool {
	status, err := member.Status(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	for origin, last := range f.clock {
		if p := f.outlets[origin.Member()]; p != nil && !p.shuns && p.has[origin] != last {
			return false
		}
	}
	return err == nil && uint64(status.EditsTotal) == f.clock.Total()
}

// AwaitLevel comes after Run, and waits for the edits of any crews that were so late as to outlast that.
func (f *Feeder) AwaitLevel(ctx context.Context, member *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	for !f.level(ctx, member) {
		var err error
		select {
		case err = <-f.failed:
		default:
			err = load.Sleep(ctx, heartbeat)
		}
		if err != nil {
			return fmt.Errorf("wait for the member's last edits: %w", err)
		}
	}
	return nil
}

// Audit compares a sample of the member's records with the model's. It comes after Run.
func (f *Feeder) Audit(ctx context.Context, member *client.Client, sample records.Sample) error {
	f.Close()
	return f.models.audit(ctx, member, sample)
}
