package index_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/store"
)

var edgeWrite = causal.Dot{Origin: 1<<63 | 7, Counter: 1}

// makeEdgeWrite makes the document "0005a" as an edge's home would.
func (d *depot) makeEdgeWrite(making causal.Making) {
	key, remade := document.Prefix+"0005a", making == causal.Remaking
	edits := []causal.Edit{{Key: key, Value: d.Dictionaries().Values().Encoder().Append(nil, []byte(`{"digit":"stopped"}`)), Making: making}}
	if note, _ := json.Marshal([]string{key}); remade {
		edits = append(edits, causal.Edit{Key: remaking.NoteKey(edgeWrite), Value: note})
	}
	edits = append(edits, causal.Edit{Key: remaking.ReceiptKey(edgeWrite.Origin), Value: fmt.Appendf(nil, `{"made":1,"remade":%t}`, remade)})
	batch := causal.Batch{Author: causal.Byline{Edge: "quarry", Label: edgeWrite, Remade: remade}.Encode(), Edits: edits}
	must(d.t, d.KV().WriteBatch(d.Context(), d.Gaps(), &batch, func() error { return nil }))
	_, err := d.DurableClock(d.Context())
	must(d.t, err)
}

// withFirstMakingTrimmed gives a test a depot that has only the receipt of a deleted write, and another that has remade the write.
func withFirstMakingTrimmed(t *testing.T, test func(t *testing.T, trimmed, restored *depot)) {
	withDepot(t, func(t *testing.T, trimmed *depot) {
		trimmed.fill(10)
		trimmed.makeEdgeWrite(causal.FirstMaking)
		trimmed.patch("0005a", "")
		trimmed.Stabilise()
		trimmed.Compact()
		restored := newDepot(t, 2)
		restored.makeEdgeWrite(causal.Remaking)
		test(t, trimmed, restored)
	})
}

func TestAnIndexDropsARemakingThatAStateDeltaEmptiesWithoutNamingItsKey(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		t.Run(fmt.Sprint("crashes=", crashes), func(t *testing.T) {
			withFirstMakingTrimmed(t, func(t *testing.T, trimmed, d *depot) {
				d.declare("by-digit", "/digit")
				d.flushIndexes()
				if d.Transfer(trimmed.Depot); crashes {
					d = d.crash()
				}
				d.built()
				d.check(byDigit)
			})
		})
	}
}

// repairReceiptAfter makes a hole of the receipt, and later puts the record back.
func (d *depot) repairReceiptAfter(meanwhile func()) {
	key := remaking.ReceiptKey(edgeWrite.Origin)
	receipt, err := d.Store().Get(key)
	must(d.t, errors.Join(err, d.Store().Flush(d.Context()), disk.MakeDir(d.Volume(), d.Path("draft"))))
	hole := []store.Range{{From: key, To: key + "\x00"}}
	d.Store().Outdate(hole)
	meanwhile()
	draft := d.Damage().NewDraft(d.Path("draft"), hole)
	defer draft.Close()
	must(d.t, draft.Change(key, receipt.Change()))
	must(d.t, d.Damage().Install(d.Context(), draft, causal.Clock{}, func(causal.Clock) ([]causal.Head, error) { return nil, nil }))
}

// wantRemakingRefused checks that no kind of read shows the deleted document.
func (d *depot) wantRemakingRefused() {
	d.t.Helper()
	_, _, got := d.KV().Get(d.Context(), document.Prefix+"0005a")
	_, _, scanned := d.KV().Scan(d.Context(), kv.Query{Prefix: document.Prefix + "0005a", Limit: 1})
	_, counted := byDigit.Pages(d.ask)
	for read, err := range map[string]error{"a read": got, "a scan": scanned, "a count": counted} {
		if !errors.Is(err, engine.ErrDamaged) {
			d.t.Errorf("while the receipt is damaged, %s gets %v", read, err)
		}
	}
	if !d.read("0005").Exists() {
		d.t.Error("another document is missing")
	}
}

