package fault

import (
	"os"
	"path/filepath"
	"time"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

func join(h *hand, asked *rig.Member) {
	p := asked.Process.Load()
	if p == nil || asked.Leaving.Load() || len(h.c.Staying()) > h.c.Founders || !h.first("join") {
		return
	}
	m := h.c.NewMember(int(h.joins.Add(1)) + h.c.Founders)
	m.Joined = true
	defer h.note("join", m, "asked at "+asked.Name)()
	cl := h.scripted("joiner")
	w := cl.NewRequest()
	cl.AddEntry(w)
	cl.Write(asked, w)
	h.sleep(500, 500)
	h.c.CLI(p, "member", "add", m.Name, m.Address()) // if it fails, it is run again before the survey
	w.Copies = 2
	cl.Attempt(w) // the new member has no disk yet, and must not be counted
	if _, err := os.Stat(filepath.Join(h.c.Admin(), m.Name)); err != nil {
		return
	}
	m.Held.Store(true)
	defer m.Held.Store(false)
	h.c.Install(m, "join")
	h.sleep(0, 1000)
	h.comeBack(m)
}

func remove(h *hand, m *rig.Member) {
	if h.c.Uncallable > 0 && !m.Uncallable { // the others may have no link but through it
		return
	}
	if m.Leaving.Load() || m.Joined || len(h.c.Staying()) < max(4, h.c.Founders) || !h.first("remove") || !h.mayDestroy(m) {
		return
	}
	m.Leaving.Store(true)
	asked := h.other(m)
	defer h.note("remove", m, "asked at "+asked.Name)()
	h.c.Call(asked.Process.Load(), "DELETE", "/v1/members/"+m.Name, nil, nil)
	h.later.Add(1)
	go func() { // other faults may strike it meanwhile
		defer h.later.Done()
		rig.Within(3*time.Second, func() bool {
			return h.c.CallWithin(time.Second, asked.Process.Load(), "DELETE", "/v1/members/"+m.Name, nil, nil).Status == 200
		})
	}()
}
