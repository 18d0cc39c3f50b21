package fault

import (
	"os"
	"path/filepath"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

// spoilIndex harms nothing but a member's indexes, so it excuses no wrong answer and no loss.
func spoilIndex(h *hand, m *rig.Member) {
	dir := filepath.Join(m.Data(), "indexes")
	older := filepath.Join(h.c.Work, "indexes-"+m.Name)
	flip := func() string { return h.flipAny(filepath.Join(dir, "*", "*")) }
	n := h.rng.IntN(5)
	if n == 0 {
		h.note("index", m, "flipped while running: "+flip())()
		return
	}
	defer h.note("kill", m, "to spoil its indexes")()
	h.c.Kill(m)
	defer h.comeBack(m)
	switch _, err := os.Stat(older); {
	case n == 1:
		h.note("index", m, "flipped: "+flip())()
	case n == 2:
		rig.Must(os.RemoveAll(dir))
		h.note("index", m, "deleted")()
	case err != nil:
		rig.Command("cp", "-a", dir, older) // a member that is syncing may have none
	default:
		rig.Must(os.RemoveAll(dir))
		rig.Command("mv", older, dir)
		h.note("index", m, "replaced by an older copy")()
	}
}
