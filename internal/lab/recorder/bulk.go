package recorder

import (
	"fmt"
	"maps"
	"slices"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// runBulk makes a phase's bulk edits, and records each thousand that were answered.
func (r *run) runBulk(stopped func() bool) {
	for range r.bulk.Run(r.opt.Bulk, stopped) / 1000 {
		r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: "(thousands of bulk edits)"})
	}
}

// checkBulk demands that settled members show the same bulk records. Until a disk has been replaced or damaged, it also judges those.
// It returns the keys that have siblings, in order.
func (r *run) checkBulk() (conflicts []string) {
	members := r.c.Staying()
	shown := make([]map[string][]string, len(members))
	rig.Each(len(members), func(i int) {
		var refused *record.Entry
		if !rig.Within(100*rig.Round, func() bool {
			if shown[i], refused = r.bulk.Scan(members[i]); refused != nil {
				r.c.Record.Add(refused)
			}
			return refused == nil
		}) {
			r.c.Problem("B3", "", "bulk-unread", members[i], "a scan of the bulk was refused for 100 rounds", refused.ID)
		}
	})
	for i, m := range members {
		if !maps.EqualFunc(shown[0], shown[i], slices.Equal) {
			r.c.Problem("B8", "", "bulk-differs", m, fmt.Sprintf("its %d bulk records differ from the %d of %s", len(shown[i]), len(shown[0]), members[0].Name))
		}
	}
	what := "(bulk compared)"
	if !r.everDestroyed && !r.faults.EverDamaged.Load() {
		what = "(bulk judged)"
		if promises, how := r.bulk.Judge(shown[0]); promises != "" {
			r.c.Problem(promises, "", "bulk-wrong", members[0], how)
		}
	}
	r.c.Record.Add(&record.Entry{Kind: record.KindFault, What: what})
	for key, values := range shown[0] {
		if len(values) > 1 {
			conflicts = append(conflicts, key)
		}
	}
	slices.Sort(conflicts)
	return conflicts
}
