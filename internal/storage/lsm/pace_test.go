package lsm

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// Every partition starts with nothing in L0, as after an import, and so all would fall due together.
func TestALargeTreeCompactsAtOneRateFromEarlyOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perWindow, perFlush = 12, churnKeys / 60 // as at the standard size
		var written []int64                            // in each window of flushes
		flushes, before := 0, int64(0)
		churn(t, 8*perWindow, perFlush, func(s *subject) {
			if flushes++; flushes%perWindow == 0 {
				now := s.opts.FS.(*meter).written.Load()
				written, before = append(written, now-before), now
			}
		})
		settled := (written[5] + written[6] + written[7]) / 3
		if slices.Max(written) > settled*6/5 || slices.Min(written[2:]) < settled*4/5 {
			t.Errorf("the windows wrote %d bytes", written)
		}
	})
}

// Flushes can be so small that the partitions grow too deep before their bytes fall due.
func TestALargeTreeDoesNotMeetItsBoundOnDepthAllAtOnce(t *testing.T) {
	for _, flushesPerBase := range []int{300, 150, 100} {
		synctest.Test(t, func(t *testing.T) {
			var sizes []int64
			churn(t, depthMax*3/2, churnKeys/flushesPerBase, func(s *subject) {
				if sizes = append(sizes, s.opts.FS.(*meter).written.Load()); s.current.depth > depthMax {
					t.Errorf("a partition has %d pieces", s.current.depth)
				}
			})
			const window = depthMax / 8
			var most int64
			for i := range sizes[window:] {
				most = max(most, sizes[i+window]-sizes[i]-int64(window*churnKeys/flushesPerBase*churnValueBytes))
			}
			share := float64(most) / (churnKeys * churnValueBytes)
			if share > 0.3 {
				t.Errorf("with flushes of 1/%d of the tree, %.2f of it was rewritten within %d of them", flushesPerBase, share, window)
			}
		})
	}
}

// Patches are small beside their documents, so a partition is as deep as it may be when L0 is only a third of its base.
func TestSmallEditsOfALargeTreeAreMergedWithEachOtherBeforeItsBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, amplification := churn(t, 5*depthMax, churnKeys/300, func(*subject) {}); amplification > 2.9 {
			t.Errorf("each value was written %.2f times", amplification)
		}
	})
}

// Members take the same edits. A queue beside the records once used up the head start that sets them apart.
func TestSmallTreesThatTakeTheSameEditsCompactAtDifferentFlushes(t *testing.T) {
	const records, phases = 1000, 8
	together := map[int]int{}
	for phase := range phases {
		synctest.Test(t, func(t *testing.T) {
			opts := options(vfstest.NewMem())
			opts.MemtableBytes, opts.Phase = 160<<10, float64(phase)/phases
			s, noise := newSubject(t, opts, 1), rand.NewChaCha8([32]byte{})
			set := func(n int) {
				value := make([]byte, 100)
				_, _ = noise.Read(value)
				s.Apply([]sstable.Entry{{Key: key(n), Value: value, Whole: true}})
			}
			for n := range records {
				set(1000 + n)
			}
			s.flush()
			must(t, s.Compact(t.Context()))
			s.Close()
			s.open(opts)
			for flushes := 1; ; flushes++ {
				for n := range records / 2 {
					set(1000 + 2*n)
				}
				set(flushes) // the queue
				s.flush()
				time.Sleep(time.Minute)
				synctest.Wait()
				if s.current.partitionOf(key(1000)).l0Tables == 0 {
					together[flushes]++
					return
				}
			}
		})
	}
	if slices.Max(slices.Collect(maps.Values(together))) > phases/4 {
		t.Errorf("by flush, this many compacted: %v", together)
	}
}

