package edge

import (
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// When the members have lost edits, an install takes those from the view, which may have had their last copies. The edge
// first keeps them for an operator, as orphans. It never writes them again by itself, since a lost delete may have followed.

// An Orphan is a write that the members no longer have. They may have lost it, or it may only have been replaced.
type Orphan struct {
	wire.Write
	Name   causal.Dot
	Author string
	Time   time.Time
	// Sums says that Value is no patch, but a JSON object of one writer's running sums, by their paths.
	Sums bool
}

func (o Orphan) save(b *db.Batch) {
	key := append(codec.AppendBool(orphanTable.label(o.Name), o.Sums), o.Key...)
	b.Put(key, append(codec.AppendBool(codec.AppendBytes(codec.AppendInt(nil, o.Time.UnixMilli()), o.Author), o.Delete), o.Value...))
}

func parseOrphan(key, value []byte) (Orphan, error) {
	k, r := codec.NewReader(key[labelBytes:]), codec.NewReader(value)
	o := Orphan{Name: parseLabel(key), Sums: k.Bool(), Time: time.UnixMilli(r.Int()), Author: string(r.Bytes())}
	o.Write = wire.Write{Key: string(k.Rest()), Delete: r.Bool(), Value: slices.Clone(r.Rest())}
	if k.Failed() || r.Failed() {
		return o, codec.ErrMalformed
	}
	return o, nil
}

// An orphanage stores orphans, a batch at a time.
type orphanage struct {
	*pull
	batch db.Batch
	bytes int
}

func (o *orphanage) add(orphan Orphan) error {
	const batchBytes = 256 << 10
	orphan.save(&o.batch)
	if o.bytes += writeBytes(orphan.Write); o.bytes < batchBytes {
		return nil
	}
	return o.flush()
}

func (o *orphanage) flush() error {
	b := o.batch
	if o.batch, o.bytes = (db.Batch{}), 0; b.Len() == 0 {
		return nil
	}
	return o.e.update(o.ctx, func() error {
		next := *o.e.state.Load()
		next.OrphanedAt = next.position + 1
		next.meta.save(&b)
		return o.e.commit(o.ctx, &b, next)
	})
}

// keepOrphans comes before the install of a commit that says Lost. givenUp has the operations that are about to be released for it.
func (p *pull) keepOrphans(commit wire.Commit, givenUp causal.Clock) error {
	kept, outbox, staged := orphanage{pull: p}, p.e.state.Load().outbox, p.comparison.staged
	sentAgain := func(label causal.Dot) bool {
		return outbox.holds(label) && !commit.Receipts.Covers(label) && p.e.hasWrites(label)
	}
	extremes := map[keyedStream]bool{}
	err := each(staged, viewTable.all(), func(key, value []byte) error {
		if !p.grant.prefixes.Hold(string(key)) || p.comparison.inHole(string(key)) {
			return nil
		}
		was, viewErr := readView(p.e.db.Tree, string(key))
		is, err := parseRecord(value[attemptBytes:])
		err = errors.Join(viewErr, err)
		was.Sums = p.e.unsentSums(string(key), was.Sums, is.Sums, sentAgain)
		for _, orphan := range orphansOf(string(key), was, is, commit) {
			if err == nil && !sentAgain(orphan.Name) {
				if err = kept.add(orphan); document.IsKey(orphan.Key) && mayHaveExtreme.Match(orphan.Value) {
					extremes[keyedStream{orphan.Key, orphan.Name.Origin}] = true
				}
			}
		}
		return err
	})
	leaving := streams{}
	for id, last := range givenUp {
		leaving[id] = stream{released: outbox[id].released, last: last}
	}
	for op, opErr := range operations(p.e.db.Tree, leaving) {
		err = errors.Join(err, opErr)
		for i := 0; i < len(op.Writes) && err == nil; i++ {
			var changed []byte
			if changed, err = staged.Get(viewTable.key(op.Writes[i].Key)); changed != nil && p.mayHaveLost(op.label, op.Writes[i].Key, changed) {
				err = kept.add(Orphan{Write: op.Writes[i], Name: op.label, Author: op.Author, Time: time.UnixMilli(op.time)})
			}
		}
	}
	return errors.Join(err, kept.flush(), p.stopThinning(extremes))
}

// mayHaveLost reports whether a key's staged record may lack a write that the view had. After a give-up, even unchanged ones are staged.
func (p *pull) mayHaveLost(label causal.Dot, key string, staged []byte) bool {
	was, viewErr := readView(p.e.db.Tree, key)
	is, err := parseRecord(staged[attemptBytes:])
	if viewErr != nil || err != nil {
		return true
	}
	counted := slices.ContainsFunc(is.Sums, func(sum causal.Count) bool { return sum.Dot.Origin == label.Origin && sum.Dot.Counter >= label.Counter })
	return !counted && !namesOf(is, func(*causal.Version) bool { return true }).Has(label) && !lookAlike(byName(was, nil), byName(is, nil))
}

// A keyedStream stands for one stream's writes of one key.
type keyedStream struct {
	key    string
	stream causal.Origin
}

var mayHaveExtreme = regexp.MustCompile(`(\$|\\u0024)m(ax|in)"`)

// stopThinning has the outbox thin no value of some streams and keys. It may have chosen those for better ones that are now orphans.
func (p *pull) stopThinning(lost map[keyedStream]bool) error {
	if len(lost) == 0 {
		return nil
	}
	strip := func(op operation) (changed bool) {
		for i, w := range op.Writes {
			op.Writes[i].Thins = slices.DeleteFunc(w.Thins, func(thin causal.VersionCut) bool { return lost[keyedStream{w.Key, thin.Dot.Origin}] })
			changed = changed || len(op.Writes[i].Thins) < len(w.Thins)
		}
		return changed
	}
	for seen, err := range operations(p.e.db.Tree, p.e.state.Load().outbox) {
		if err != nil || !strip(seen) { // the next update mends damage
			continue
		}
		err = p.e.store(p.ctx, func(b *db.Batch) error {
			op, err := readOperation(p.e.db.Tree, seen.label)
			if err = errors.Join(err, op.loadValues(p.e.db.Tree)); err == nil && strip(op) {
				op.save(b)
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
func (e *Edge) unsentSums(key string, sums, surviving causal.Counts, sentAgain func(causal.Dot) bool) (unsent causal.Counts) {
	for _, sum := range sums {
		for surviving.Find(sum.Path, sum.Dot.Origin).Dot.Counter == 0 && sentAgain(sum.Dot) {
			sum = causal.Counts(e.continuedBy(sum.Dot, key)).Find(sum.Path, sum.Dot.Origin)
		}
		if sum.Dot.Counter > 0 {
			unsent = append(unsent, sum)
		}
	}
	return unsent
}

// hasWrites reports whether an operation of the outbox can be read, and has not been emptied or set aside.
func (e *Edge) hasWrites(label causal.Dot) bool {
	op, err := e.readToSend(label)
	return err == nil && len(op.Writes) > 0
}

// orphansOf returns what an install takes from a record, unless the parent is known to have had that, and so to have replaced it.
// After a give-up, its clock shows nothing.
func orphansOf(key string, was, is causal.Record, commit wire.Commit) (orphans []Orphan) {
	left := namesOf(is, func(*causal.Version) bool { return true })
	for v := range was.All() {
		if !v.Tombstone && !left.Has(v.Name()) && (commit.GivenUp || !commit.Clock.Covers(v.Dot)) {
			write := wire.Write{Key: key, Value: liveValue(v)}
			if v.Cut != "" && write.Value == nil {
				continue
			}
			orphans = append(orphans, Orphan{Write: write, Name: v.Name(), Author: causal.ParseByline(v.Author).Name, Time: time.UnixMilli(v.Time)})
		}
	}
	sums := map[causal.Dot]map[string]int64{}
	for _, sum := range was.Sums.Keep(func(c causal.Count) bool { return !is.Sums.Covers(c) && !was.Offsets.Covers(c) }) {
		if sums[sum.Dot] == nil {
			sums[sum.Dot] = map[string]int64{}
		}
		sums[sum.Dot][sum.Path] = sum.Amount.Low
	}
	for name, amounts := range sums {
		text, _ := json.Marshal(amounts) // it always has a JSON form
		orphans = append(orphans, Orphan{Write: wire.Write{Key: key, Value: text}, Name: name, Time: time.Now(), Sums: true})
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
