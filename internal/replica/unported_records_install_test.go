//go:build unported

package replica

func (d *depot) wantAfter() {
	d.t.Helper()
	d.want("changed", "new", "offline")
	d.want("deleted")
	d.want("carried", "newest")
	d.want("untouched", "old")
	if d.want("pending", "newest"); d.PendingRemovals() != 1 {
		d.t.Fatalf("%d pending removals, want only the sender's", d.PendingRemovals())
	}
}

func TestAStateDeltaCarriesOnlyWhatChanged(t *testing.T) {
	asker, sender := diverged(t)
	incoming, parts := asker.ask(sender)
	if incoming.Offer.Full || len(parts) != 1 || parts[0].Sent != 4 || parts[0].Read != 5 {
		t.Errorf("offer %+v, parts %+v", incoming.Offer, parts)
	}
	asker.finish(parts)
	asker.wantAfter()
}

func TestAPowerCutAtAnyStepOfATransferLandsAllOfItOrNone(t *testing.T) {
	t.Parallel()
	asker, sender := diverged(t)
	var parts []Part
	var installed atomic.Uint64
	outcomes := map[string]int{}
	for _, cut := range asker.files.CutEverywhere(&installed, func() {
		_, parts = asker.ask(sender)
		asker.finish(parts)
		installed.Store(1)
	}) {
		d := asker.on(cut.Disk)
		switch {
		case d.Clock().CoversAll(sender.Clock()) || cut.Promised == 1:
			outcomes["landed"]++
		case d.Transfers().Incoming() != nil:
			outcomes["resumed"]++
			d.wantBefore()
			d.finish(parts)
		default:
			outcomes["begun again"]++
			d.wantBefore()
			d.transfer(sender)
		}
		if d.wantAfter(); d.Transfers().Incoming() != nil {
			t.Fatalf("cut before %v: the incoming delta outlived its install", cut.Before)
		}
		d = d.crash()
		d.wantAfter()
		d.stop()
	}
	if len(outcomes) != 3 {
		t.Errorf("the cuts reached only %v", outcomes)
	}
}

func TestAnAskerBehindTheWatermarkGetsEveryKey(t *testing.T) {
	asker, sender := diverged(t)
	sender.stabilise()
	for sender.Tombstones() > 0 {
	}
	incoming, parts := asker.ask(sender)
	if asker.finish(parts); !incoming.Offer.Full || !asker.crash().Watermark().CoversAll(sender.Watermark()) {
		t.Error("the transfer was not a full one, or did not bring the watermark")
	}
	asker.on(asker.files.Crash(0, 0)).wantAfter()
}

func TestAnIncomingDeltaThatIsInterruptedInASyncSaysSoAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := diverged(t)
		incoming, parts := d.ask(sender)
		slow := make(chan struct{})
		d.files.Before(func(op errorfs.Op) error {
			if isLogSync(op) {
				<-slow
			}
			return nil
		})
		_, _, err := d.writer.accept(d.ctx, Request{Ops: []Op{{Key: wagon}}}) // and not synced
		must(t, err)
		time.AfterFunc(time.Second, d.Interrupt)
		err = incoming.Add(parts[0])
		close(slow)
		wantError(t, "the part that was interrupted", err, ErrClosed)
		synctest.Wait()
		wantError(t, "a part after that", incoming.Add(parts[0]), ErrClosed)
		must(t, incoming.Pause())

		d = d.crash()
		d.finish(parts)
		d.wantAfter()
	})
}

