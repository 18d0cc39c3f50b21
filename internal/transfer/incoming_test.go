package transfer_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/transfer"
)

// putPieces gives a key some siblings, each of which fills a part.
func putPieces(d *Depot, key string, siblings int) {
	photo := make([]byte, transfer.PartBytesMax)
	for range siblings {
		_, _ = rand.NewChaCha8([32]byte{}).Read(photo)
		d.Put(key, string(photo), causal.Context{})
	}
}

var errCut = errors.New("the link is cut")

// resyncFor takes some parts of a full resync over one connection, from where the last left off. It reports whether that is installed.
func resyncFor(d *Depot, sender *Depot, parts int) bool {
	d.T.Helper()
	return resyncWith(d, sender, parts, func(p transfer.Part) transfer.Part { return p })
}

// resyncWith is resyncFor with parts that are changed on their way.
func resyncWith(d *Depot, sender *Depot, parts int, sent func(transfer.Part) transfer.Part) bool {
	d.T.Helper()
	incoming := d.Transfers().Incoming()
	fresh := incoming == nil
	if fresh {
		var err error
		incoming, err = d.Transfers().BeginIncoming(d.Context(), sender.Opts.Member, true)
		Must(d.T, errors.Join(err, sender.Transfers().DropSnapshot("kept"), sender.Transfers().TakeSnapshot(d.Context(), "kept")))
	}
	snapshot, err := sender.Transfers().OpenSnapshot("kept")
	Must(d.T, err)
	defer snapshot.Close()
	if fresh {
		Must(d.T, incoming.Accept(d.Context(), snapshot.Offer(incoming.Ask)))
	}
	ask := incoming.Ask
	ask.Split = incoming.Split
	err = snapshot.Send(ask, true, incoming.Passed, func(p transfer.Part) error {
		if parts--; parts < 0 {
			return errCut
		}
		return incoming.Add(sent(p))
	})
	if errors.Is(err, errCut) {
		Must(d.T, incoming.Pause())
		return false
	}
	Must(d.T, errors.Join(err, incoming.Install(d.Context())))
	return true
}

// removalBeforePieces leaves the sender with only a pending removal of the asker's value, just before a record that is sent in pieces.
func removalBeforePieces(t *testing.T) (asker, sender *Depot) {
	asker, sender = NewDepot(t, 1), NewDepot(t, 2)
	sender.MustWrite(kv.Op{Key: Wagon, Delete: true, Context: asker.Put(Wagon, "deleted", causal.Context{})})
	sender.Stabilise()
	queued, err := sender.Store().Queue(nil, sender.Watermark(), 1)
	Must(t, err)
	sender.Garbage().Trim(queued)
	putPieces(sender, Wagon+"/photos", 3)
	return asker, sender
}

func TestAResyncThatIsCutWithinARecordBringsThePendingRemovalsBeforeIt(t *testing.T) {
	asker, sender := removalBeforePieces(t)
	resyncFor(asker, sender, 1)
	asker.Transfers().Incoming().Passed = Wagon // where an asker of release 1.0 resumes
	for !resyncFor(asker, sender, 1) {
	}
	asker.Want(Wagon)
}

func TestAKeyThatAppearsBeforeASplitRecordCostsItNoSibling(t *testing.T) {
	asker, sender := NewDepot(t, 1), NewDepot(t, 2)
	sender.Put("m", "nobody replaced this", causal.Context{})
	asker.Replay(sender)
	putPieces(sender, "m", 3)
	if resyncFor(asker, sender, 1); asker.Transfers().Incoming().Split.Key != "m" {
		t.Fatal("the record is not split")
	}
	asker.Put("l", "made meanwhile", causal.Context{})
	for !resyncFor(asker, sender, 1) {
	}
	if asker.Want("l", "made meanwhile"); len(asker.MustGet("m").Siblings) != 4 {
		t.Errorf("%d siblings of 4 are left", len(asker.MustGet("m").Siblings))
	}
}

// stageOn copies the incoming delta to another disk.
func stageOn(d *Depot, files *disktest.Disk) {
	names, err := d.Files.List(d.Path(transfer.IncomingDir))
	Must(d.T, errors.Join(err, disk.MakeDir(files, d.Path(transfer.IncomingDir))))
	for _, name := range names {
		path := d.Path(transfer.IncomingDir, name)
		data, err := disk.ReadFile(d.Files, path)
		Must(d.T, err)
		Must(d.T, disk.Replace(files, path, func(w io.Writer) error { _, err := w.Write(data); return err }))
	}
}

func TestAnIncomingDeltaIsResumedOnlyOnTheStoreThatAskedForIt(t *testing.T) {
	asker, sender, other := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 1)
	sender.Put("deleted", "old", causal.Context{})
	other.Replay(sender)
	other.Put("own", "x", causal.Context{})
	stores := map[string]*disktest.Disk{"another": other.Files.Crash(0, 0), "an earlier": asker.Files.Crash(0, 0)}
	sender.Delete("deleted")
	putPieces(sender, "photos", 6)
	asker.Put("own", "x", causal.Context{})
	resyncFor(asker, sender, 1)
	stores["a slightly earlier"] = asker.Files.Crash(0, 0)
	asker.Put("own", "y", causal.Context{})
	resyncFor(asker, sender, 2)

	later := asker.On(asker.Files.Crash(0, 0))
	if later.Transfers().Incoming() == nil {
		t.Fatal("its own store does not resume it")
	}
	Must(t, later.Transfers().Incoming().Discard())
	later.MustDeliver(sender.Batches(1)[0])
	later.Want("deleted", "old")
	stores["a later"] = later.Files.Crash(0, 0)

	for name, files := range stores {
		stageOn(asker, files)
		d := asker.On(files)
		if d.Transfers().Incoming() != nil {
			t.Errorf("%s store resumes it", name)
		}
		for !resyncFor(d, sender, 10) {
		}
		d.Want("deleted")
	}
}

// A sender with a full disk has no snapshot, and opens its store anew for each connection.
func TestAStoreThatHasBeenTrimmedSinceAnOfferIsNotTheSameMoment(t *testing.T) {
	d := NewDepot(t, 1)
	offer := func() transfer.Offer {
		Must(t, errors.Join(d.Transfers().DropSnapshot("s"), d.Transfers().TakeSnapshot(d.Context(), "s")))
		snapshot, err := d.Transfers().OpenSnapshot("s")
		Must(t, err)
		defer snapshot.Close()
		return snapshot.Offer(transfer.Ask{Full: true})
	}
	d.Put(Wagon, "x", causal.Context{})
	d.Delete(Wagon)
	first := offer()
	if !first.SameMoment(offer()) {
		t.Error("nothing has changed")
	}
	if d.Stabilise(); first.SameMoment(offer()) {
		t.Error("the tombstone may have gone, and the asker would not take its watermark")
	}
}
