package replica_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/view/watch"
)

var racingWrites = flag.Int("racing-writes", 300, "how many writes each racing client makes")

// A fact is one write's value of one field, or one increment. Each increment of a field has a bit of its own.
type fact struct {
	key, field string
	value      uint64
}

type facts map[fact]bool

// A sight is a context, with the facts that it has seen: those that were shown, and all that they had replaced.
type sight struct {
	key     string
	context causal.Context
	saw     facts
}

// A race is real replicas whose clients, links and housekeeping all run at once. The simulation sends each member
// one write at a time, in fake time, and never writes with the context of a scan or a watch.
type race struct {
	t        *testing.T
	depots   []*Depot
	transfer sync.Mutex // a sender has one snapshot

	mu        sync.Mutex
	ancestors map[fact]facts // of each write that has been sent
	made      facts
	replaced  facts
	doomed    facts            // a write that has been sent has seen these
	held      map[*Depot]facts // it has shown or acknowledged these, and they are not doomed
	sights    []sight
	written   uint64
	counted   map[string]int // the increments of each key
	reached   map[string]int
}

// The last is too large to be drafted with the write lock.
var racingKeys = []string{"axle", "brake", document.Prefix + "small", document.Prefix + "large"}

const incrementsPerField = 60

// factsOf returns what an item shows.
func (r *race) factsOf(item kv.Item) facts {
	shown := facts{}
	add := func(field string, text []byte) {
		var n uint64
		if number, _, _ := strings.Cut(string(text), " "); json.Unmarshal([]byte(number), &n) != nil {
			return // the padding
		} else if !strings.HasPrefix(field, "n") {
			shown[fact{item.Key, field, n}] = true
			return
		}
		for ; n > 0; n &= n - 1 {
			shown[fact{item.Key, field, n & -n}] = true
		}
	}
	item, err := item.Whole()
	Must(r.t, err)
	for _, v := range item.Siblings {
		add("", v.Value)
	}
	var fields map[string]json.RawMessage
	if item.Document.JSON != nil {
		Must(r.t, json.Unmarshal(item.Document.JSON, &fields))
	}
	for field, text := range fields {
		add(field, text)
	}
	for _, c := range item.Document.Conflicts {
		for _, v := range c.Values {
			add(c.Path[1:], v.JSON)
		}
	}
	return shown
}

// see offers an item's context to the clients.
func (r *race) see(item kv.Item) sight {
	shown := r.factsOf(item)
	s := sight{item.Key, item.Context, maps.Clone(shown)}
	r.mu.Lock()
	defer r.mu.Unlock()
	for f := range shown {
		ancestors, sent := r.ancestors[f]
		if !sent {
			r.t.Errorf("%+v is shown, and nobody wrote it", f)
		}
		maps.Copy(s.saw, ancestors)
	}
	if item.Context.Horizon.Baseline.Counter > 0 {
		r.reached["a context with a baseline"]++
	}
	if len(item.Context.Bans) > 0 {
		r.reached["a context with a ban"]++
	}
	r.offer(s)
	return s
}

// read demands all that a depot has held of a key, unless some write has seen it.
func (r *race) read(d *Depot, key string) kv.Item {
	r.mu.Lock()
	maps.DeleteFunc(r.held[d], func(f fact, _ bool) bool { return r.doomed[f] })
	held := maps.Clone(r.held[d])
	r.mu.Unlock()
	item := d.MustGet(key)
	shown := r.factsOf(item)
	r.mu.Lock()
	defer r.mu.Unlock()
	for f := range held {
		if f.key == key && !shown[f] && !r.doomed[f] {
			r.t.Errorf("member %d has lost %+v, which no write has seen", d.Opts.Member, f)
		}
	}
	maps.Copy(r.held[d], shown)
	return item
}

// offer needs mu.
func (r *race) offer(s sight) {
	const keptMax = 24
	r.sights = append(r.sights[max(0, len(r.sights)-keptMax):], s)
}

