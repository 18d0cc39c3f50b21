package recorder

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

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
	setAsideAt := map[*rig.Member]int64{}
	drained := func() bool {
		waiting = map[*rig.Member]*rig.Status{}
		for _, e := range r.c.Edges {
			if s := r.c.Status(e); s == nil || !s.Edge.Linked || s.Edge.Comparing || s.Edge.Outbox > 0 {
				if waiting[e] = s; isInDoubt(s) && setAsideAt[e] == 0 && (ph.MayLose.Load() || r.predatesGiveUp(e)) {
					setAsideAt[e] = r.setAside(e, s)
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
	for e, began := range setAsideAt {
		r.noteAside(e, began)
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

// setAside does what the guide says of writes in doubt, and returns when it began.
func (r *run) setAside(e *rig.Member, s *rig.Status) int64 {
	began := r.c.Record.Now()
	r.c.Say("set aside the writes in doubt at %s: %+v", e.Name, s.Edge)
	rig.MustCommand(r.c.Binary, "edge", "outbox", "--dir", e.Dir(), "--set-aside")
	return began
}

// noteAside records the writes that an edge's export lists as set aside. The judge excuses no others.
func (r *run) noteAside(e *rig.Member, began int64) {
	export := filepath.Join(r.c.Work, "outbox.jsonl")
	defer os.Remove(export)
	rig.MustCommand(r.c.Binary, "edge", "outbox", "--dir", e.Dir(), "--export", export)
	text, err := os.ReadFile(export)
	rig.Must(err)
	entry := &record.Entry{Kind: record.KindFault, What: record.SetAside, Member: e.Name, Life: int(e.Life.Load()), Start: began}
	for line := range bytes.Lines(text) {
		var w struct{ Label, State, Op, Key string }
		if rig.Must(json.Unmarshal(line, &w)); w.State == "set_aside" {
			listed := record.Line{Note: w.Label}
			listed.Key, listed.Docs = w.Key, w.Op == "patch" || w.Op == "delete_doc"
			entry.Listed = append(entry.Listed, listed)
		}
	}
	r.c.Record.Add(entry)
}

// unblock does what the guide says of writes that wait for an operator. The judge excuses nothing for it.
func (r *run) unblock(e *rig.Member, s *rig.Status) {
	r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: "unblock", Member: e.Name, Text: fmt.Sprintf("%+v", s)})
	r.c.Say("unblock %s: %+v", e.Name, s)
	export := filepath.Join(r.c.Work, "outbox.jsonl")
	defer os.Remove(export)
	rig.MustCommand(r.c.Binary, "edge", "outbox", "--dir", e.Dir(), "--export", export, "--unblock")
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
