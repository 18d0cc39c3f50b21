package conflicts

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
)

// layout begins a checkpoint. A table that has a checkpoint of any other is not trusted until it has been swept.
const layout = 1

// unknownLag is the lag of such a table until then.
const unknownLag = 365 * 24 * time.Hour

// save adds the checkpoint to a batch. It needs mu.
func (c *Conflicts) save(b engine.Tables) {
	appendTime := func(b []byte, at time.Time) []byte { return codec.AppendUint(b, max(0, at.UnixMilli())) }
	checkpoint := c.checked.Append(appendTime(codec.AppendUint(nil, layout), c.exactAt))
	for _, kind := range c.kinds() {
		s := kind.sweep
		if checkpoint = codec.AppendBool(checkpoint, s != nil); s != nil {
			checkpoint = codec.AppendBytes(appendTime(s.clock.Append(checkpoint), s.began), s.from)
		}
	}
	if c.requiredDigest != "" {
		checkpoint = codec.AppendBytes(checkpoint, c.requiredDigest)
	}
	b.SetConflictCheckpoint(checkpoint)
	c.savedAt = time.Now()
}

// load goes on from the checkpoint, or from nothing if that cannot be read. It comes before the log is replayed.
func (c *Conflicts) load() {
	owed := !c.table().Exact() // the last incarnation's suspects are lost
	checkpoint, _ := c.table().Checkpoint()
	r := codec.NewReader(checkpoint)
	known, exactAt := r.Uint() == layout, time.UnixMilli(int64(r.Uint()))
	c.checked = causal.ReadClock(r)
	for _, kind := range c.kinds() {
		if *kind = (sweeps{owed: owed}); r.Bool() {
			kind.sweep = &sweep{clock: causal.ReadClock(r), began: time.UnixMilli(int64(r.Uint())), from: string(r.Bytes())}
		}
	}
	if r.More() {
		c.requiredDigest = string(r.Bytes())
	}
	if !known || r.Done() != nil { // nothing suggests that the whole store is urgent
		c.checked, c.urgent, c.routine = nil, sweeps{}, sweeps{owed: true}
		exactAt = time.Now().Add(-unknownLag)
	}
	if len(checkpoint) > 0 { // even if the table is exact, since the edits that the log replays may be as old as that
		c.exactAt = exactAt
	}
}
