package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
)

// shareOld gives a holder and a hub a value, which the hub has in a table that can be spoilt. The writer has replaced it since.
func shareOld(t *testing.T) (holder, hub, writer *depot) {
	holder, hub, writer = newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	writer.overwrite("old")
	writer.surround("spoilt")
	hub.transfer(writer)
	holder.transfer(writer)
	writer.overwrite("new")
	return holder, hub, writer
}

// A rottingWorld has depots whose tables are spoilt, and that pass on their holes. It knows what each write has replaced.
type rottingWorld struct {
	depots []*depot
	writes []worldWrite
	failed []string // tables
	pieced *int
}

type worldWrite struct {
	key      string
	dot      causal.Dot
	replaced causal.Context
}

var rottingKeys = []string{"wagon/1", "wagon/2", "wagon/3"}

func (w *rottingWorld) any(t *rapid.T) *depot { return rapid.SampledFrom(w.depots).Draw(t, "depot") }

func (w *rottingWorld) others(d *depot) []*depot {
	return slices.DeleteFunc(slices.Clone(w.depots), func(other *depot) bool { return other == d })
}

// Write may carry its context from another depot. It writes so often that ancestors do not always tell of the removal.
func (w *rottingWorld) Write(t *rapid.T) {
	d, reader, key := w.any(t), w.any(t), rapid.SampledFrom(rottingKeys).Draw(t, "key")
	for range rapid.SampledFrom([]int{1, 1, 3}).Draw(t, "times") {
		if d.scrub(); d.store.Holes().Hold(key) || reader.store.Holes().Hold(key) {
			return
		}
		seen := reader.get(key).Context
		dot := d.write(Op{Key: key, Value: []byte("x"), Context: seen})[0].Dot
		w.writes, reader = append(w.writes, worldWrite{key, dot, seen}), d
	}
}

func (w *rottingWorld) WriteAgain(t *rapid.T) { w.Write(t) }

func (w *rottingWorld) Replay(t *rapid.T) { w.any(t).replay(w.any(t)) }

func (w *rottingWorld) Flush(t *rapid.T) { d := w.any(t); must(t, d.store.Flush(d.ctx)) }

func (w *rottingWorld) Compact(t *rapid.T) { w.any(t).compact() }

// Stabilise raises a watermark as far as every depot has come.
func (w *rottingWorld) Stabilise(t *rapid.T) {
	d := w.any(t)
	stable := d.Clock()
	for _, other := range w.depots {
		if stable.Meet(other.whole()); other.Damage().Any() {
			return
		}
	}
	must(t, d.RaiseWatermark(d.ctx, stable))
}

func (w *rottingWorld) Sweep(t *rapid.T) { w.any(t).sweepRetiring() }

// Rot spoils one table of records.
func (w *rottingWorld) Rot(t *rapid.T) {
	d, nth := w.any(t), rapid.IntRange(0, 3).Draw(t, "table")
	for _, path := range slices.Backward(d.tables()) {
		data, _ := disk.ReadFile(d.files, path)
		at := strings.Index(string(data), "rwagon/")
		if at < 0 || at > 16 {
			continue
		} else if nth--; nth >= 0 {
			continue
		}
		if f, err := d.files.OpenReadWrite(path); err == nil { // or a compaction has just taken it
			_, err = f.WriteAt([]byte{'?'}, int64(at))
			must(t, errors.Join(err, f.Close()))
		}
		break
	}
	d.scrub()
}

// live returns the versions of a key that a clock covers, and that nothing which it covers has replaced.
func (w *rottingWorld) live(key string, clock causal.Clock) (dots []causal.Dot) {
	for _, write := range w.writes {
		if write.key == key && clock.Covers(write.dot) && !slices.ContainsFunc(w.writes, func(later worldWrite) bool {
			return clock.Covers(later.dot) && later.replaced.Seen.Has(write.dot)
		}) {
			dots = append(dots, write.dot)
		}
	}
	slices.SortFunc(dots, causal.Dot.Compare)
	return dots
}

// left returns the versions that a depot can read, in a hole too.
func (d *depot) left(key string) (dots []causal.Dot) {
	records := d.store.SoundRecords(key)
	defer records.Close()
	if records.Valid() && records.Key() == key {
		whole, _ := records.Peek().Narrow()
		for _, v := range whole.Versions {
			dots = append(dots, v.Dot)
		}
	}
	return dots
}

func (w *rottingWorld) Check(t *rapid.T) {
	for _, d := range w.depots {
		for _, key := range rottingKeys {
			if got, want := d.left(key), w.live(key, d.whole()); !d.store.Holes().Hold(key) && !slices.Equal(got, want) {
				t.Fatalf("member %d has %v of %s, and should have %v", d.opts.Member, got, key, want)
			}
		}
	}
}
