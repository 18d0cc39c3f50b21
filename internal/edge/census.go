package edge

import (
	"time"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
)

// censusRest is how many times as long a census rests as it works, which keeps it to 2% of a core.
const censusRest = 50

// A census is a count of the records that have a conflict. An edge is small enough to need no index of them.
type census struct {
	conflicts int64
	began     time.Time
	position  uint64 // it is exact if no key has changed after this
}

// takeCensuses counts again whenever keys have changed.
func (e *Edge) takeCensuses() {
	for signal.Sleep(e.ctx, maintainEvery) {
		st := e.state.Load()
		if last := e.census.Load(); st.Parent == 0 || last.position > 0 && st.changedAt <= last.position {
			continue
		}
		next := &census{began: time.Now(), position: st.position}
		if e.countConflicts(next, "") && e.countConflicts(next, document.Prefix) {
			e.census.Store(next)
		}
	}
}

// countConflicts adds those of the values or of the documents, and reports whether it got through them.
func (e *Edge) countConflicts(c *census, space string) bool {
	for q := (kv.Query{Prefix: space, Limit: pageRecordsMax, ConflictsOnly: true, KeysOnly: true}); ; {
		began := time.Now()
		page, _, err := e.Scan(e.ctx, engine.Session{}, q)
		if c.conflicts, q.After = c.conflicts+int64(len(page.Items)), page.Next; page.Next == "" {
			return err == nil
		} else if !signal.Sleep(e.ctx, censusRest*time.Since(began)) {
			return false
		}
	}
}
