package migrate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
)

// A sink takes the converted records, in key order.
type sink interface {
	// put takes a record, or some of a wide one. A settled record holds nothing that any member lacks.
	put(key string, c causal.Change, settled, more bool) error
	// enqueue notes a tombstone that is not stable.
	enqueue(d causal.Dot, key string) error
	// recheck notes the versions that a key's removals are waiting for.
	recheck(key string, awaited causal.DotSet) error
}

// A converter passes once over the old records, the pending removals and the log's tail, which are all in key order.
type converter struct {
	*source
	out    sink
	report func(records int64)

	values       *envelope.Codec
	dictionaries map[envelope.ID]*envelope.Dictionary
	records      int64

	// These are of the key in hand.
	record   oldRecord
	removals []removal
	versions []oldVersion
	adds     []causal.Version
}

// reportEvery is a few milliseconds' worth of records.
const reportEvery = 4096

func (s *source) newConverter(out sink, report func(records int64)) *converter {
	c := &converter{source: s, out: out, report: report, record: oldRecord{}, dictionaries: map[envelope.ID]*envelope.Dictionary{}}
	c.values = envelope.NewCodec(c.dictionary)
	return c
}

// convert returns how many records it has given to out.
func (s *source) convert(ctx context.Context, out sink, report func(records int64)) (int64, error) {
	c := s.newConverter(out, report)
	side, err := s.soundSide(oldPending)
	if err != nil && !s.salvaging {
		return 0, refusedIfDamaged(err)
	}
	records, pending := s.walk(s.salvaging, oldRecords), s.walk(s.salvaging, side, oldPending)
	err = errors.Join(c.pass(ctx, records, pending), records.Close(), pending.Close())
	s.suspect = store.Union(append(s.suspect, store.Holes(records.Holes()).Records()...))
	return c.records, refusedIfDamaged(err)
}

func (c *converter) pass(ctx context.Context, records, pending *lsm.Walk) error {
	edits := c.tail.edits
	for read := 0; records.Err() == nil && pending.Err() == nil; read++ {
		if read%reportEvery == 0 {
			if c.report(c.records); ctx.Err() != nil {
				return context.Cause(ctx)
			}
		}
		key, found := nextKey(records, pending, edits)
		if !found {
			break
		}
		var unread error
		c.removals = c.removals[:0]
		stored := records.Valid() && string(records.Key()[1:]) == key
		if stored {
			unread = c.fold(records)
		}
		for ; pending.Valid(); pending.Next() {
			of, m, err := readPending(pending.Value())
			if err != nil {
				return err
			} else if of != key {
				break
			}
			c.removals = append(c.removals, m)
		}
		for ; len(edits) > 0 && string(edits[0].key) == key; edits = edits[1:] {
			c.removals = append(c.removals, edits[0].applyTo(c.record)...)
		}
		if err := c.doubt(key, unread); err != nil {
			return err
		} else if key != oldRetireKey && key != oldLossKey {
			if err := c.convertRecord(key); err != nil {
				return err
			}
		}
		if c.reset(); stored {
			records.Next() // only now, since the versions' values are the walk's
		}
	}
	return nil
}

func (c *converter) reset() {
	const keptMax = 64 // clearing a map takes as long as it has ever been large
	if clear(c.record); cap(c.versions) > keptMax {
		c.record, c.versions, c.adds = oldRecord{}, nil, nil
	}
}

func nextKey(records, pending *lsm.Walk, edits []tailEdit) (key string, found bool) {
	offer := func(next string) {
		if !found || next < key {
			key, found = next, true
		}
	}
	if records.Valid() {
		offer(string(records.Key()[1:]))
	}
	if pending.Valid() {
		next, _, _ := readPending(pending.Value()) // the caller meets any error
		offer(next)
	}
	if len(edits) > 0 {
		offer(string(edits[0].key))
	}
	return key, found
}

