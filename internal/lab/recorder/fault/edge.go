package fault

import (
	"time"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

func interruptEdge(h *hand, e *rig.Member) {
	[]func(*hand, *rig.Member){kill, kill, restart, pause}[h.rng.IntN(4)](h, e)
}

// cutEdge cuts an edge's links. At times it first holds the answers, so that the cut loses those of pushes that were made.
func cutEdge(h *hand, e *rig.Member) {
	if h.oneIn(2) {
		defer h.isolate(e)()
		h.sleep(200, 3000)
		return
	}
	var uplinks []string
	for _, m := range h.c.Members() {
		uplinks = append(uplinks, rig.Uplink(e, m.Name))
	}
	defer h.note("lost answers", e, "")()
	defer h.c.Net.Mute(uplinks...)()
	h.sleep(200, 1500)
	defer h.c.Net.Cut(false, e.Name)()
	h.sleep(50, 300)
}

// moveLimit is more than the ten seconds for which an edge bears with a parent that has failed.
const moveLimit = 14 * time.Second

func moveEdge(h *hand, e *rig.Member) {
	if before := h.c.Status(e); before != nil && h.oneIn(6) {
		defer h.note("failover", e, "from "+before.Edge.Parent)()
		defer h.c.Net.Cut(false, rig.Uplink(e, before.Edge.Parent))()
		rig.Within(moveLimit, func() bool {
			s := h.c.Status(e)
			return s != nil && s.Edge.Parent != before.Edge.Parent
		})
		return
	}
	parents := h.c.Staying()
	h.rng.Shuffle(len(parents), func(i, j int) { parents[i], parents[j] = parents[j], parents[i] })
	defer h.note("move", e, "to "+parents[0].Name+" or "+parents[1].Name)()
	defer h.killAlone(e)()
	h.c.SetParents(e, parents[:2])
	h.c.Start(e)
}

func wipeEdge(h *hand, e *rig.Member) {
	defer h.note("wipe", e, "")()
	h.EdgeDestroyed.Store(true)
	h.empty(e)
	h.c.NewLife(e, "wipe", 0)
	h.comeBack(e)
}
