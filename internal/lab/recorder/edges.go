package recorder

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/fault"
	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

// drainEdges waits until every edge is linked and has emptied its outbox. The members already agree.
func (r *run) drainEdges(ph *fault.Phase) bool {
	for _, e := range r.c.Edges {
		if e.IsOrphan() {
			r.c.Stop(e)
			r.c.SetParents(e, r.c.Staying()[:2])
		}
		r.c.Start(e)
	}
	var waiting map[*rig.Member]*rig.Status
	unblocked := map[*rig.Member]bool{}
	drained := func() bool {
		waiting = map[*rig.Member]*rig.Status{}
		for _, e := range r.c.Edges {
			if s := r.c.Status(e); s == nil || !s.Edge.Linked || s.Edge.Comparing || s.Edge.Outbox > 0 {
				if waiting[e] = s; isInDoubt(s) && r.predatesGiveUp(e) {
					r.discardOutbox(ph, e)
				} else if isInDoubt(s) && !unblocked[e] && ph.MayLose.Load() {
					unblocked[e] = true
					r.unblock(e, s)
				}
			} else {
				r.c.NoteParent(e, s.Edge.Parent)
			}
		}
		return len(waiting) == 0
	}
	// The guide asks for an operator only once an edge's disk and a member's have both been lost.
	if !rig.Within(settleLimit, drained) && ph.EdgeDestroyed.Load() && (ph.Destroyed.Load() || ph.Operated.Load()) {
		for e, s := range waiting {
			r.unblock(e, s)
		}
		rig.Within(settleLimit, drained)
	}
	for e, s := range waiting {
		r.c.Problem("D64 D67", "", "outbox-stays", e, fmt.Sprintf("the edge had not emptied its outbox %v after the members agreed: %+v", settleLimit, s)+r.describe())
	}
	return len(waiting) == 0
}

func isInDoubt(s *rig.Status) bool {
	return s != nil && strings.Contains(fmt.Sprint(s.Edge.Waiting), "is in doubt")
}

// predatesGiveUp reports whether an edge has been restored, since the last survey, from a copy that is older than a give-up.
// The copy's writes may have been made and replaced since, so the runbook has the operator empty the edge, and not remake them.
func (r *run) predatesGiveUp(edge *rig.Member) bool {
	var copied, gaveUp int
	source := map[int]int{} // by copy, the oldest that it descends from with no survey between
	for _, e := range r.c.Record.Entries() {
		switch {
		case e.Kind == record.KindSurvey:
			copied = 0
		case e.Kind == record.KindGiveUp:
			gaveUp = e.ID
		case e.Kind == record.KindLife && e.Member == edge.Name:
			copied = source[e.From]
		case e.Kind == record.KindBackup && e.Member == edge.Name:
			source[e.ID] = cmp.Or(copied, e.ID)
		}
	}
	return copied != 0 && copied < gaveUp
}

// discardOutbox does what the guide says of writes in doubt that are not wanted. The edge first has 100 rounds to send all that it can.
func (r *run) discardOutbox(ph *fault.Phase, e *rig.Member) {
	time.Sleep(100 * rig.Round)
	s := r.c.Status(e)
	if !isInDoubt(s) {
		return
	}
	r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: "outbox discarded", Member: e.Name, Text: fmt.Sprintf("%+v", s)})
	r.c.Say("discard the outbox of %s: %+v", e.Name, s.Edge)
	r.faults.EmptyEdge(ph, e)
	r.c.Start(e)
}

// unblock does what the guide says of writes that wait for an operator. The judge excuses nothing for it.
func (r *run) unblock(e *rig.Member, s *rig.Status) {
	r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: "unblock", Member: e.Name, Text: fmt.Sprintf("%+v", s)})
	r.c.Say("unblock %s: %+v", e.Name, s)
	export := filepath.Join(r.c.Work, "outbox.jsonl")
	defer os.Remove(export)
	word := "--unblock"
	if isInDoubt(s) {
		word = "--remake"
	}
	rig.MustCommand(r.c.Binary, "edge", "outbox", "--dir", e.Dir(), "--export", export, word)
}

// scanEdge reads every record of an edge, once that has had time to match a member's pages.
func (r *run) scanEdge(cl *workload.Client, e *rig.Member, want []*record.Entry) (pages []*record.Entry) {
	held := record.SpellHeld(want, e.Prefixes)
	rig.Within(100*rig.Round, func() bool {
		pages, _ = r.scanAll(cl, e)
		return record.Differ(held, record.SpellHeld(pages, nil)) == ""
	})
	return pages
}
