package wal

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestOnlySavesThatShareASyncAmidManyEditsWaitForIt(t *testing.T) {
	const rounds = 4 * saveBurst
	for _, c := range []struct {
		story           string
		clients, others uint64
		reads, spaced   bool
	}{
		{story: "two clients of a busy member", clients: 2, others: 100, spaced: true},
		{story: "a lone client", clients: 1, others: 100},
		{story: "a quiet member", clients: 2, others: 10},
		{story: "a read waits too", clients: 2, others: 100, reads: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			opts, disk := options(disktest.New(), 1<<30), make(chan struct{})
			opts.BeforeWrite = func([]Entry) error { <-disk; return nil }
			l, began := open(t, opts), time.Now()
			for round := range uint64(rounds) {
				for i := range c.others {
					l.Append(entry(other, round*c.others+i+1))
				}
				first := l.Head() + 1
				for i := range c.clients {
					l.Append(entry(own, round*c.clients+i+1))
				}
				var callers sync.WaitGroup
				for i := range c.clients {
					callers.Go(func() { must(t, l.SyncSave(t.Context(), first+i)) })
					synctest.Wait()
				}
				if c.reads {
					callers.Go(func() { must(t, l.Sync(t.Context(), first)) })
				}
				disk <- struct{}{}
				if callers.Wait(); l.Synced() != l.Head() {
					t.Fatalf("%s: the saves were answered at %d of %d", c.story, l.Synced(), l.Head())
				}
			}
			if took := time.Since(began); (took > 0) != c.spaced || took > rounds*saveWait {
				t.Errorf("%s: %d syncs took %v", c.story, rounds, took)
			}
		})
	}
}

func TestBurstsOfEditsDoNotSpaceOutTheSavesOfAMemberThatHasFewOnAverage(t *testing.T) {
	const burstEvery, entriesPerSave = 8, saveEntries * 5 / 8
	var p savePace
	for i, now := 0, time.Unix(0, 0); i < 100*saveBurst; i, now = i+1, now.Add(saveGap/4) {
		entries := 0
		if i%burstEvery == 0 {
			entries = burstEvery * entriesPerSave
		}
		if p.note(now, uint64(i)+2, 0, 0); p.heldUntil.After(now) {
			t.Fatalf("save %d must wait", i)
		}
		p.count(now, entries, 1)
	}
}

func TestOnlySavesThatComeTooOftenWaitAndNoneForLong(t *testing.T) {
	const saves = 1000
	for every, wantSyncs := range map[time.Duration]int{saveGap: saves, saveWait * 3 / 4: saves/2 + saveBurst} {
		var p savePace
		var longest time.Duration
		syncs := 0
		for i, now := 0, time.Unix(0, 0); i < saves; i, now = i+1, now.Add(every) {
			if !p.heldUntil.IsZero() && !p.heldUntil.After(now) {
				p.count(p.heldUntil, 10*saveEntries, 2)
				syncs++
			}
			p.note(now, uint64(i)+2, 0, 0)
			longest = max(longest, p.heldUntil.Sub(now))
		}
		if syncs > wantSyncs || longest > saveWait || (longest > 0) != (every < saveGap) {
			t.Errorf("saves %v apart had %d syncs, and waited for up to %v", every, syncs, longest)
		}
	}
}
