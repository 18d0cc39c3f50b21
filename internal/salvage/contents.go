package salvage

import (
	"bytes"
	"cmp"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// Release 1.0 kept no hashes, and a backup of release 1.1 has only the last. Such a folder's own edits are compared
// with the cluster's by what they wrote: the key, the millisecond, and the value, a patch's live parts or the running sum.
//
//   - If any differs, the origin has forked.
//   - Otherwise those up to the last that is alike are common, and those that the cluster has never had are unsent.
//   - Only those between are suspect. The cluster has replaced each, or has had another life's in its place.

// tracesMax is how many of an origin's last edits are compared.
const tracesMax = 64

// A trace is what the replica still has of one edit.
type trace struct {
	key string
	dot causal.Dot
	// time is zero for an earlier salvage's copy, whose value may have only some of a patch's fields.
	time  int64
	value []byte
	cut   causal.Cut
	sum   *causal.Count // in place of a value
}

// judgeByContents returns an origin's suspect dots, if just one folder has gone further in it than the cluster, or none has
// and its member's has gone as far. That folder must have no hashes of it, and nothing may show a fork.
func (r *run) judgeByContents(origin causal.Origin) (suspects causal.DotSet, judged bool, _ error) {
	head, common := r.Replica.Head(origin), r.certain(origin)
	var f *folder
	for _, other := range r.folders {
		if other.tips[origin].Counter > head.Counter && f != nil {
			return nil, false, nil
		} else if other.tips[origin].Counter > head.Counter {
			f = other
		}
	}
	level := func(own *folder) bool {
		return own.Member == origin.Member() && own.tips[origin].Counter == head.Counter
	}
	if i := slices.IndexFunc(r.folders, level); f == nil && i >= 0 {
		f = r.folders[i]
	}
	if f == nil || f.store == nil || f.loose || !f.clock.Covers(head.Dot) || f.store.HashHistory.Short(f.tips[origin].Dot) != 0 ||
		slices.ContainsFunc(r.folders, func(other *folder) bool {
			return other != f && other.Member == origin.Member() && other.tips[origin].Counter > common
		}) {
		return nil, false, nil
	}
	traces, err := r.lastTraces(causal.Range{Origin: origin, After: common, Through: f.tips[origin].Counter})
	if err != nil {
		return nil, false, err
	}
	forked := false
	err = r.compareTraces(f, head, traces, func(d causal.Dot, finding causal.Finding) {
		if forked = forked || finding == causal.Forked; finding == causal.Same {
			common = max(common, d.Counter)
		}
	})
	if common < head.Counter {
		suspects = causal.DotSet{{Origin: origin, After: common, Through: head.Counter}}
	}
	return suspects, !forked, err
}

// lastTraces goes through all the replica's records, for the last of some dots that have left a trace.
func (r *run) lastTraces(dots causal.Range) (traces []trace, err error) {
	for from := firstKey; from != "" && err == nil; {
		err = r.Replica.Records(from, func(records *store.Records, _ *causal.Frontier) (err error) {
			for read := 0; records.Valid() && read < pageKeys && err == nil; read++ {
				if traces, err = r.appendTraces(traces, records.Key(), records.Peek(), causal.DotSet{dots}); len(traces) > tracesMax {
					slices.SortFunc(traces, func(a, b trace) int { return b.dot.Compare(a.dot) })
					traces, dots.After = traces[:tracesMax], traces[tracesMax-1].dot.Counter-1
				}
				records.Next()
			}
			if from = ""; records.Valid() {
				from = records.Key()
			}
			return cmp.Or(err, r.pause())
		})
	}
	return traces, err
}

func (r *run) appendTraces(traces []trace, key string, stored store.Record, dots causal.DotSet) ([]trace, error) {
	k := &record{run: r, key: key}
	mine, err := k.read(nil, stored, nil)
	for _, sum := range mine.Sums {
		if dots.Has(sum.Dot) {
			traces = append(traces, trace{key: key, dot: sum.Dot, time: sum.Time, sum: &sum})
		}
	}
	for _, v := range mine.Versions {
		t := trace{key: key, dot: v.Dot, time: v.Time, cut: v.Cut}
		if label := v.Name(); label != v.Dot && label.IsCopyLabel() {
			t.dot, t.time = label.Original(), 0
		}
		if v.Tombstone || !dots.Has(t.dot) {
			continue
		} else if value, err := k.load(v, stored); err == nil {
			t.value = bytes.Clone(value)
			traces = append(traces, t)
		} else if !undecodable(err) {
			return nil, err
		}
	}
	return traces, err
}

// compareTraces reports what a folder's store and its old log say of each trace, and what that log says of the cluster's head.
func (r *run) compareTraces(f *folder, head causal.Head, traces []trace, found func(causal.Dot, causal.Finding)) error {
	var wanted []causal.Range
	for _, t := range traces {
		wanted = append(wanted, causal.Only(t.dot))
		if within(f.unreadable, t.key) {
			continue
		}
		theirs, err := f.store.Get(t.key)
		if err != nil {
			return err
		}
		if v := find(&theirs, t.dot); v != nil {
			t.cut = t.cut.With(v.Cut)
			found(t.dot, r.compareTrace(t, v.Time, causal.Edit{Key: t.key, Value: v.Value, Sums: theirs.Sums}))
		}
	}
	for b, err := range r.oldBatches(f, causal.NewDotSet(wanted...)) {
		if err != nil {
			return err
		} else if b.First.Origin != head.Origin {
			continue
		}
		found(head.Dot, judgeByBatch(b, head))
		for _, t := range traces {
			if b.First.Counter <= t.dot.Counter && t.dot.Counter <= b.Last().Counter {
				found(t.dot, r.compareTrace(t, b.Time, b.Edits[t.dot.Counter-b.First.Counter]))
			}
		}
	}
	return nil
}

// compareTrace compares one with the edit that a folder has under its dot.
func (r *run) compareTrace(t trace, time int64, e causal.Edit) causal.Finding {
	if e.Key != t.key || t.time != 0 && t.time != time {
		return causal.Forked
	}
	if t.sum != nil {
		i := slices.IndexFunc(e.Sums, func(c causal.Count) bool { return c.Path == t.sum.Path && c.Dot == t.dot })
		if i < 0 {
			return causal.Unknown
		} else if e.Sums[i].Amount == t.sum.Amount {
			return causal.Same
		}
		return causal.Forked
	}
	switch value, err := r.codec.Decode(e.Value); {
	case len(e.Value) == 0 || err != nil:
		return causal.Unknown
	case bytes.Equal(value, t.value):
		return causal.Same
	case !document.IsKey(t.key):
		return causal.Forked
	case t.time == 0:
		return causal.Unknown
	default:
		return compareLiveParts(t, value)
	}
}

// compareLiveParts compares two patches by what is left under the trace's cut, since either may have been purged of the rest.
func compareLiveParts(t trace, patch []byte) causal.Finding {
	mine, _, myErr := document.Remainder(causal.Version{Dot: t.dot, Value: t.value, Cut: t.cut}, nil)
	theirs, _, theirErr := document.Remainder(causal.Version{Dot: t.dot, Value: patch, Cut: t.cut}, nil)
	switch {
	case myErr != nil || theirErr != nil || !bytes.Equal(mine, theirs):
		return causal.Forked
	case mine == nil:
		return causal.Unknown
	}
	return causal.Same
}
