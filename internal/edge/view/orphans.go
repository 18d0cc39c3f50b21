package view

import (
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/edge/wire"
)

// When the members have lost edits, an install takes those from the view, which may have had their last copies. The
// edge first keeps them for an operator, as orphans. It never writes them again by itself, since a lost delete may
// have followed.

// An orphanage stores orphans, a batch at a time.
type orphanage struct {
	*pull
	batch []local.Orphan
	bytes int
}

func (o *orphanage) add(orphan local.Orphan) error {
	const batchBytes = 256 << 10
	orphan.Value = slices.Clone(orphan.Value) // or it would pin its whole record
	o.batch = append(o.batch, orphan)
	if o.bytes += outbox.WriteBytes(orphan.Write); o.bytes < batchBytes {
		return nil
	}
	return o.flush()
}

func (o *orphanage) flush() error {
	batch := o.batch
	if o.batch, o.bytes = nil, 0; len(batch) == 0 {
		return nil
	}
	return o.Store.Change(o.ctx, func(tx *local.Tx) error {
		for _, orphan := range batch {
			tx.KeepOrphan(orphan)
		}
		return nil
	})
}

// keepOrphans comes before the install of a commit that says Lost. givenUp has the operations that are about to be
// released for it.
func (p *pull) keepOrphans(commit wire.Commit, givenUp causal.Clock) error {
	kept, box, staged := orphanage{pull: p}, p.Store.State().Outbox, p.comparison.staged
	sentAgain := func(label causal.Dot) bool {
		if !box.Streams.Holds(label) || commit.Receipts.Covers(label) {
			return false
		}
		op, err := p.Store.State().Outbox.ReadToSend(p.Store.Tables, label)
		return err == nil && len(op.Writes) > 0
	}
	extremes := map[keyedStream]bool{}
	err := local.Each(staged, local.ViewTable.All(), func(key, value []byte) error {
		if !p.grant.Prefixes.Hold(string(key)) || p.comparison.inHole(string(key)) {
			return nil
		}
		was, viewErr := p.Store.Tables.View(string(key))
		is, err := overlay.ParseRecord(value[attemptBytes:])
		err = errors.Join(viewErr, err)
		was.Sums = unsentSums(p.Store.Tables, string(key), was.Sums, is.Sums, sentAgain)
		for _, orphan := range orphansOf(string(key), was, is, commit, time.Now()) {
			if err == nil && !sentAgain(orphan.Name) {
				if err = kept.add(orphan); document.IsKey(orphan.Key) && mayHaveExtreme.Match(orphan.Value) {
					extremes[keyedStream{orphan.Key, orphan.Name.Origin}] = true
				}
			}
		}
		return err
	})
	for op, opErr := range box.Streams.Through(givenUp).InOrder(p.Store.Tables) {
		err = errors.Join(err, opErr)
		for i := 0; i < len(op.Writes) && err == nil; i++ {
			var changed []byte
			if changed, err = staged.Get(local.ViewTable.Key(op.Writes[i].Key)); changed != nil && p.mayHaveLost(op.Label, op.Writes[i].Key, changed) {
				err = kept.add(local.Orphan{Write: op.Writes[i], Name: op.Label, Author: op.Author, Time: time.UnixMilli(op.Time)})
			}
		}
	}
	return errors.Join(err, kept.flush(), p.stopThinning(extremes))
}

// mayHaveLost reports whether a key's staged record may lack a write that the view had. After a give-up, even unchanged
// ones are staged.
func (p *pull) mayHaveLost(label causal.Dot, key string, staged []byte) bool {
	was, viewErr := p.Store.Tables.View(key)
	is, err := overlay.ParseRecord(staged[attemptBytes:])
	if viewErr != nil || err != nil {
		return true
	}
	counted := slices.ContainsFunc(is.Sums,
		func(sum causal.Count) bool { return sum.Dot.Origin == label.Origin && sum.Dot.Counter >= label.Counter })
	return !counted && !overlay.NamesOf(is, func(*causal.Version) bool { return true }).Has(label) &&
		!overlay.LookAlike(overlay.ByName(was, nil), overlay.ByName(is, nil))
}