func TestARemakingIsRefusedBetweenTheRepairOfItsReceiptAndItsEmptying(t *testing.T) {
	withFirstMakingTrimmed(t, func(t *testing.T, d, restored *depot) {
		var between error
		d.repairReceiptAfter(func() {
			d.Replay(restored.Depot)
			d.OnUnlogged(func(engine.Unlogged) { _, _, between = d.Get(t.Context(), document.Prefix+"0005a") })
		})
		if !errors.Is(between, engine.ErrDamaged) {
			t.Errorf("a read gives %v, want ErrDamaged", between)
		}
	})
}

func TestAnIndexDropsARemakingThatAStartEmptiesAfterARepairWasCutShort(t *testing.T) {
	withFirstMakingTrimmed(t, func(t *testing.T, d, restored *depot) {
		var files *disktest.Disk
		d.declare("by-digit", "/digit")
		d.repairReceiptAfter(func() {
			d.Replay(restored.Depot)
			d.wantRemakingRefused()
			d.flushIndexes()
			d.OnUnlogged(func(engine.Unlogged) { files = d.Files.Crash(0, 0) })
		})
		d = d.restartOn(files)
		d.built()
		d.check(byDigit)
	})
}

func TestAnIndexAndAReadDropARemakingThatARepairOfItsReceiptEmpties(t *testing.T) {
	withFirstMakingTrimmed(t, func(t *testing.T, d, restored *depot) {
		d.declare("by-digit", "/digit")
		before := d.Moment()
		d.repairReceiptAfter(func() {
			d.Replay(restored.Depot)
			d.wantRemakingRefused()
			before = d.Moment()
		})
		if d.UnchangedSince(document.Prefix+"0005a", before) || d.read("0005a").Exists() {
			t.Error("what was read before the repair still holds")
		}
		d.built()
		d.check(byDigit)

		head := d.Log().Head()
		if d.repairReceiptAfter(func() {}); d.Log().Head() != head {
			t.Error("a repair that emptied nothing has reset the subscribers")
		}
	})
}

// A replica that could not read the receipt has only this edit to go by.
func TestAnIndexDropsARemakingWithTheEditThatUnmakesIt(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		remade := causal.Dot{Origin: d.Origin(), Counter: d.Clock()[d.Origin()] + 1}
		d.makeEdgeWrite(causal.Remaking)
		d.declare("by-digit", "/digit")
		batch := causal.Batch{Edits: []causal.Edit{{
			Key: document.Prefix + "0005a", Value: []byte("{}"), Tombstone: true, Making: causal.Unmaking,
			Awaits: []causal.Awaited{{Dot: remade, Effect: causal.Drops}},
		}}}
		if must(t, d.KV().WriteBatch(d.Context(), d.Gaps(), &batch, func() error { return nil })); d.read("0005a").Exists() {
			t.Fatal("the document is still there")
		}
		d.check(byDigit)
	})
}

// A scan or a query reads from one moment, and the whole repair may come between that and its look at the record.
func TestAReadThatOutlastsTheRepairOfAReceiptShowsNoRemakingThatThisEmptied(t *testing.T) {
	withFirstMakingTrimmed(t, func(t *testing.T, d, restored *depot) {
		var began *kv.Moment
		d.repairReceiptAfter(func() {
			d.Replay(restored.Depot)
			var err error
			began, err = d.KV().Moment(d.Context(), false)
			must(t, err)
		})
		defer began.Close()
		if err := began.Document(d.Context(), document.Prefix+"0005a", func(*document.Document) {}); !errors.Is(err, engine.ErrDamaged) {
			t.Errorf("the deleted document gives %v, want ErrDamaged", err)
		}
		must(t, began.Document(d.Context(), document.Prefix+"0005", func(*document.Document) {}))
		if d.read("0005a").Exists() {
			t.Error("a later read shows the deleted document")
		}
	})
}
