package replica

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// Membership reads and writes the roster, which is kept in records under reserved keys.
type Membership struct {
	r           *Replica
	rosterEdits atomic.Uint64 // rises before the clock covers a change to the roster
	roster      atomic.Pointer[rosterAt]
	filed       *rosterAt // the last that rosterFile is known to hold; it is housekeeping's
}

// rosterFile has the roster's values once more, outside the store. It may lag, so it stands in only when nothing else can.
const rosterFile = "roster.json"

// Membership returns the keeper of the replica's roster.
func (r *Replica) Membership() *Membership { return &r.membership }

// A rosterAt is a roster, and the count of rosterEdits at which it was read.
type rosterAt struct {
	*roster.Roster
	edits  uint64
	values [][]byte
	// lost says that it may lack facts, since its records and both copies of them are damaged.
	lost bool
}

// Roster returns the roster as it was last read, without waiting.
func (r *Replica) Roster() *roster.Roster { return r.membership.roster.Load().Roster }

// RosterChanged reports whether Roster may be out of date.
func (m *Membership) RosterChanged() bool { return m.roster.Load().edits != m.rosterEdits.Load() }

// RosterLost reports whether Roster may lack a revocation or a removal that this member once knew of.
func (m *Membership) RosterLost() bool { return m.roster.Load().lost }

// CurrentRoster returns a roster with every change that the clock covered when
// it was called.
func (m *Membership) CurrentRoster(ctx context.Context) (*roster.Roster, error) {
	for {
		known, edits := m.roster.Load(), m.rosterEdits.Load()
		if known != nil && known.edits == edits {
			return known.Roster, nil
		}
		values, lost, err := m.rosterValues(ctx, known)
		if err != nil {
			return nil, err
		}
		if fresh := (&rosterAt{roster.New(m.r.opts.Founders, values), edits, values, lost}); m.roster.CompareAndSwap(known, fresh) {
			return fresh.Roster, nil
		}
	}
}

// rosterValues also keeps a copy of them, which stands in for damaged records: a member
// that had forgotten a removal or a revoked token would let a thief in.
// If the copy is lost too, the roster that was last read stands in for both, or at a start rosterFile does.
func (m *Membership) rosterValues(ctx context.Context, last *rosterAt) (values [][]byte, lost bool, err error) {
	r := m.r
	if err := r.lock.Barrier(ctx); err != nil {
		return nil, false, err
	}
	var kept []byte
	var damaged, copyLost bool
	installs := r.installs.Load()
	_, err = r.reader.view(ctx, func() (_ uint64, err error) {
		if values, kept, damaged, err = m.read(); err == nil {
			copyLost, err = r.store.RosterLost() // afterwards, since the read may find that
		}
		return r.log.Head(), err
	})
	if damaged {
		values = withCopy(values, kept)
	}
	if lost = damaged && copyLost; lost && last != nil {
		values, lost = withCopy(values, rosterCopy(last.values)), last.lost
	} else if lost && err == nil {
		var filed []byte
		filed, err = m.readFile()
		values = withCopy(values, filed)
	}
	restored := copyLost && !lost
	if err == nil && (restored || !bytes.Equal(rosterCopy(values), kept)) && r.lock.Lock(ctx) == nil {
		defer r.lock.Unlock()
		if r.installs.Load() == installs { // or the copy may have inherited more since
			m.saveCopy(values, restored)
		}
	}
	return values, lost, err
}

// readFile returns the rosterCopy in rosterFile, or nil if that is lost too.
func (m *Membership) readFile() (filed []byte, err error) {
	err = disk.Load(m.r.volume, m.r.path(rosterFile), &filed)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) {
		return nil, nil
	}
	return filed, err
}

// keepFile is part of each round of housekeeping, so a failure is only tried again.
func (m *Membership) keepFile() {
	known := m.roster.Load()
	if known == m.filed || known.lost {
		return
	}
	values := rosterCopy(known.values)
	filed, err := m.readFile()
	if err == nil && (bytes.Equal(filed, values) || disk.Save(disk.Impatient(m.r.volume), m.r.path(rosterFile), values) == nil) {
		m.filed = known
	}
}

// read returns the values that are left in the roster's records, and the copy.
func (m *Membership) read() (values [][]byte, kept []byte, damaged bool, err error) {
	records := m.r.store.Remnants(roster.Prefix)
	for ; records.Valid() && records.Key() < dictionaryPrefix; records.Next() {
		whole, _ := records.Peek().Whole() // the walk has any error
		for _, v := range whole.Siblings() {
			values = append(values, bytes.Clone(v.Value))
		}
	}
	damaged = len(overlapping(records.Holes(), store.Range{From: roster.Prefix, To: dictionaryPrefix})) > 0
	kept, err = m.r.store.Roster()
	return values, kept, damaged, errors.Join(err, records.Close())
}

// restate writes again the facts of the copy that some damaged records have lost. The copy stands
// in only while they are damaged, so accepting their loss would otherwise undo a removal or a revocation.
func (m *Membership) restate(ctx context.Context, keys store.Range) error {
	values, kept, damaged, err := m.read()
	if err != nil || !damaged {
		return err
	}
	var edits []causal.Edit
	for _, value := range withCopy(values, kept)[len(values):] {
		if key, known := roster.KeyOf(value); known && keys.Holds(key) {
			edits = append(edits, causal.Edit{Key: key, Value: value})
		}
	}
	if len(edits) > 0 {
		_, err = announce(ctx, m.r, edits...)
	}
	return err
}

// inherit adds a sender's copy of the roster's values to this replica's, before that sender's holes are installed.
// A new member would otherwise not know of a removal or a revoked token whose record is in one. It needs the write lock.
func (m *Membership) inherit(sent []byte) error {
	kept, err := m.r.store.Roster()
	if err == nil {
		m.saveCopy(withCopy(withCopy(nil, kept), sent), false)
	}
	return err
}

func (m *Membership) saveCopy(values [][]byte, restored bool) {
	b := m.r.store.NewBatch()
	if b.SaveRoster(rosterCopy(values)); restored {
		b.RosterRestored()
	}
	b.Commit(0)
}

func rosterCopy(values [][]byte) (all []byte) {
	for _, v := range values {
		all = codec.AppendBytes(all, v)
	}
	return all
}

// withCopy adds to values those of a rosterCopy that they lack.
func withCopy(values [][]byte, copied []byte) [][]byte {
	for r := codec.NewReader(copied); r.More(); {
		if v := r.Bytes(); !slices.ContainsFunc(values, func(held []byte) bool { return bytes.Equal(held, v) }) {
			values = append(values, v)
		}
	}
	return values
}

// Declare writes a fact into the roster.
func (m *Membership) Declare(ctx context.Context, fact roster.Fact) error {
	key, value := fact.Record()
	item, _, err := m.r.Get(ctx, key)
	if err != nil {
		return err
	}
	item.Close()
	if _, _, err := m.r.Write(ctx, Request{Ops: []Op{{Key: key, Value: value, Context: item.Context}}}); err != nil {
		return err
	}
	_, err = m.CurrentRoster(ctx)
	return err
}

// StopWrites refuses clients' writes from now on. The clock then covers all that it took.
func (r *Replica) StopWrites(ctx context.Context) error {
	if err := r.lock.Lock(ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	r.writer.leaving = true
	return nil
}
