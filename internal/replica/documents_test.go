package replica

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

func (d *depot) patch(patch string, ctx causal.Context) causal.Context {
	d.t.Helper()
	return d.write(Op{Key: worldDocument, Value: []byte(patch), Context: ctx, Blind: ctx.Seen == nil})[0].Context
}

func (d *depot) lastBatch() []byte { return d.batches(d.log.Head())[0] }

// Each patch keeps one small field alive, and with it a photo that has been replaced.
func TestAReplicaThatNeverReadsADocumentStillDropsWhatWasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, other := newDepot(t, 1), newDepot(t, 2)
		photo := make([]byte, 50_000)
		var seen causal.Context
		for i := range 150 {
			rand.Read(photo)
			seen = writer.patch(fmt.Sprintf(`{"log":{"%d":1},"photo":"%x"}`, i, photo), seen)
			other.deliver(writer.lastBatch())
			synctest.Wait()
		}
		stored, err := other.store.Read(worldDocument)
		must(t, err)
		defer stored.Close()
		record, err := stored.Whole()
		must(t, err)
		if bytes := patchBytes(record); bytes > 5<<20 {
			t.Errorf("a document of 100 kB takes %d bytes, of the 15 MB that were written", bytes)
		}
		if got, want := other.get(worldDocument).Document.JSON, writer.get(worldDocument).Document.JSON; string(got) != string(want) {
			t.Errorf("collapsed, it is %.100s", got)
		}
	})
}

// sprawl returns a patch that gives one value to many fields, whose paths are a hundred times as long as their text.
func sprawl(first, fields int, value string) []byte {
	patch := fmt.Appendf(nil, `{"%s":{`, strings.Repeat("p", 1000))
	for i := range fields {
		patch = fmt.Appendf(patch, `"%d":%s,`, first+i, value)
	}
	return append(patch[:len(patch)-1], "}}"...)
}

func TestABatchOfManyDocumentsIsDraftedWhileOtherKeysAreWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		defer d.stop()
		const documents = 5
		var ops []Op
		for i := range documents {
			ops = append(ops, Op{Key: fmt.Sprint(document.Prefix, i), Value: sprawl(0, 1500, `{"$inc":1}`)})
		}
		d.write(ops...)
		must(t, d.wideKeys.lock(d.ctx, longKey)) // as while another such batch is being drafted
		var writer sync.WaitGroup
		writer.Go(func() { d.write(ops...) })
		synctest.Wait()
		if other := d.put("other", "v", causal.Context{}); other.Mark.Dot.Counter != documents+1 {
			t.Errorf("a write of another key came after the batch, as %s", other.Mark.Dot)
		}
		d.wideKeys.unlock(longKey)
		writer.Wait()
		if got := d.get(ops[documents-1].Key).Document.JSON; strings.Count(string(got), ":2") != 1500 {
			t.Errorf("the last document ends %s", got[len(got)-40:])
		}
	})
}

func TestAPatchDoesNotUseAMergeThatAnEditHasOvertaken(t *testing.T) {
	d, peer := newDepot(t, 1), newDepot(t, 2)
	d.get(worldDocument)
	peer.write(Op{Key: worldDocument, Value: []byte(`{"a":1}`)})
	d.replay(peer)
	_, _, err := d.Write(d.ctx, Request{Ops: []Op{{Key: worldDocument, Value: []byte(`{"a":2}`), Blind: true}}})
	wantError(t, "a patch with no context", err, document.ErrContextRequired)
}

// An edit asks for a collapse before it is in the store, and the trimmer may wake at once.
func TestACollapseIsNotSpoiledByTheEditThatAskedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, other := newDepot(t, 1), newDepot(t, 2)
		photo := make([]byte, 50_000)
		var seen causal.Context
		const patches = 24
		for i := range patches {
			rand.Read(photo)
			seen = writer.patch(fmt.Sprintf(`{"log":{"%d":1},"photo":"%x"}`, i, photo), seen)
			encoded := writer.lastBatch()
			b, err := causal.ParseBatch(encoded)
			must(t, err)
			must(t, other.lock.Lock(other.ctx))
			g := other.newGroup()
			g.add(b, encoded, nil)
			synctest.Wait()
			g.commit()
			other.lock.Unlock()
			synctest.Wait()
		}
		stored, err := other.store.Read(worldDocument)
		must(t, err)
		defer stored.Close()
		record, err := stored.Whole()
		must(t, err)
		if bytes := patchBytes(record); bytes > patches/2*100_000 {
			t.Errorf("a document of 100 kB takes %d bytes", bytes)
		}
	})
}

