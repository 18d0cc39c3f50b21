package transfer

import (
	"cmp"
	"errors"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wide"
)

// Send passes once over the keys after the given one, and calls send with each part of the state
// delta (R6). A part's bytes last until send returns. It skips what is only in blocks older than the gap.
func (s *Snapshot) Send(ask Ask, full bool, after string, send func(Part) error) error {
	ask.Clock = s.store.Retirements().Expand(ask.Clock)
	records := s.store.SoundRecords(keyAfter(after))
	if !full {
		records.Ignore(ask.Clock)
	}
	err := s.pass(records, ask, full, after, send)
	if store.IsHole(err) {
		return errors.Join(engine.ErrDamaged, err)
	}
	return err
}

// fewVersions of a narrow record always fit in one part.
const fewVersions = 64

// A pass is a state delta on its way out.
type pass struct {
	records *store.Records
	asked   causal.Cover
	split   store.Queued
	holes   []store.Range // that the offer has named
	listed  store.ConflictTable
	send    func(Part) error
	pace    budget.Pace

	part    Part
	keys    []string // of its deltas
	deltas  causal.ColumnWriter
	saved   int // by the envelopes in the part
	yieldAt int // records read for the part
}

// pass closes records.
func (s *Snapshot) pass(records *store.Records, ask Ask, full bool, after string, send func(Part) error) (err error) {
	named, err := s.named(ask, after)
	p := pass{
		records: records, split: ask.Split, send: send, deltas: causal.ColumnWriter{Origins: s.Clock.Origins()},
		asked: causal.Cover{Clock: ask.Clock}, holes: s.holes, listed: s.store.Conflicts(), pace: s.scheduler.Copy(),
	}
	var keys codec.Texts
	p.part.Read = records.SkipOld(named, partRecordsMax-1)
	for err == nil && records.Err() == nil && (records.Valid() || len(named) > 0) {
		var key string
		stored, wanted := records.Valid(), full
		if stored {
			key = keys.Of(records.PeekKey())
		}
		if len(named) > 0 && (!stored || named[0] <= key) {
			stored = stored && named[0] == key
			key, named, wanted = named[0], named[1:], true
		}
		skip := records.SkipOld
		if stored {
			skip, err = records.NextNew, p.addStored(key, wanted)
		} else {
			err = p.add(key, store.Record{})
		}
		p.part.Through = key
		if err == nil && (p.full() || p.part.Read >= partRecordsMax) {
			err = p.flush()
		}
		if p.part.Read >= p.yieldAt {
			p.yieldAt = p.part.Read + stepRecords
			p.pace.Yield()
		}
		p.part.Read += skip(named, partRecordsMax-1-p.part.Read)
	}
	if err := errors.Join(cmp.Or(err, p.check()), records.Close()); err != nil {
		return err
	}
	p.part.Last = true
	return p.sendPart()
}

// addStored adds the delta of the record that the walk stands at, if that is wanted or the asker lacks any of it.
func (p *pass) addStored(key string, wanted bool) error {
	p.part.Read++
	narrow := p.records.PeekNarrow()
	if narrow != nil && key != p.split.Key && p.goesWhole(narrow) {
		p.addDelta(&causal.Delta{Key: key, Header: narrow.Header, Lacked: narrow.Versions})
		p.part.Sent++
	} else if record := p.records.PeekAfter(narrow); wanted || p.lacksAny(record) {
		return p.add(key, record)
	}
	return nil
}

func (p *pass) addDelta(d *causal.Delta) {
	p.deltas.Add(*d)
	p.keys = append(p.keys, d.Key)
	for i := range d.Lacked {
		p.saved += wide.Length(d.Lacked[i].Value) - len(d.Lacked[i].Value)
	}
}

// goesWhole reports whether a record has a few versions, and the asker lacks them all.
// Most do, and go in half the time without a cursor. The bytes are the same.
func (p *pass) goesWhole(r *causal.Record) bool {
	for i := range r.Versions {
		if i == fewVersions || !p.lacks(r.Versions[i].Dot) {
			return false
		}
	}
	return len(r.Versions) > 0
}

func (p *pass) lacks(d causal.Dot) bool { return !p.asked.Covers(d) }

func (p *pass) lacksAny(record store.Record) bool {
	c := record.Cursor()
	for c.Valid() && !p.lacks(c.Head().Dot) {
		c.Next()
	}
	return c.Valid() || c.Header.HasSumBeyond(p.asked.Covers)
}

// add adds a record's delta. One that is larger than a part goes in several, each of some of its dots (R19).
func (p *pass) add(key string, record store.Record) error {
	c := record.Cursor()
	if key == p.split.Key {
		c.SkipThrough(p.split.Dot)
		c.Header = c.Header.ForLaterPiece()
	}
	for {
		page := c.Page(store.Limit{Bytes: PartBytesMax, Values: p.lacks})
		if err := p.records.Err(); err != nil {
			return err
		}
		d := causal.NewDelta(key, page, p.asked)
		if c.Valid() {
			d.Through = page.Last()
		}
		p.addDelta(&d)
		if !c.Valid() {
			p.part.Sent++
			return nil
		}
		c.Header = c.Header.ForLaterPiece()
		if err := p.flush(); err != nil {
			return err
		}
	}
}

func (p *pass) full() bool { return p.deltas.Size()+p.saved >= PartBytesMax }

// check fails if the walk has skipped keys that the offer did not name, since the asker would take them for unchanged or deleted.
func (p *pass) check() error {
	if len(store.Subtract(p.records.Holes().Ranges(), p.holes)) > 0 {
		return engine.ErrDamaged
	}
	return p.records.Err()
}

// flush checks and sends the part.
func (p *pass) flush() error {
	if err := p.check(); err != nil {
		return err
	}
	return p.sendPart()
}

func (p *pass) sendPart() (err error) {
	p.part.Deltas = p.deltas.Columns
	p.part.Conflicts, _ = listedAmong(p.listed, p.keys) // the asker's sweep finds any that damage has hidden
	p.pace.Wait(func() { err = p.send(p.part) })
	p.pace.Yield()
	p.part, p.keys, p.saved, p.yieldAt = Part{}, p.keys[:0], 0, 0
	p.deltas.Reset()
	return err
}
