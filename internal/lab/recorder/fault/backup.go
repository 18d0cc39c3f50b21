package fault

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// A backup is a file or folder that a disk can be rebuilt from.
type backup struct {
	entry, phase int
	kind, path   string
	of           *rig.Member
	stranded     bool
}

// mayDestroy keeps at least one disk through each phase, and those of members that are leaving.
func (h *hand) mayDestroy(m *rig.Member) bool {
	if m.IsEdge() {
		h.EdgeDestroyed.Store(true)
		return true
	}
	if m.Leaving.Load() || h.Spare.Add(-1) < 0 {
		return false
	}
	h.Destroyed.Store(true)
	return true
}

func (in *Injector) empty(m *rig.Member) {
	in.c.Kill(m)
	rig.Must(os.RemoveAll(m.Data()))
	rig.Must(os.RemoveAll(filepath.Join(m.Dir(), "archive")))
}

func wipe(h *hand, m *rig.Member) {
	if !h.mayDestroy(m) {
		return
	}
	defer h.note("wipe", m, "")()
	if h.oneIn(3) { // as the runbook replaces a disk
		m.Idle.Store(true)
		defer m.Idle.Store(false)
		rig.Within(2*time.Second, func() bool {
			e := &record.Entry{Kind: record.KindSent, Member: m.Name, Life: int(m.Life.Load()), Start: h.c.Record.Now()}
			if s := h.c.Status(m); s == nil || s.Unsent > 0 || s.State != "ready" {
				return false
			}
			return h.c.Record.Add(e) > 0
		})
	}
	h.empty(m)
	h.c.NewLife(m, "wipe", 0)
	h.sleep(0, 500)
	h.comeBack(m)
}

// keep saves a copy of a member's disk, made by a function, among the latest few.
func (h *hand) keep(m *rig.Member, kind string, stranded bool, save func(path string) error) {
	b := &backup{kind: kind, of: m, phase: h.Number, stranded: stranded}
	e := &record.Entry{Kind: record.KindBackup, What: kind, Member: m.Name, Life: int(m.Life.Load()), Start: h.c.Record.Now()}
	b.path = filepath.Join(h.c.Work, fmt.Sprintf("%s-%s-%d", kind, m.Name, e.Start))
	if save(b.path) != nil {
		return
	}
	b.entry = h.c.Record.Add(e)
	h.c.Say("%s of %s is #%d", kind, m.Name, b.entry)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.backups = append(h.backups, b)
}

func (h *hand) backUp(m *rig.Member, stranded bool) {
	if p := m.Process.Load(); p != nil {
		h.keep(m, "restore", stranded, func(path string) error {
			_, err := h.c.CLI(p, "backup", path)
			return err
		})
	}
}

func (h *hand) pick(fits func(*backup) bool) *backup {
	h.mu.Lock()
	defer h.mu.Unlock()
	found := slices.DeleteFunc(slices.Clone(h.backups), func(b *backup) bool { return !fits(b) })
	if len(found) == 0 {
		return nil
	}
	return found[h.rng.IntN(len(found))]
}

func restore(h *hand, m *rig.Member) {
	b := h.pick(func(b *backup) bool { return b.kind == "restore" })
	if b == nil || h.oneIn(2) {
		h.backUp(m, false)
		return
	}
	h.restoreAt(m, b)
}

func (h *hand) restoreAt(m *rig.Member, b *backup) bool {
	if !h.mayDestroy(m) {
		return false
	}
	defer h.note("restore", m, fmt.Sprintf("from #%d", b.entry))()
	h.empty(m)
	if _, err := rig.Command(h.c.Binary, "restore", b.path, "--dir", m.Dir()); err != nil {
		h.c.Problem("D34", "", "restore-failed", m, err.Error(), b.entry)
		h.empty(m)
		h.c.NewLife(m, "wipe", 0)
	} else {
		h.c.NewLife(m, "restore", b.entry)
	}
	h.comeBack(m)
	return true
}

func strand(h *hand, m *rig.Member) {
	if b := h.pick(func(b *backup) bool { return b.stranded && b.phase < h.Number }); b != nil {
		if h.restoreAt(m, b) {
			h.mu.Lock()
			b.stranded = false
			h.mu.Unlock()
		}
		return
	}
	if !h.first("strand") || !h.mayDestroy(m) {
		return
	}
	defer h.note("strand", m, "")()
	heal := h.isolate(m)
	h.sleep(500, 1500)
	h.backUp(m, true)
	h.empty(m)
	heal()
	h.c.NewLife(m, "wipe", 0)
	h.c.Start(m)
}

func minority(h *hand, m *rig.Member) {
	if !h.mayDestroy(m) {
		return
	}
	defer h.note("minority", m, "")()
	holder := h.other(m)
	heal := h.isolate(m, holder)
	h.sleep(500, 1500)
	h.empty(m)
	defer h.isolate(holder)()
	heal()
	h.c.NewLife(m, "wipe", 0)
	h.c.Start(m)
	h.sleep(3000, 4000)
}

func copyBack(h *hand, m *rig.Member) {
	b := h.pick(func(b *backup) bool { return b.kind == "copy" && b.of == m })
	if b == nil || h.oneIn(3) || !h.mayDestroy(m) {
		defer h.note("kill", m, "to copy its folder")()
		h.c.Kill(m)
		h.keep(m, "copy", false, func(path string) error { _, err := rig.Command("cp", "-a", m.Data(), path); return err })
		h.c.Start(m)
		return
	}
	defer h.note("copy", m, fmt.Sprintf("from #%d", b.entry))()
	h.empty(m)
	rig.MustCommand("cp", "-a", b.path, m.Data())
	rig.MustCommand("sync", "-f", m.Mount)
	h.c.NewLife(m, "copy", b.entry)
	h.comeBack(m)
}

func rollback(h *hand, m *rig.Member) {
	b := h.pick(func(b *backup) bool { return b.kind == "rollback" && b.of == m })
	image := m.Mount + ".img"
	if b == nil || !h.mayDestroy(m) {
		if b == nil {
			defer h.note("kill", m, "to copy its disk")()
			h.c.Kill(m)
			rig.Unmount(m.Mount)
			h.keep(m, "rollback", false, func(path string) error { _, err := rig.Command("cp", "--sparse=always", image, path); return err })
			rig.MountExt4(m.Mount)
			h.c.Start(m)
		}
		return
	}
	defer h.note("rollback", m, fmt.Sprintf("from #%d", b.entry))()
	h.c.Kill(m)
	rig.Unmount(m.Mount)
	rig.Must(os.Remove(image))
	rig.MustCommand("cp", "--sparse=always", b.path, image)
	rig.MountExt4(m.Mount)
	h.c.NewLife(m, "rollback", b.entry)
	if !h.oneIn(3) {
		defer h.isolate(m)()
	}
	h.c.Start(m)
	h.sleep(0, 3000)
}
