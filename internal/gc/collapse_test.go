package gc_test

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/envelope"
)

// storeExams gives d a record that no collapse has seen: each patch has an exam, and a photo that has been replaced.
func storeExams(d *Depot, exams, photoBytes int) {
	var record causal.Record
	value := envelope.NewCodec(nil).Append(nil, fmt.Appendf(nil, `{"photo":"%x","exam":true}`, Noise(photoBytes)), nil)
	for i := range uint64(exams) {
		dot := causal.Dot{Origin: causal.NewOrigin(9, 1), Counter: i + 1}
		record.Versions = append(record.Versions, causal.Version{Dot: dot, Value: value, Cut: causal.CutParts(2, func(part int) bool { return part == 0 })})
	}
	b := d.Store().NewBatch()
	b.Put(WorldDocument, record)
	b.Commit(0)
}

func wantCollapsed(d *Depot, fields string) {
	d.T.Helper()
	record, err := d.Store().Get(WorldDocument)
	if Must(d.T, err); PatchBytes(record) > 10_000 {
		d.T.Errorf("it is stored in %d bytes", PatchBytes(record))
	} else if got := d.MustGet(WorldDocument).Document; string(got.JSON) != fields || got.Partial {
		d.T.Errorf("it reads %.100s", got.JSON)
	}
}

func TestARecordThatIsTooLargeForOneMergeIsCollapsed(t *testing.T) {
	const photoBytes = 400_000
	d := NewDepot(t, 1, Roomy)
	storeExams(d, document.MemoryMax/photoBytes+2, photoBytes)
	Must(t, d.Collapse(WorldDocument))
	wantCollapsed(d, `{"exam":true}`)
}

func TestACollapseThatAnEditOvertakesIsKeptWithThatEdit(t *testing.T) {
	d, peer := NewDepot(t, 1, Roomy), NewDepot(t, 2)
	storeExams(d, 3, 40_000)
	at, frontier := d.Moment(), d.Frontier()
	record, err := d.Store().ReadToRewrite(WorldDocument)
	Must(t, err)
	defer record.Close()
	collapsed, _, err := d.KV().Collapse(record, frontier)
	Must(t, err)
	peer.Patch(`{"status":"fit"}`, causal.Context{})
	d.Replay(peer)
	Must(t, d.Garbage().Rewrite(WorldDocument, collapsed, at, frontier))
	wantCollapsed(d, `{"exam":true,"status":"fit"}`)
}