func TestAFlushIsSpreadOverTimeUnlessItIsAwaited(t *testing.T) {
	const keys, fillTime, foldTime = 20_000, 4 * time.Second, 10 * time.Microsecond
	for _, awaited := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			opts := options(vfstest.NewMem())
			opts.MemtableBytes = 64 << 20
			opts.MergeOperator = func(b []byte, changes [][]byte, whole bool) ([]byte, error) {
				time.Sleep(foldTime)
				return concatenate(b, changes, whole)
			}
			s := newSubject(t, opts, 1)
			for _, n := range rand.Perm(keys) {
				s.Apply([]sstable.Entry{{Key: key(n), Value: make([]byte, 100)}})
			}
			time.Sleep(fillTime)
			began, flush, want := time.Now(), s.Freeze(s.metadata()), fillTime*4/5
			if awaited {
				must(t, s.Await(t.Context(), flush))
				want = keys * foldTime
			}
			must(t, s.installed.Until(t.Context(), func() (bool, error) { return noted(s.Tree) == 1, nil }))
			if took := time.Since(began); took < want*9/10 || took > want*11/10 {
				t.Errorf("awaited %t: it took %s of fake time, want about %s", awaited, took, want)
			}
		})
	}
}

func TestAnAwaitedFlushSharesItsCoreWithEditsThatCome(t *testing.T) {
	opts := options(vfstest.NewMem())
	opts.MemtableBytes, opts.Budget = 64<<20, &budget.Budget{Cores: 1}
	s := newSubject(t, opts, 1)
	s.awaited.Add(1)
	rest := s.flushRest(newMemtable(&opts, nil))
	if d := rest(0); d != 0 {
		t.Errorf("with nothing else to do it rests for %s", d)
	}
	s.Apply([]sstable.Entry{{Key: key(0), Value: []byte("x")}})
	if d := rest(0); d != budget.Slice {
		t.Errorf("while edits come it rests for %s", d)
	}
}

func TestAFlushTakesLongerOnAFullCoreButEndsBeforeTheNext(t *testing.T) {
	const slices, filledIn = 1000, 15 * time.Second
	for idle, want := range map[float64]time.Duration{0.9: flushTimeMax, 0.05: filledIn * 4 / 5} {
		synctest.Test(t, func(t *testing.T) {
			opts := options(vfstest.NewMem())
			opts.Budget = &budget.Budget{Cores: 1}
			opts.Budget.Review(idle, time.Second)
			m := newMemtable(&opts, nil)
			m.filledIn, m.keys = filledIn, slices
			rest, began := newSubject(t, opts, 1).flushRest(m), time.Now()
			for taken := range slices {
				time.Sleep(budget.Slice)
				time.Sleep(rest(taken + 1))
			}
			if took := time.Since(began); (took - want).Abs() > want/100 {
				t.Errorf("with %.2f of the core idle it took %s of fake time, want %s", idle, took, want)
			}
		})
	}
}

// A member whose core is always full must not fill its disk, nor stop taking edits.
func TestACompactionWithNoSlackTakesMoreAsItFallsBehind(t *testing.T) {
	const keys, perFlush, flushTime, foldTime = 10_000, 500, 50 * time.Millisecond, 10 * time.Microsecond
	peakWith := func(idle float64) (peak int64, lastSpare float64) {
		synctest.Test(t, func(t *testing.T) {
			var slack budget.Budget
			opts := options(vfstest.NewMem())
			opts.Budget = &slack
			opts.MergeOperator = func(b []byte, changes [][]byte, whole bool) ([]byte, error) {
				time.Sleep(foldTime)
				return append(b, changes[len(changes)-1]...), nil
			}
			s, noise := newSubject(t, opts, 1), rand.NewChaCha8([32]byte{})
			for n := range 8 * keys {
				value := make([]byte, 100)
				_, _ = noise.Read(value)
				if s.Apply([]sstable.Entry{{Key: key(n * 7919 % keys), Value: value}}); n%perFlush == 0 {
					s.flush()
					time.Sleep(flushTime)
					if spare := slack.Review(idle, flushTime); n >= 6*keys {
						lastSpare += spare / (2 * keys / perFlush)
					}
					peak = max(peak, s.Size())
				}
			}
		})
		return peak, lastSpare
	}
	roomy, _ := peakWith(1)
	full, spare := peakWith(0)
	if spare > 0.02 {
		t.Errorf("with no idle time and its compaction late, %.2f of the core counted as spare", spare)
	}
	if full <= roomy*21/20 || full > roomy*5/4 {
		t.Errorf("the tree grew to %d bytes with slack, and to %d with none", roomy, full)
	}
}
