package fault

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

// fill takes all the room on a member's disk but some bytes.
func (h *hand) fill(m *rig.Member, leave int64) (free func()) {
	h.Filled.Store(true)
	var fs syscall.Statfs_t
	rig.Must(syscall.Statfs(m.Mount, &fs))
	path := filepath.Join(m.Mount, "filler")
	f, err := os.Create(path)
	if err != nil {
		return func() {}
	}
	defer f.Close()
	for size := int64(fs.Bavail)*fs.Bsize - leave; size > 0 && syscall.Fallocate(int(f.Fd()), 0, 0, size) != nil; {
		size -= 64 << 10
	}
	return func() {
		os.Remove(path)
		rig.MustCommand("sync", "-f", m.Mount) // or a power cut would bring it back
	}
}

// awaitStart comes before a disk is filled, since an empty folder needs room for its first start.
func (h *hand) awaitStart(m *rig.Member) {
	rig.Within(2*time.Second, func() bool { return h.c.Status(m) != nil })
}

func full(h *hand, m *rig.Member) {
	h.awaitStart(m)
	defer h.note("full", m, "")()
	defer h.fill(m, []int64{0, 0, 40 << 10, 1 << 20, 17 << 20}[h.rng.IntN(5)])()
	h.sleep(500, 2500)
	if h.oneIn(3) {
		defer h.note("kill", m, "on a full disk")()
		h.c.Kill(m)
		h.c.Start(m)
		h.sleep(300, 1500)
	}
}

func shortDisk(h *hand, m *rig.Member) {
	if m.Leaving.Load() || !h.first("loss") {
		return
	}
	h.awaitStart(m)
	h.MayLose.Store(true)
	defer h.note("shortdisk", m, "")()
	defer h.isolate(m)()
	var sizes struct {
		Store int64 `json:"store_bytes"`
	}
	json.Unmarshal(h.c.Call(m.Process.Load(), "GET", "/v1/status", nil, nil).Body, &sizes)
	defer h.fill(m, sizes.Store*9/10)()
	cl := h.load.NewClient("bulk", h.rng.Uint64(), nil)
	tag := fmt.Sprintf("=short%d=", h.Number)
	for i := range 40 {
		r := cl.NewRequest()
		for j := range 20 {
			key := fmt.Sprintf("l/short/%d/%02d/%02d", h.Number, i, j)
			if i == 0 && j == 10 {
				key += tag
			}
			r.Put(key)
		}
		cl.Write(m, r)
		h.sleep(30, 50)
	}
	h.sleep(500, 500)
	h.damaged("shortdisk", m, h.c.Record.Now(), fmt.Sprint("in tables: ", flipTag(m, tag)))
	h.c.Call(m.Process.Load(), "POST", "/v1/scrub", nil, nil)
	h.sleep(500, 500)
}

// cutPower freezes the processes first, so that none answers after its disk has gone.
func (h *hand) cutPower(members ...*rig.Member) {
	for _, m := range members {
		h.c.Freeze(m)
	}
	for _, m := range members {
		rig.Unplug(m.Mount)
	}
	for _, m := range members {
		h.c.Kill(m)
		rig.Unmount(m.Mount)
		rig.MountExt4(m.Mount)
	}
}

func power(h *hand, m *rig.Member) {
	defer h.note("power", m, "")()
	if h.oneIn(2) { // so that no peer can make up for what the disk dropped
		defer h.isolate(m)()
		h.sleep(100, 800)
	}
	h.cutPower(m)
	h.sleep(0, 500)
	h.c.Start(m)
	if h.oneIn(3) {
		h.sleep(5, 400)
		h.cutPower(m)
		h.c.Start(m)
	}
	h.sleep(0, 2500)
}

func powerAll(h *hand, _ *rig.Member) {
	for _, m := range h.c.Members() {
		defer h.note("powerall", m, "")()
	}
	h.cutPower(h.c.Members()...)
	for _, m := range h.c.Members() {
		h.sleep(0, 300)
		h.c.Start(m)
	}
}

func eio(h *hand, m *rig.Member) {
	p := m.Process.Load()
	if p == nil {
		return
	}
	defer h.note("eio", m, "")()
	p.Meant.Store(true) // it may give up
	// Frozen meanwhile, since ext4 may report success for a sync that its shutdown overtakes.
	h.c.Freeze(m)
	rig.Unplug(m.Mount)
	h.c.Signal(m, syscall.SIGCONT)
	h.sleep(200, 1500)
	h.c.Kill(m)
	rig.Unmount(m.Mount)
	rig.MountExt4(m.Mount)
	h.c.Start(m)
}

// readOnly stops the disk of a member that has unsent edits, as ext4 does after an error. Reads go on.
func readOnly(h *hand, m *rig.Member) {
	if m.Leaving.Load() {
		return
	}
	heal := h.isolate(m)
	h.sleep(300, 1000)
	cl := h.scripted("probe")
	w := cl.NewRequest()
	key := fmt.Sprintf("z/probe/%d", w.Number)
	w.Put(key)
	saved, _ := cl.Write(m, w)
	defer h.note("readonly", m, "")()
	h.c.Freeze(m) // as for eio
	rig.MustCommand("mount", "-o", "remount,abort", m.Mount)
	h.c.Signal(m, syscall.SIGCONT)
	h.sleep(200, 600)
	heal()
	if saved != nil && saved.Code == "" {
		h.demandSent(cl, m, key, saved)
	}
	h.c.Kill(m)
	rig.Unmount(m.Mount)
	rig.MountExt4(m.Mount)
	h.c.Start(m)
}

// demandSent gives a write 100 rounds to reach another member. Members that give errors prove nothing.
func (h *hand) demandSent(cl *workload.Client, m *rig.Member, key string, saved *record.Entry) {
	var lacking []int
	arrived := rig.Within(100*rig.Round, func() bool {
		lacking = nil
		for _, o := range h.c.Staying() {
			if o == m {
				continue
			} else if read := cl.Get(o, false, key); len(read.Item.Fields) > 0 {
				return true
			} else if read.Entry != 0 {
				lacking = append(lacking, read.Entry)
			}
		}
		return false
	})
	if !arrived && len(lacking) == len(h.c.Staying())-1 {
		h.c.Problem("B2 B9", "", "stranded", m, "a write from before its disk turned read-only had reached nobody after 100 rounds with every link up", saved.ID, lacking[0])
	}
}
