package replica

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

// putPieces gives a key some siblings, each of which fills a part.
func (d *depot) putPieces(key string, siblings int) {
	photo := make([]byte, partBytesMax)
	for range siblings {
		_, _ = rand.NewChaCha8([32]byte{}).Read(photo)
		d.put(key, string(photo), causal.Context{})
	}
}

var errCut = errors.New("the link is cut")

// resyncFor takes some parts of a full resync over one connection, from where the last left off. It reports whether that is installed.
func (d *depot) resyncFor(sender *depot, parts int) bool {
	d.t.Helper()
	return d.resyncWith(sender, parts, func(p Part) Part { return p })
}

// resyncWith is resyncFor with parts that are changed on their way.
func (d *depot) resyncWith(sender *depot, parts int, sent func(Part) Part) bool {
	d.t.Helper()
	incoming := d.Transfers().Incoming()
	fresh := incoming == nil
	if fresh {
		var err error
		incoming, err = d.Transfers().BeginIncoming(d.ctx, sender.opts.Member, true)
		must(d.t, errors.Join(err, sender.Transfers().DropSnapshot("kept"), sender.Transfers().TakeSnapshot(d.ctx, "kept")))
	}
	snapshot, err := sender.Transfers().OpenSnapshot("kept")
	must(d.t, err)
	defer snapshot.Close()
	if fresh {
		must(d.t, incoming.Accept(d.ctx, snapshot.Offer(incoming.Ask)))
	}
	ask := incoming.Ask
	ask.Split = incoming.Split
	err = snapshot.Send(ask, true, incoming.Passed, func(p Part) error {
		if parts--; parts < 0 {
			return errCut
		}
		return incoming.Add(sent(p))
	})
	if errors.Is(err, errCut) {
		must(d.t, incoming.Pause())
		return false
	}
	must(d.t, errors.Join(err, incoming.Install(d.ctx)))
	return true
}

// removalBeforePieces leaves the sender with only a pending removal of the asker's value, just before a record that is sent in pieces.
func removalBeforePieces(t *testing.T) (asker, sender *depot) {
	asker, sender = newDepot(t, 1), newDepot(t, 2)
	sender.write(Op{Key: wagon, Delete: true, Context: asker.put(wagon, "deleted", causal.Context{})})
	sender.stabilise()
	queued, err := sender.store.Queue(nil, sender.Watermark(), 1)
	must(t, err)
	sender.trimmer.dropTombstones(queued)
	sender.putPieces(wagon+"/photos", 3)
	return asker, sender
}

func TestAResyncThatIsCutWithinARecordBringsThePendingRemovalsBeforeIt(t *testing.T) {
	asker, sender := removalBeforePieces(t)
	asker.resyncFor(sender, 1)
	asker.Transfers().Incoming().Passed = wagon // where an asker of release 1.0 resumes
	for !asker.resyncFor(sender, 1) {
	}
	asker.want(wagon)
}

func TestAKeyThatAppearsBeforeASplitRecordCostsItNoSibling(t *testing.T) {
	asker, sender := newDepot(t, 1), newDepot(t, 2)
	sender.put("m", "nobody replaced this", causal.Context{})
	asker.replay(sender)
	sender.putPieces("m", 3)
	if asker.resyncFor(sender, 1); asker.Transfers().Incoming().Split.Key != "m" {
		t.Fatal("the record is not split")
	}
	asker.put("l", "made meanwhile", causal.Context{})
	for !asker.resyncFor(sender, 1) {
	}
	if asker.want("l", "made meanwhile"); len(asker.get("m").Siblings) != 4 {
		t.Errorf("%d siblings of 4 are left", len(asker.get("m").Siblings))
	}
}

// stageOn copies the incoming delta to another disk.
func (d *depot) stageOn(files *disktest.Disk) {
	names, err := d.files.List(d.path(IncomingDir))
	must(d.t, errors.Join(err, disk.MakeDir(files, d.path(IncomingDir))))
	for _, name := range names {
		path := d.path(IncomingDir, name)
		data, err := disk.ReadFile(d.files, path)
		must(d.t, err)
		must(d.t, disk.Replace(files, path, func(w io.Writer) error { _, err := w.Write(data); return err }))
	}
}

func TestAnIncomingDeltaIsResumedOnlyOnTheStoreThatAskedForIt(t *testing.T) {
	asker, sender, other := newDepot(t, 1), newDepot(t, 2), newDepot(t, 1)
	sender.put("deleted", "old", causal.Context{})
	other.replay(sender)
	other.put("own", "x", causal.Context{})
	stores := map[string]*disktest.Disk{"another": other.files.Crash(0, 0), "an earlier": asker.files.Crash(0, 0)}
	sender.delete("deleted")
	sender.putPieces("photos", 6)
	asker.put("own", "x", causal.Context{})
	asker.resyncFor(sender, 1)
	stores["a slightly earlier"] = asker.files.Crash(0, 0)
	asker.put("own", "y", causal.Context{})
	asker.resyncFor(sender, 2)

	later := asker.on(asker.files.Crash(0, 0))
	if later.Transfers().Incoming() == nil {
		t.Fatal("its own store does not resume it")
	}
	must(t, later.Transfers().Incoming().Discard())
	later.deliver(sender.batches(1)[0])
	later.want("deleted", "old")
	stores["a later"] = later.files.Crash(0, 0)

	for name, files := range stores {
		asker.stageOn(files)
		d := asker.on(files)
		if d.Transfers().Incoming() != nil {
			t.Errorf("%s store resumes it", name)
		}
		for !d.resyncFor(sender, 10) {
		}
		d.want("deleted")
	}
}

// A sender with a full disk has no snapshot, and opens its store anew for each connection.
func TestAStoreThatHasBeenTrimmedSinceAnOfferIsNotTheSameMoment(t *testing.T) {
	d := newDepot(t, 1)
	offer := func() Offer {
		must(t, errors.Join(d.Transfers().DropSnapshot("s"), d.Transfers().TakeSnapshot(d.ctx, "s")))
		snapshot, err := d.Transfers().OpenSnapshot("s")
		must(t, err)
		defer snapshot.Close()
		return snapshot.Offer(Ask{Full: true})
	}
	d.put(wagon, "x", causal.Context{})
	d.delete(wagon)
	first := offer()
	if !first.SameMoment(offer()) {
		t.Error("nothing has changed")
	}
	if d.stabilise(); first.SameMoment(offer()) {
		t.Error("the tombstone may have gone, and the asker would not take its watermark")
	}
}