// compose returns a write with a sight's context, the fact that it makes, if any, and those that it replaces.
func (r *race) compose(s sight) (op kv.Op, made fact, replaces facts) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.written++
	op, made = kv.Op{Key: s.key, Context: s.context}, fact{key: s.key, value: r.written}
	counter := fmt.Sprint("n", r.counted[s.key]/incrementsPerField)
	switch roll := rand.IntN(10); {
	case !document.IsKey(s.key) && roll == 0:
		op.Delete, made.value = true, 0
	case !document.IsKey(s.key) && roll == 1 && rand.IntN(4) == 0:
		op.Value = fmt.Append(nil, made.value, " ", WideValue())
	case !document.IsKey(s.key):
		op.Value = fmt.Append(nil, made.value)
	case roll < 3:
		made.field, made.value = counter, 1<<(r.counted[s.key]%incrementsPerField)
		r.counted[s.key]++
		r.ancestors[made] = nil
		op.Value = fmt.Appendf(nil, `{%q:{"$inc":%d}}`, counter, made.value)
		return op, made, nil
	case roll < 5:
		made.field, made.value = []string{"a", counter}[roll-3], 0
		op.Value = fmt.Appendf(nil, `{%q:null}`, made.field)
	default:
		made.field = []string{"a", "b"}[roll%2]
		op.Value = fmt.Appendf(nil, `{%q:%d}`, made.field, made.value)
	}
	replaces = maps.Clone(s.saw)
	maps.DeleteFunc(replaces, func(f fact, _ bool) bool { return f.field != made.field })
	r.ancestors[made] = replaces
	maps.Copy(r.doomed, replaces)
	return op, made, replaces
}

// write makes one, with the context of a read, a scan, a watch or an answer, from any depot.
func (r *race) write(d *Depot) {
	key := racingKeys[rand.IntN(len(racingKeys))]
	var s sight
	switch rand.IntN(4) {
	case 0:
		s = r.see(r.read(d, key))
	case 1:
		page, _, err := d.Scan(d.Context(), kv.Query{Prefix: key[:len(key)-3], Limit: 10})
		Must(r.t, err)
		for _, item := range page.Items {
			r.see(item)
		}
		fallthrough
	default:
		r.mu.Lock()
		s = r.sights[rand.IntN(len(r.sights))]
		r.mu.Unlock()
	}
	op, made, replaces := r.compose(s)
	results, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{op}})
	if errors.Is(err, document.ErrReadAgain) && len(s.context.Mixed)+len(s.context.Markers) > 0 {
		return
	}
	Must(r.t, err)
	for f := range r.factsOf(r.read(d, s.key)) {
		if replaces[f] {
			r.t.Errorf("member %d shows %+v after %.40q, whose context had seen that", d.Opts.Member, f, op.Value)
		}
	}
	answer := sight{s.key, results[0].Context, maps.Clone(s.saw)}
	r.mu.Lock()
	defer r.mu.Unlock()
	if maps.Copy(r.replaced, replaces); made.value != 0 {
		r.made[made], r.held[d][made], answer.saw[made] = true, true, true
	}
	r.offer(answer)
}

func (r *race) watch(ctx context.Context, d *Depot, prefix string) {
	w, _, err := d.Watch(d.Context(), prefix, engine.Session{})
	for Must(r.t, err); ; {
		changes, err := w.Next(ctx)
		if ctx.Err() != nil {
			watch.CloseAll(changes)
			return
		}
		Must(r.t, err)
		for _, c := range changes {
			if !c.Reset {
				r.see(c.Item)
			}
		}
	}
}

