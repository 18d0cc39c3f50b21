package fault

import (
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

func narrowRole(h *hand, m *rig.Member) {
	if role := h.load.Policies.NextRole(); role != nil {
		defer h.note("role", m, "")()
		h.narrow(m, role)
	}
}

// declareSchema covers some of the busiest documents, which sites that have not heard go on editing.
func declareSchema(h *hand, m *rig.Member) {
	prefix := []string{"c/000", "c/001", "c/002", "d/000", "d/001", "d/002"}[h.rng.IntN(6)]
	defer h.note("schema", m, prefix)()
	h.narrow(m, h.load.Policies.NextSchema(prefix))
}

// narrow changes a policy at one member, and most often also on the other side of a cut, so that the two changes are concurrent.
func (h *hand) narrow(m *rig.Member, p *workload.Policy) {
	if !h.oneIn(3) {
		defer h.isolate(m)()
		withheld := []string{"right", "both"}
		if h.oneIn(4) {
			withheld = workload.Permissions
		}
		h.load.Policies.Narrow(h.other(m), p, withheld...)
		h.sleep(0, 500)
	}
	h.load.Policies.Narrow(m, p, "left", "both")
	if h.oneIn(4) {
		kill(h, m)
	}
	h.sleep(0, 1500)
}
