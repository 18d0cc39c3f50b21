package fault

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

// A Phase is the time between two surveys.
type Phase struct {
	Number        int
	Spare         atomic.Int64 // disks that may still be destroyed
	Destroyed     atomic.Bool
	EdgeDestroyed atomic.Bool
	MayLose       atomic.Bool // damage may have left no good copy
	Operated      atomic.Bool // an operator had to act
	Filled        atomic.Bool
	Flipped       atomic.Bool
	once          sync.Map // faults that come at most once in a phase
	exclusive     sync.RWMutex
	later         sync.WaitGroup
	Checks        []func() // to run once the members agree
}

// An Injector inflicts faults on a cluster, and remembers what lasts from one phase to the next.
type Injector struct {
	c     *rig.Cluster
	load  *workload.Load
	kinds Set

	joins, stocks, absences     atomic.Int64
	EverDamaged, dictionaryLost atomic.Bool
	triedLogLoss, madeLogLoss   atomic.Bool
	lostLogs                    sync.Map // by life, the entry of what its log had before it lost both copies of an edit

	mu      sync.Mutex
	backups []*backup
	aside   []folder
}

// NewInjector returns an injector of some kinds of fault.
func NewInjector(c *rig.Cluster, load *workload.Load, kinds Set) *Injector {
	return &Injector{c: c, load: load, kinds: kinds}
}

// Inflict begins faults until a time, with several hands at once, and returns when all are healed.
func (in *Injector) Inflict(ph *Phase, seed uint64, hands int, until time.Time) {
	if len(in.kinds) > 0 {
		rig.Each(hands, func(i int) {
			(&hand{in, ph, rand.New(rand.NewPCG(seed, uint64(ph.Number*100+i)))}).work(until)
		})
	}
	ph.later.Wait()
	time.Sleep(time.Until(until))
}

// A hand makes one fault after another.
type hand struct {
	*Injector
	*Phase
	rng *rand.Rand
}

func (h *hand) work(until time.Time) {
	for h.sleep(50, 600); time.Now().Before(until); h.sleep(50, 900) {
		f := h.kinds[h.rng.IntN(len(h.kinds))]
		members := h.c.Members()
		if f.strikesEdge() {
			members = h.c.Edges
		}
		if len(members) > 0 {
			h.strike(f, members[h.rng.IntN(len(members))], until)
		}
	}
}

// strike makes one fault, unless its turn comes too late or another holds its member.
func (h *hand) strike(f Kind, m *rig.Member, until time.Time) {
	if f.everyone {
		h.exclusive.Lock()
		defer h.exclusive.Unlock()
	} else {
		h.exclusive.RLock()
		defer h.exclusive.RUnlock()
	}
	switch {
	case !time.Now().Before(until):
	case f.everyone, f.name == "cut", f.name == "oneway", f.name == "slowline": // a link's fault may overlap any other fault at its member
		f.do(h, m)
	case m.Held.CompareAndSwap(false, true):
		defer m.Held.Store(false)
		f.do(h, m)
	}
}

func (h *hand) sleep(least, most int) {
	time.Sleep(time.Duration(least+h.rng.IntN(most-least+1)) * time.Millisecond)
}

func (h *hand) oneIn(n int) bool { return h.rng.IntN(n) == 0 }

func (h *hand) first(what string) bool {
	_, again := h.once.LoadOrStore(what, true)
	return !again
}

// note records a fault as lasting until the function that it returns is called.
func (in *Injector) note(what string, m *rig.Member, text string) func() {
	e := &record.Entry{Kind: record.KindFault, What: what, Member: m.Name, Start: in.c.Record.Now(), Text: text}
	in.c.Say("%s %s %s", what, m.Name, text)
	return func() { in.c.Record.Add(e) }
}

func (h *hand) other(m *rig.Member) *rig.Member {
	others := slices.DeleteFunc(h.c.Staying(), func(o *rig.Member) bool { return o == m })
	return others[h.rng.IntN(len(others))]
}

// scripted makes a client for a fault's own writes, which it attempts once.
func (h *hand) scripted(name string) *workload.Client {
	cl := h.load.NewClient(name, h.rng.Uint64(), nil)
	cl.Stopped = func() bool { return true }
	return cl
}
