package replica

import (
	"context"
	"errors"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// A wide record cannot be replaced in one step. It is patched, a page of dots at a time, while
// its hole still hides it. Edits keep a patched page right, as they do any sound record (R19).

// Unfinished reports whether the answers had only the start of a record. Install then leaves its hole.
func (p *Repair) Unfinished() bool { return p.through != causal.LastDot || p.morePending != "" }

// piecemeal reports whether the answers are of only some of one record's dots.
func (p *Repair) piecemeal() bool { return p.Unfinished() || p.Ask.After != causal.Dot{} }

// Continue makes an unfinished repair, which has been installed, into that of the record's next dots.
func (p *Repair) Continue(ctx context.Context) error {
	if err := p.lock(ctx); err != nil {
		return err
	}
	defer p.r.lock.Unlock()
	if p.morePending != "" {
		p.Ask.AfterPending = p.morePending
	} else {
		p.Ask.After = p.through
	}
	p.begin()
	return nil
}

// patchWide patches the range's records that are wide here or came in pieces, and returns their keys.
func (p *Repair) patchWide(ctx context.Context) (patched map[string]bool, err error) {
	// Whoever last raised the clock has committed by the time the write lock is free.
	if err := p.lock(ctx); err != nil {
		return nil, err
	}
	held := p.r.store.Remnants(p.Ask.From)
	if !p.patching {
		p.reapplied = p.r.damage.reapplied
	}
	p.r.lock.Unlock()
	patched = map[string]bool{}
	for ; err == nil && held.Valid() && p.Ask.Holds(held.Key()); held.Next() {
		record := held.Peek()
		if _, narrow := record.Narrow(); !narrow || p.piecemeal() {
			patched[held.Key()], err = true, p.patch(held.Key(), record)
		}
	}
	if err == nil && p.piecemeal() && len(patched) == 0 {
		patched[p.Ask.From], err = true, p.patch(p.Ask.From, store.Record{})
	}
	return patched, errors.Join(err, held.Close())
}

// patch makes the dots that the answers speak of, in one record, what they should be. It reads
// the record without the write lock: what it holds can only have been removed since, which the repair remembers.
func (p *Repair) patch(key string, record store.Record) error {
	if p.known = p.r.store.Unlayer(store.Range{From: key, To: keyAfter(key)}, p.known); p.back != nil {
		return store.ErrUnlayered // the next is not backdated
	}
	versions := record.Cursor()
	versions.SkipThrough(p.Ask.After)
	_, rest := p.records[key].SplitAfter(p.Ask.After)
	limit := store.Limit{Through: p.through, Bytes: partBytesMax}
	if p.Ask.Remnants { // only its value shows an orphan
		limit.Values = store.AllValues
	}
	for more := true; more; {
		var sent causal.Record
		left, last := versions.Page(limit), p.through
		if more = versions.Before(p.through); more {
			last = left.Last()
		}
		sent, rest = rest.SplitAfter(last)
		p.patching = true
		if err := p.lock(p.r.ctx); err != nil {
			return err
		}
		b := p.r.store.NewBatch()
		if c := left.To(p.mend(b, key, left, sent)); !c.Empty() {
			b.Change(key, c)
		}
		b.Commit(0)
		p.r.lock.Unlock()
	}
	return nil
}
