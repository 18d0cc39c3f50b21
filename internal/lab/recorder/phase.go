package recorder

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/lab/recorder/fault"
	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

// quiet waits 35 rounds, and notes the edits that the members make by themselves meanwhile.
func (r *run) quiet() {
	m := r.c.Staying()[0]
	before := r.c.Status(m)
	time.Sleep(35 * rig.Round)
	if after := r.c.Status(m); before != nil && after != nil && after.Edits > before.Edits {
		r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: "(quiet spell with edits)", Text: fmt.Sprint(after.Edits-before.Edits, " edits")})
	}
}

// A worker is a client, and the piece of work that it repeats.
type worker struct {
	*workload.Client
	step func()
}

// clientsPerMember share the run's rate: three pinned ones, and two that roam.
const clientsPerMember = 5

// workers gives the clients of a phase. On top of the run's rate, each member has one that makes conditional writes
// and one that searches, and each edge has two pinned ones and one that searches. Every site has one that probes roles and schemas.
func (r *run) workers() (all []worker) {
	add := func(name string, home *rig.Member, step func(*workload.Client)) {
		if r.clients[name] == nil {
			r.clients[name] = r.load.NewClient(name, r.opt.Seed, home)
		}
		cl := r.clients[name]
		all = append(all, worker{cl, func() { step(cl) }})
	}
	for _, m := range r.c.Members() {
		for i := range clientsPerMember {
			if i < 3 {
				add(fmt.Sprintf("pinned-%s-%d", m.Name, i), m, (*workload.Client).Step)
			} else {
				add(fmt.Sprintf("roaming-%s-%d", m.Name[1:], i), nil, (*workload.Client).Step)
			}
		}
		add("guarded-"+m.Name, nil, (*workload.Client).GuardedStep)
		add("searching-"+m.Name, m, (*workload.Client).SearchStep)
	}
	for _, e := range r.c.Edges {
		add("pinned-"+e.Name+"-0", e, (*workload.Client).Step)
		add("pinned-"+e.Name+"-1", e, (*workload.Client).Step)
		add("searching-"+e.Name, e, (*workload.Client).SearchStep)
	}
	for _, site := range slices.Concat(r.c.Members(), r.c.Edges) {
		add("probing-"+site.Name, site, (*workload.Client).ProbeStep)
	}
	if r.pusher != nil {
		all = append(all, worker{r.pusher.Client, r.pusher.Step})
	}
	return all
}

// inflict makes one phase's random faults.
func (r *run) inflict(ph *fault.Phase) {
	r.faults.Inflict(ph, r.opt.Seed, r.opt.Hands, time.Now().Add(r.opt.Phase))
}

// phase runs the clients until inflict has healed its faults.
func (r *run) phase(inflict func()) {
	workers := r.workers()
	gap := float64(time.Second) * float64(clientsPerMember*len(r.c.Members())) / float64(r.opt.Rate)
	var healed atomic.Bool
	go func() {
		defer healed.Store(true)
		inflict()
	}()
	if r.opt.expires() {
		go r.noteExpiries(healed.Load)
	}
	var unrecorded sync.WaitGroup
	defer unrecorded.Wait()
	unrecorded.Go(func() { r.files.work(healed.Load) })
	if r.seals != nil {
		unrecorded.Go(func() { r.seals.work(healed.Load) })
	}
	if r.undos != nil {
		unrecorded.Go(func() { r.undos.work(healed.Load) })
	}
	if r.permits != nil {
		unrecorded.Go(func() { r.permits.work(healed.Load) })
	}
	if r.bulk != nil {
		unrecorded.Go(func() { r.runBulk(healed.Load) })
	}
	rig.Each(len(workers), func(i int) {
		w := workers[i]
		for w.Stopped = healed.Load; !healed.Load(); time.Sleep(time.Duration(w.Rng.ExpFloat64() * gap)) {
			w.step()
		}
	})
}

// noteExpiries records each member that another lists as expired, once in a phase.
func (r *run) noteExpiries(ended func() bool) {
	var noted sync.Map
	members := r.c.Members()
	rig.Each(len(members), func(i int) {
		for ; !ended(); time.Sleep(rig.Round) {
			s := r.c.Status(members[i])
			if s == nil {
				continue
			}
			for _, name := range s.Expired {
				if _, again := noted.LoadOrStore(name, true); !again {
					r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: record.ListedAsExpired, Member: name})
				}
			}
		}
	})
}