// fold reads the record at which a walk stands.
func (c *converter) fold(records *lsm.Walk) error {
	long := records.Long()
	if long == nil {
		return c.record.fold(codec.NewReader(records.Value()), nil)
	}
	long.Close() // the walk has its files
	for _, operand := range long.Operands {
		if err := c.record.foldWide(operand); err != nil {
			return err
		}
	}
	return nil
}

// doubt takes the reason why a key cannot be converted exactly, if there is one. Salvage then only lists that key.
func (c *converter) doubt(key string, why error) error {
	step := stepRepair
	switch {
	case errors.Is(why, errUnstableFold), errors.Is(why, errNumberedRemoval):
		step = stepWait
	case errors.Is(why, errDoubtfulFold):
		step = stepSetCounter
	case !isDamage(why):
		return why
	}
	c.suspect = append(c.suspect, store.Range{From: key, To: key + "\x00"})
	if document.IsKey(key) {
		return c.refuse(fmt.Errorf("in the document %q, %w", strings.TrimPrefix(key, document.Prefix), why), step)
	}
	return c.refuse(fmt.Errorf("at the key %q, %w", key, why), step)
}

// convertRecord gives the key in hand to the sink, unless nothing is left of it.
func (c *converter) convertRecord(key string) error {
	bans, awaited, err := c.carryOutRemovals()
	if err := c.doubt(key, err); err != nil {
		return err
	} else if len(awaited) > 0 {
		if err := c.out.recheck(key, awaited); err != nil {
			return err
		}
	}
	c.versions = c.record.inOrder(c.versions[:0])
	settled := !slices.ContainsFunc(c.versions, func(v oldVersion) bool { return !c.stable(v.Dot) })
	header := causal.Header{Bans: bans}
	if !settled {
		// The lines of ancestors are dropped, so nothing says what these versions have replaced. A context will cover
		// all that its replica has up to the floor, and every edit of release 1.x counts as having stamp zero.
		header.Floor = 1
	}

	// The header is written first, and needs every version. So the values of a wide record are read twice, and never held.
	wide := slices.ContainsFunc(c.versions, func(v oldVersion) bool { return v.stored != nil })
	var counters []counterPart
	c.adds = c.adds[:0]
	for i := range c.versions {
		v, parts, err := c.convertVersion(key, &c.versions[i])
		if err := c.doubt(key, err); err != nil {
			return err
		}
		if counters = append(counters, parts...); wide {
			v.Value = nil
		}
		if !v.Tombstone || !settled {
			c.versions[len(c.adds)], c.adds = c.versions[i], append(c.adds, v)
		}
	}
	if err := c.doubt(key, c.fillTable(key, &header, counters)); err != nil {
		return err
	} else if len(c.adds) == 0 && header.Empty() {
		return nil
	}
	c.records++
	return c.write(key, header, settled && len(bans) == 0, wide)
}

func (c *converter) write(key string, header causal.Header, settled, wide bool) error {
	for _, v := range c.adds {
		if v.Tombstone && !c.stable(v.Dot) {
			if err := c.out.enqueue(v.Dot, key); err != nil {
				return err
			}
		}
	}
	if !wide || len(c.adds) == 0 {
		return c.out.put(key, causal.Change{Header: header, Adds: c.adds}, settled, false)
	}
	for i := range c.adds {
		v, _, err := c.convertVersion(key, &c.versions[i])
		if err := c.doubt(key, err); err != nil {
			return err
		} else if err := c.out.put(key, causal.Change{Header: header, Adds: []causal.Version{v}}, settled, i+1 < len(c.adds)); err != nil {
			return err
		}
	}
	return nil
}

var errNumberedRemoval = errors.New("a write waits for a recovered edit that has not reached this member")

