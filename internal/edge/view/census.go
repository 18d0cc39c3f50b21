package view

import (
	"time"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/local"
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

// TakeCensuses counts again whenever keys have changed, until the edge closes.
func (v *Reader) TakeCensuses() {
	for signal.Sleep(v.ctx, local.MaintainEvery) {
		st := v.store.State()
		if last := v.census.Load(); st.Parent == 0 || last.position > 0 && st.ChangedAt <= last.position {
			continue
		}
		next := &census{began: time.Now(), position: st.Position}
		if v.countConflicts(next, "") && v.countConflicts(next, document.Prefix) {
			v.census.Store(next)
		}
	}
}

// countConflicts adds those of the values or of the documents, and reports whether it got through them.
func (v *Reader) countConflicts(c *census, space string) bool {
	for q := (kv.Query{Prefix: space, Limit: pageRecordsMax, ConflictsOnly: true, KeysOnly: true}); ; {
		began := time.Now()
		page, _, err := v.Scan(v.ctx, engine.Session{}, q)
		if c.conflicts, q.After = c.conflicts+int64(len(page.Items)), page.Next; page.Next == "" {
			return err == nil
		} else if !signal.Sleep(v.ctx, censusRest*time.Since(began)) {
			return false
		}
	}
}

// Conflicts returns how many records had one at the last census, and how old that count may be.
func (v *Reader) Conflicts() (count int64, lag time.Duration) {
	c := v.census.Load()
	if c.position == 0 || v.store.State().ChangedAt > c.position {
		lag = time.Since(c.began)
	}
	return c.conflicts, lag
}
