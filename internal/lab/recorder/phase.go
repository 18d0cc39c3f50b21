package recorder

import (
	"fmt"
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

// phase runs the clients and the hands. Each member has three pinned clients, and there are two roaming ones for each.
// One more for each member makes conditional writes, on top of the run's rate.
func (r *run) phase(ph *fault.Phase) {
	var active []*workload.Client
	for _, m := range r.c.Members() {
		for i := range 5 {
			name, home := fmt.Sprintf("pinned-%s-%d", m.Name, i), m
			if i >= 3 {
				name, home = fmt.Sprintf("roaming-%s-%d", m.Name[1:], i), nil
			}
			if r.clients[name] == nil {
				r.clients[name] = r.load.NewClient(name, r.opt.Seed, home)
			}
			active = append(active, r.clients[name])
		}
	}
	var healed atomic.Bool
	go func() {
		defer healed.Store(true)
		r.faults.Inflict(ph, r.opt.Seed, r.opt.Hands, time.Now().Add(r.opt.Phase))
	}()
	if r.opt.expires() {
		go r.noteExpiries(healed.Load)
	}
	gap := float64(time.Second) * float64(len(active)) / float64(r.opt.Rate)
	plain := len(active)
	for _, m := range r.c.Members() {
		name := "guarded-" + m.Name
		if r.clients[name] == nil {
			r.clients[name] = r.load.NewClient(name, r.opt.Seed, nil)
		}
		active = append(active, r.clients[name])
	}
	rig.Each(len(active), func(i int) {
		cl, step := active[i], active[i].Step
		if i >= plain {
			step = cl.GuardedStep
		}
		for cl.Stopped = healed.Load; !healed.Load(); time.Sleep(time.Duration(cl.Rng.ExpFloat64() * gap)) {
			step()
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