// follow brings a depot its peers' edits, late and in bursts. Any that it drops come by the next state delta.
func (r *race) follow(ctx context.Context, d *Depot) {
	cursors := map[*Depot]*wal.Cursor{}
	for ; ctx.Err() == nil; time.Sleep(rand.N(10 * time.Millisecond)) {
		peer := r.depots[rand.IntN(len(r.depots))]
		if peer == d {
			continue
		} else if cursors[peer] == nil || rand.IntN(8) == 0 {
			cursors[peer] = peer.Log().From(peer.Log().Head() + 1)
			r.catchUp(d, peer)
			continue
		}
		entries, err := cursors[peer].Next()
		if errors.Is(err, wal.ErrDropped) {
			cursors[peer], err = nil, nil
		}
		Must(r.t, err)
		for _, e := range entries {
			if !e.Hole() {
				d.MustDeliver(e.Batch)
			}
		}
	}
}

func (r *race) catchUp(d, peer *Depot) {
	r.transfer.Lock()
	defer r.transfer.Unlock()
	d.Transfer(peer)
}

// tend does at random what housekeeping and restarts do. No member expires.
func (r *race) tend(ctx context.Context, d *Depot) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(10 * time.Millisecond)) {
		switch rand.IntN(8) {
		case 0:
			stable := d.Whole()
			for _, peer := range r.depots {
				stable.Meet(peer.Whole())
			}
			Must(r.t, d.RaiseWatermark(d.Context(), stable))
		case 1:
			d.Compact()
		case 2:
			d.Renew()
			Must(r.t, d.Retirer().Retire(d.Context(), 2))
		case 3:
			d.Garbage().CollapseSoon(racingKeys[rand.IntN(len(racingKeys))])
		case 4, 5:
			Must(r.t, d.Baselines().Tend(d.Context(), func() bool { return d == r.depots[0] }))
		}
	}
}

func TestRacingWritesReplaceJustWhatTheirContextsSaw(t *testing.T) {
	const clientsEach = 3
	r := &race{
		t: t, ancestors: map[fact]facts{}, made: facts{}, replaced: facts{}, doomed: facts{},
		held: map[*Depot]facts{}, counted: map[string]int{}, reached: map[string]int{},
	}
	for member, skew := range []time.Duration{0, 20 * time.Millisecond, -time.Hour} {
		r.depots = append(r.depots, NewDepot(t, causal.MemberID(member+1), func(o *replica.Options) {
			o.GoneMax, o.TickRounds, o.Round, o.Memory = 1, 1, 5*time.Millisecond, 256<<20
			o.WallClock = func() time.Time { return time.Now().Add(skew) }
		}))
		r.held[r.depots[member]] = facts{}
	}
	first := r.depots[0]
	first.MustWrite(kv.Op{Key: racingKeys[3], Value: fmt.Appendf(nil, `{"padding":"%x"}`, Noise(kv.SmallDocumentBytes)), Blind: true})
	r.see(first.MustGet(racingKeys[0]))

	ctx, stop := context.WithCancel(t.Context())
	var clients, others sync.WaitGroup
	for i, d := range r.depots {
		others.Go(func() { r.follow(ctx, d) })
		others.Go(func() { r.tend(ctx, d) })
		others.Go(func() { r.watch(ctx, d, []string{"", document.Prefix}[i%2]) })
		for range clientsEach {
			clients.Go(func() {
				for n := 0; n < *racingWrites && !t.Failed(); n++ {
					r.write(d)
				}
			})
		}
	}
	clients.Wait()
	stop()
	if others.Wait(); t.Failed() {
		return
	}

	for _, d := range slices.Concat(r.depots, r.depots) {
		for _, peer := range r.depots {
			if peer != d {
				r.catchUp(d, peer)
			}
		}
	}
	for _, d := range r.depots {
		shown := facts{}
		for _, key := range racingKeys {
			maps.Copy(shown, r.factsOf(d.MustGet(key)))
		}
		for f := range r.made {
			if shown[f] == r.replaced[f] {
				t.Errorf("at member %d, %+v is shown: %t, and was seen by a write: %t", d.Opts.Member, f, shown[f], r.replaced[f])
			}
		}
	}
	t.Logf("%d facts were made, and %d replaced, with %v", len(r.made), len(r.replaced), r.reached)
}
