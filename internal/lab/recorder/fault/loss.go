package fault

import (
	"encoding/json"
	"fmt"
	"slices"
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

func loss(h *hand, m *rig.Member) { h.lose(m, 1+h.rng.IntN(2), false) }

func lossKill(h *hand, m *rig.Member) { h.lose(m, 4, true) }

func (h *hand) lose(m *rig.Member, places int, kill bool) {
	if h.Number%3 == 0 || !h.first("loss") { // in some phases the other faults meet an old loss alone
		return
	}
	h.MayLose.Store(true)
	var tags []string
	for _, i := range h.rng.Perm(4)[:places] {
		key := []string{workload.KeyOf("c", h.rng.IntN(workload.CounterDocs)), workload.KeyOf("v", h.skewed(workload.HotValues)), workload.KeyOf("d", h.skewed(workload.HotDocs)), workload.KeyOf("c", h.rng.IntN(8))}[i]
		tags = append(tags, key[5:])
	}
	if h.oneIn(2) {
		tags = append(tags, fmt.Sprintf("rl/%02d/", h.rng.IntN(100))) // keys that nothing overwrites
	}
	start, stopped := h.c.Record.Now(), h.oneIn(2)
	for _, o := range h.c.Members() {
		if stopped {
			defer h.note("restart", o, "to damage it")()
			h.c.Stop(o)
		}
		h.c.Signal(o, syscall.SIGSTOP) // so that none is repaired from a disk whose turn is still to come
	}
	var flips []int
	for _, o := range h.c.Members() {
		n := 0
		for _, tag := range tags {
			n += flipTag(o, tag)
		}
		flips = append(flips, n)
	}
	h.damaged("loss", nil, start, fmt.Sprint(tags, " in tables: ", flips))
	for _, o := range h.c.Members() {
		h.c.Signal(o, syscall.SIGCONT)
		h.c.Start(o)
	}
	if slices.Max(flips) == 0 { // those keys were in no table yet
		h.once.Delete("loss")
		return
	}
	h.acceptSoon(m, kill)
}

func (h *hand) skewed(n int) int { return min(h.rng.IntN(n), h.rng.IntN(n)) }

// acceptSoon is the operator, who accepts the loss while the load and the other faults go on.
func (h *hand) acceptSoon(m *rig.Member, kill bool) {
	delay, slow := time.Duration(h.rng.IntN(1000))*time.Millisecond, h.other(m)
	h.later.Add(1)
	go func() {
		defer h.later.Done()
		h.exclusive.RLock()
		defer h.exclusive.RUnlock()
		for _, o := range h.c.Members() {
			rig.Within(time.Second, func() bool { return h.c.Call(o.Process.Load(), "POST", "/v1/scrub", nil, nil).Status == 202 })
		}
		if m.Leaving.Load() || !rig.Within(4*time.Second, func() bool { return h.c.Status(m).Says("no_good_copy") }) || !m.Held.CompareAndSwap(false, true) {
			return
		}
		defer m.Held.Store(false)
		done := make(chan bool)
		before := len(h.damageList(m))
		go func() { h.Accept(m); close(done) }()
		if kill {
			for end := time.Now().Add(2 * time.Second); time.Now().Before(end) && len(h.damageList(m)) >= before; {
				time.Sleep(time.Millisecond)
			}
			if slow.Held.CompareAndSwap(false, true) { // the acceptance waits for it, part way through
				h.c.Signal(slow, syscall.SIGSTOP)
				defer slow.Held.Store(false)
				time.Sleep(delay)
			}
			defer h.note("kill", m, "while it accepts a loss")()
			h.c.Kill(m)
			<-done
			h.c.Signal(slow, syscall.SIGCONT)
			h.c.Start(m)
			rig.Within(10*time.Second, func() bool { return h.c.Status(m) != nil && h.Accept(m) }) // as the runbook says
		}
		<-done
	}()
}

func (in *Injector) damageList(m *rig.Member) []record.Range {
	var list struct{ Ranges []record.Range }
	json.Unmarshal(in.c.CallWithin(2*time.Second, m.Process.Load(), "GET", "/v1/damage", nil, nil).Body, &list)
	return list.Ranges
}

// Accept records the ranges that the answer lists or, if it fails, those that were damaged before.
func (in *Injector) Accept(m *rig.Member) bool {
	e := &record.Entry{Kind: record.KindAccept, Member: m.Name, Life: int(m.Life.Load()), Start: in.c.Record.Now(), Ranges: in.damageList(m)}
	a := in.c.CallWithin(time.Minute, m.Process.Load(), "POST", "/v1/damage/accept", nil, nil)
	e.Status, e.Code, e.Text = a.Status, a.Problem.Code, a.Problem.Detail
	if a.Status == 200 {
		var list struct{ Ranges []record.Range }
		rig.Must(json.Unmarshal(a.Body, &list))
		e.Ranges = list.Ranges
	}
	in.c.Record.Add(e)
	in.c.Say("accept at %s: %d %s %q", m.Name, a.Status, e.Text, e.Ranges)
	return a.Status == 200
}

func dictionary(h *hand, m *rig.Member) {
	if !h.first("loss") || h.dictionaryLost.Swap(true) {
		return
	}
	h.MayLose.Store(true)
	start := h.c.Record.Now()
	for _, o := range h.c.Members() {
		defer h.note("restart", o, "to damage it")()
		h.c.Stop(o)
	}
	var flips []int
	for _, o := range h.c.Members() {
		flips = append(flips, loseDictionary(o))
	}
	h.damaged("dictionary", nil, start, fmt.Sprint("in tables: ", flips))
	for _, o := range h.c.Members() {
		h.c.Start(o)
	}
	h.acceptSoon(m, false)
}
