package fault

import (
	"fmt"
	"slices"
	"syscall"
	"time"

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
	h.salvageSoon(m, kill)
}

func (h *hand) skewed(n int) int { return min(h.rng.IntN(n), h.rng.IntN(n)) }

// salvageSoon is the operator, who follows the runbook while the load goes on. Other faults wait until the members are
// refilled, and go on during the salvage.
func (h *hand) salvageSoon(m *rig.Member, kill bool) {
	delay := time.Duration(h.rng.IntN(600)) * time.Millisecond
	h.later.Go(func() {
		if !h.setAsideSoon(m) {
			return
		}
		h.exclusive.RLock()
		defer h.exclusive.RUnlock()
		if m.Leaving.Load() || !m.Held.CompareAndSwap(false, true) {
			return
		}
		defer m.Held.Store(false)
		done := make(chan bool, 1)
		go func() { done <- h.Salvage(m) }()
		if kill {
			time.Sleep(delay)
			end := h.note("kill", m, "while it salvages")
			h.c.Kill(m)
			h.c.Start(m)
			end()
		}
		<-done // one that has failed is run again before the survey
	})
}

func (h *hand) setAsideSoon(m *rig.Member) bool {
	h.exclusive.Lock()
	defer h.exclusive.Unlock()
	h.scrubAll(h.c.Members())
	if !rig.Within(4*time.Second, func() bool { return h.c.Status(m).Says("no_good_copy") }) {
		return false
	}
	time.Sleep(10 * rig.Round) // what can be repaired is
	return h.SetAside(h.Phase) && rig.Within(10*time.Second, func() bool {
		return !slices.ContainsFunc(h.c.Members(), func(o *rig.Member) bool { s := h.c.Status(o); return s == nil || s.State != "ready" })
	})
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
	h.salvageSoon(m, false)
}