// Its dots take the record past what is stored whole, while its patches are still small. A read notes its shape, and a collapse then makes it wide.
func TestAPatchIsAnsweredThoughItsRecordBecameWideAfterARead(t *testing.T) {
	d := newDepot(t, 1, func(o *Options) { o.Memory = 256 << 20 })
	for i := range 680 {
		op := Op{Key: worldDocument, Value: fmt.Appendf(nil, `{"%d":{"a":1,"b":2,"c":3,"d":4,"e":5}}`, i), Context: d.get(worldDocument).Context}
		must(t, d.trimmer.collapse(worldDocument))             // as the background may at any time
		ctx, cancel := context.WithTimeout(d.ctx, time.Minute) // which only ends one that spins
		_, _, err := d.Write(ctx, Request{Ops: []Op{op}})
		if cancel(); err != nil {
			t.Fatalf("patch %d: %v", i+1, err)
		}
	}
}

func TestADeleteReplacesThousandsOfCountersUnderALongPath(t *testing.T) {
	d, peer := newDepot(t, 1), newDepot(t, 2)
	peer.write(Op{Key: worldDocument, Value: sprawl(0, 4000, `{"$inc":7}`)})
	d.replay(peer)
	req := Request{Ops: []Op{{Key: worldDocument, Delete: true, Context: d.get(worldDocument).Context}}, IdempotencyKey: "once"}
	for range 2 {
		if results, _, err := d.Write(d.ctx, req); err != nil || len(results) != 1 {
			t.Fatalf("it has %d results (%v)", len(results), err)
		}
	}
	if d = d.crash(); d.get(worldDocument).Exists() {
		t.Fatal("it is still there")
	}
	peer.write(Op{Key: worldDocument, Value: sprawl(0, 4000, `{"$inc":1}`)})
	peer.replay(d)
	if got := string(peer.get(worldDocument).Document.JSON); strings.Count(got, ":1") != 4000 {
		t.Errorf("beside an increment of each, it ends %s", got[len(got)-40:])
	}
}

func TestARunningSumGoesOnPast64Bits(t *testing.T) {
	d := newDepot(t, 1)
	for range 3 {
		d.write(Op{Key: worldDocument, Value: []byte(`{"n":{"$inc":9223372036854775807}}`), WriteOnly: true})
	}
	d = d.crash()
	if d.wantDocument(`{"n":27670116110564327421}`); len(d.get(worldDocument).Context.Counts) != 1 {
		t.Errorf("it has %d sums", len(d.get(worldDocument).Context.Counts))
	}
}

// A context of a few bytes stands for a ban at every path, or for thousands of siblings.
func TestASmallRequestCannotMakeABatchThatNoLinkCarries(t *testing.T) {
	away := newDepot(t, 2)
	for name, op := range map[string]func(d *depot, i int) Op{
		"patches that ban": func(_ *depot, i int) Op {
			key := fmt.Sprint(document.Prefix, i)
			return Op{Key: key, Value: sprawl(0, 500, "null"), Context: away.put(key, `{"a":1}`, causal.Context{})}
		},
		"puts over siblings": func(d *depot, i int) Op {
			key, origin := fmt.Sprint(i), causal.NewOrigin(3, uint64(i))
			crowd := causal.Batch{First: causal.Dot{Origin: origin, Counter: 1}, Edits: slices.Repeat([]causal.Edit{{Key: key}}, causal.DropsMax)}
			d.deliver(crowd.Append(nil))
			return Op{Key: key, Context: causal.Context{Seen: causal.DotSet{causal.UpTo(crowd.Last())}}}
		},
	} {
		d := newDepot(t, 1, roomy)
		var ops []Op
		for i := range 110 {
			ops = append(ops, op(d, i))
		}
		_, _, err := d.Write(d.ctx, Request{Ops: ops})
		if err == nil {
			t.Fatalf("%s made a batch of %d bytes", name, len(d.lastBatch()))
		}
		wantError(t, name, err, document.ErrTooLarge)
		d.write(ops[:5]...)
	}
}

func (d *depot) wantDocument(want string) {
	d.t.Helper()
	if got := string(d.get(worldDocument).Document.JSON); got != want {
		d.t.Fatalf("the document is %.200s, want %s", got, want)
	}
}