// carryOutRemovals applies the removals of the tail and of the table. Those whose versions have yet to come become bans.
func (c *converter) carryOutRemovals() (bans causal.Bans, awaited causal.DotSet, err error) {
	var chosen map[causal.Scope][]causal.Range
	for _, m := range c.removals {
		if c.record.remove(m, len(c.renames) > 0); c.covers(m.dot) {
			continue
		}
		stay, scopes := m.cut.split()
		if m.cut == "" {
			scopes = []causal.Scope{causal.Everything}
		} else if stay != "" { // its origin had that version as a copy. A ban cannot name parts by number
			err = errNumberedRemoval
		}
		for _, scope := range scopes {
			if chosen == nil {
				chosen = map[causal.Scope][]causal.Range{}
			}
			chosen[scope], awaited = append(chosen[scope], causal.Only(m.dot)), append(awaited, causal.Only(m.dot))
		}
	}
	for scope, dots := range chosen {
		bans = append(bans, causal.Ban{Scope: scope, Selection: causal.Selection{Dots: causal.NewDotSet(dots...)}})
	}
	slices.SortFunc(bans, func(a, b causal.Ban) int { return a.Scope.Compare(b.Scope) })
	return bans, causal.NewDotSet(awaited...), err
}

// convertVersion returns a tombstone with any error. A patch loses its counters, whose parts it returns, and has its cuts by number.
func (c *converter) convertVersion(key string, old *oldVersion) (v causal.Version, _ []counterPart, err error) {
	v = old.Version
	tombstone := causal.Version{Dot: v.Dot, Time: v.Time, Author: v.Author, Tombstone: true}
	if v.Value, err = old.load(); err != nil || v.Tombstone {
		return tombstone, nil, err
	} else if !document.IsKey(key) {
		c.noteDictionary(key, v.Value)
		return v, nil, nil
	}
	value, err := c.values.Decode(v.Value)
	if err != nil {
		return tombstone, nil, fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	patch, err := parseOldPatch(old, value)
	if err != nil {
		return tombstone, nil, err
	}
	if slices.Contains(patch.live, false) || len(patch.live) == 0 {
		v.Apply(causal.CutParts(len(patch.live), func(part int) bool { return !patch.live[part] }))
	}
	if !v.Tombstone && len(patch.text) < len(value) {
		id, _ := envelope.DictionaryOf(v.Value)
		v.Value = c.values.Append(nil, patch.text, c.dictionaries[id])
	}
	return v, patch.counters, nil
}

// noteDictionary keeps a dictionary for the patches that need it. Reserved keys come before all others.
func (c *converter) noteDictionary(key string, value []byte) {
	if key[0] == 0 && key == replica.DictionaryKey(envelope.IDOf(value)) {
		if d, err := envelope.ParseDictionary(bytes.Clone(value)); err == nil {
			c.dictionaries[d.ID] = d
		}
	}
}

// dictionary falls back on a dictionary's file, since its record may have been lost.
func (c *converter) dictionary(id envelope.ID) (*envelope.Dictionary, error) {
	if c.dictionaries[id] == nil {
		record, _ := disk.ReadFile(c.files, c.files.PathJoin(c.dir, replica.DictionariesDir, id.String())) // its hash judges it
		c.noteDictionary(replica.DictionaryKey(id), record)
	}
	if d := c.dictionaries[id]; d != nil {
		return d, nil
	}
	return nil, fmt.Errorf("%w without dictionary %s", envelope.ErrUndecodable, id)
}

// fillTable gives a header the counter table of a record's parts.
func (c *converter) fillTable(key string, h *causal.Header, parts []counterPart) (err error) {
	var table counterTable
	for _, counter := range oldCounters(parts) {
		if failure := table.add(counter, c.stable); failure != nil && err == nil {
			err = fmt.Errorf("at the field %q, %w", counter.path, failure)
		}
	}
	slices.SortFunc(table.sums, causal.Count.Compare)
	slices.SortFunc(table.offsets, causal.Count.Compare)
	if h.Sums, h.Offsets = table.sums, table.offsets; table.folds.weight > 0 {
		c.note(!errors.Is(err, errUnstableFold), table.folds.weight, codec.AppendFixed([]byte(key), table.folds.digest))
	}
	return err
}