// A keyedStream stands for one stream's writes of one key.
type keyedStream struct {
	key    string
	stream causal.Origin
}

var mayHaveExtreme = regexp.MustCompile(`(\$|\\u0024)m(ax|in)"`)

// stopThinning has the outbox thin no value of some streams and keys. It may have chosen those for better ones that are
// now orphans.
func (p *pull) stopThinning(lost map[keyedStream]bool) error {
	if len(lost) == 0 {
		return nil
	}
	thinsLost := func(key string, stream causal.Origin) bool { return lost[keyedStream{key, stream}] }
	for seen, err := range p.Store.State().Outbox.Streams.InOrder(p.Store.Tables) {
		if err != nil || !seen.DropThins(thinsLost) { // the next update mends damage
			continue
		}
		err = p.Store.Change(p.ctx, func(tx *local.Tx) error {
			op, err := outbox.Read(p.Store.Tables, seen.Label)
			if err == nil && op.DropThins(thinsLost) {
				tx.PutOperation(op)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// unsentSums takes each of a key's running sums back to before the increments that are sent again.
// It leaves a sum of which the members have the beginning, since those increments then carry in all of it.
func unsentSums(
	from outbox.Source, key string, sums, surviving causal.Counts, sentAgain func(causal.Dot) bool,
) (unsent causal.Counts) {
	for _, sum := range sums {
		for surviving.Find(sum.Path, sum.Dot.Origin).Dot.Counter == 0 && sentAgain(sum.Dot) {
			sum = causal.Counts(continuedBy(from, sum.Dot, key)).Find(sum.Path, sum.Dot.Origin)
		}
		if sum.Dot.Counter > 0 {
			unsent = append(unsent, sum)
		}
	}
	return unsent
}

// continuedBy returns a key's running sums that an operation adds to. One that cannot be read has none.
func continuedBy(from outbox.Source, label causal.Dot, key string) (sums []causal.Count) {
	op, _ := from.Head(label)
	for _, w := range op.Writes {
		if len(w.Offsets) > 0 && w.Key == key {
			w.Value, _ = from.Value(label, w.Key)
			sums = append(sums, w.Continued(label)...)
		}
	}
	return sums
}

// orphansOf returns what an install takes from a record, unless the parent is known to have had that, and so to have
// replaced it. After a give-up, its clock shows nothing.
func orphansOf(key string, was, is causal.Record, commit wire.Commit, now time.Time) (orphans []local.Orphan) {
	left := overlay.NamesOf(is, func(*causal.Version) bool { return true })
	for v := range was.All() {
		if !v.Tombstone && !left.Has(v.Name()) && (commit.GivenUp || !commit.Clock.Covers(v.Dot)) {
			write := wire.Write{Key: key, Value: liveValue(v)}
			if v.Cut != "" && write.Value == nil {
				continue
			}
			orphans = append(orphans, local.Orphan{Write: write, Name: v.Name(),
				Author: causal.ParseByline(v.Author).Name, Time: time.UnixMilli(v.Time)})
		}
	}
	sums := map[causal.Dot]map[string]int64{}
	lost := func(c causal.Count) bool { // a parent that covers a sum has only dropped it, once it was spent
		return !is.Sums.Covers(c) && !was.Offsets.Covers(c) && (commit.GivenUp || !commit.Clock.Covers(c.Dot))
	}
	for _, sum := range was.Sums.Keep(lost) {
		if sums[sum.Dot] == nil {
			sums[sum.Dot] = map[string]int64{}
		}
		sums[sum.Dot][sum.Path] = sum.Amount.Low
	}
	for name, amounts := range sums {
		text, _ := json.Marshal(amounts) // it always has a JSON form
		orphans = append(orphans, local.Orphan{Write: wire.Write{Key: key, Value: text}, Name: name, Time: now, Sums: true})
	}
	return orphans
}

// liveValue leaves out the parts that have been cut from a patch, since the view may have only placeholders for them.
func liveValue(v *causal.Version) []byte {
	if v.Cut == "" {
		return v.Value
	}
	patch, _, err := document.Remainder(*v, nil)
	if err != nil { // so it has never been shrunk
		return v.Value
	}
	return patch
}
