package fault

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

func kill(h *hand, m *rig.Member) {
	defer h.note("kill", m, "")()
	h.c.Kill(m)
	h.sleep(0, 2000)
	h.comeBack(m)
}

// comeBack starts a member, and at times kills it again while it catches up.
func (h *hand) comeBack(m *rig.Member) {
	h.c.Start(m)
	if h.oneIn(4) {
		h.sleep(10, 500)
		defer h.note("kill", m, "while it catches up")()
		h.c.Kill(m)
		h.c.Start(m)
	}
}

func restart(h *hand, m *rig.Member) {
	defer h.note("restart", m, "")()
	h.c.Stop(m)
	h.sleep(0, 1000)
	h.c.Start(m)
}

func pause(h *hand, m *rig.Member) {
	defer h.note("pause", m, "")()
	h.c.Signal(m, syscall.SIGSTOP)
	h.sleep(100, 3000)
	h.c.Signal(m, syscall.SIGCONT)
}

func gap(h *hand, m *rig.Member) {
	defer h.note("pause", m, "to end its origin")()
	h.c.Signal(m, syscall.SIGSTOP)
	h.sleep(2100, 3000)
	h.c.Signal(m, syscall.SIGCONT)
}

func (h *hand) isolate(members ...*rig.Member) (heal func()) {
	var names []string
	for _, m := range members {
		names = append(names, m.Name)
	}
	silent := h.oneIn(2)
	end := h.note("cut", members[0], fmt.Sprintf("%v silent=%v", names, silent))
	mend := h.c.Net.Cut(silent, names...)
	return sync.OnceFunc(func() { mend(); end() })
}

func cut(h *hand, m *rig.Member) {
	side := []*rig.Member{m}
	if h.oneIn(3) {
		side = append(side, h.other(m))
	}
	defer h.isolate(side...)()
	h.sleep(200, 3000)
}

// oneWay holds what one member sends, or what all the others send to it.
func oneWay(h *hand, m *rig.Member) {
	var muted []string
	deaf := h.oneIn(2)
	for _, o := range h.c.Members() {
		if (o != m) == deaf {
			muted = append(muted, o.Name)
		}
	}
	defer h.note("oneway", m, fmt.Sprint(muted, " are not heard"))()
	defer h.c.Net.Mute(muted...)()
	h.sleep(200, 3000)
}

func slowLine(h *hand, m *rig.Member) {
	rate := 2 << 10 << h.rng.IntN(6)
	defer h.note("slowline", m, fmt.Sprint(rate, " bytes a second"))()
	defer h.c.Net.Slow(m.Name, rate)()
	h.sleep(1000, 5000)
}

func killAll(h *hand, _ *rig.Member) {
	for _, m := range h.c.Members() {
		defer h.note("killall", m, "")()
		h.c.Signal(m, syscall.SIGSTOP)
	}
	for _, m := range h.c.Members() {
		h.c.Kill(m)
	}
	for _, m := range h.c.Members() {
		h.sleep(0, 200)
		h.c.Start(m)
	}
}

func expire(h *hand, m *rig.Member) {
	defer h.note("expire", m, "")()
	defer h.isolate(m)()
	h.sleep(1000, 3000)
	if h.oneIn(3) {
		h.c.Kill(m)
	}
	h.sleep(3500, 4000)
	h.c.Start(m)
	var before *rig.Status
	rig.Within(3*time.Second, func() bool { before = h.c.Status(m); return before != nil })
	p, votes := m.Process.Load(), 0
	for _, o := range h.c.Members() {
		if s := h.c.Status(o); s != nil && o != m && slices.Contains(s.Expired, m.Name) {
			votes++
		}
	}
	if before == nil || 2*votes <= len(h.c.Members()) {
		return
	}
	h.note("expired", m, "")()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Checks = append(h.Checks, func() {
		if s := h.c.Status(m); s != nil && m.Process.Load() == p && s.FullResyncs == before.FullResyncs {
			h.c.Problem("B12", "", "no-resync", m, "most members listed it as expired, and it is back with no full resync")
		}
	})
}
