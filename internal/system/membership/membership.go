// Package membership reads and writes the roster, which replicates as records under reserved keys.
// It keeps further copies, so that damage cannot make a member forget a removal or a revoked token.
package membership

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/dictionary"
)

// Membership reads and writes the roster, which is kept in records under reserved keys.
type Membership struct {
	eng          *engine.Engine
	founders     []roster.Member
	bans         [][]byte // the facts of the forced removals that the identity names
	overwrite    Overwrite
	roster       atomic.Pointer[rosterAt]
	loading      atomic.Pointer[rosterLoad] // nil unless one is running
	filed        atomic.Pointer[rosterAt]   // the last that rosterFile is known to hold
	storedDigest uint64                     // of the roster as the start found it in the store, before the log was replayed

	// arrived has the facts that were applied since the roster's records were last read whole. A hole would hide their records.
	arrived   [][]byte
	arrivedMu sync.Mutex
}

// NoteEdit is told of each edit of a reserved key, before the clock covers it.
func (m *Membership) NoteEdit(e *causal.Edit) {
	if key, isFact := roster.KeyOf(e.Value); isFact && key == e.Key {
		m.arrivedMu.Lock()
		defer m.arrivedMu.Unlock()
		m.arrived = append(m.arrived, bytes.Clone(e.Value))
	}
}

// arrivedFacts returns those, after forgetting the first few, which a roster now reflects.
func (m *Membership) arrivedFacts(forget int) [][]byte {
	m.arrivedMu.Lock()
	defer m.arrivedMu.Unlock()
	m.arrived = m.arrived[forget:]
	return m.arrived
}

// rosterFile has the roster's values once more, outside the store. It may lag, so it is believed only if it has the digest
// in the store's manifest. Even then it never shows that a roster is whole.
const rosterFile = "roster.json"

// Overwrite durably gives a key one value, in place of all that it has.
type Overwrite func(ctx context.Context, key string, value []byte) error

// New comes before the engine's log is replayed. CurrentRoster must succeed before any other call.
func New(eng *engine.Engine, founders, banned []roster.Member, overwrite Overwrite) *Membership {
	m := &Membership{eng: eng, founders: founders, overwrite: overwrite, storedDigest: eng.Store().Progress().RosterDigest}
	for _, who := range banned {
		_, value := roster.Fact{Removed: who.ID, Who: &who}.Record()
		m.bans = append(m.bans, value)
	}
	return m
}

// A rosterAt is a roster, and the count of reserved edits at which it was read.
type rosterAt struct {
	*roster.Roster
	edits  uint64
	clock  causal.Clock // from before it was read
	values [][]byte
	dots   map[string]causal.Dot // one version of each record that could be read
	// unrecorded are those of the values that are bans, and whose records have gone, as with a store that was set aside.
	unrecorded [][]byte
	// lost says that it may lack facts, since its records and both copies of them are damaged.
	lost bool
	// unlogged is nil unless rosterFile is lost or out of date too. It then has the edits that may have brought those facts.
	unlogged causal.Clock
}

// Roster returns the roster as it was last read, without waiting.
func (m *Membership) Roster() *roster.Roster { return m.roster.Load().Roster }

// Admissions returns the edit that brought each member's admission, apart from the members that an empty disk would learn of anyway.
func (m *Membership) Admissions() map[causal.MemberID]causal.Dot {
	known, admissions := m.roster.Load(), map[causal.MemberID]causal.Dot{}
	for _, member := range known.Members() {
		key, _ := roster.Fact{Admitted: &member}.Record()
		if d, recorded := known.dots[key]; recorded && !known.Anchored(member.ID) {
			admissions[member.ID] = d
		}
	}
	return admissions
}

// RosterChanged reports whether Roster may be out of date.
func (m *Membership) RosterChanged() bool { return m.roster.Load().edits != m.eng.ReservedEdits() }

// RosterLost reports whether Roster may lack a revocation or a removal that this member once knew of.
func (m *Membership) RosterLost() bool { return m.roster.Load().lost }

// BansLost reports whether RosterLost, and no list of the removals is left to go by.
func (m *Membership) BansLost() bool {
	known := m.roster.Load()
	return known.lost && known.unlogged != nil
}

// KnownTo reports whether a peer that shares a clock with this member has every removal that is lost. It would then know if it had been removed.
func (m *Membership) KnownTo(shared causal.Clock) bool {
	needed := m.roster.Load().unlogged.Clone()
	needed.Meet(m.eng.Clock()) // the watermark stands for the origins that have left it since
	return shared.CoversAll(needed) && shared.CoversAll(m.eng.Watermark())
}

// ReadAfter returns a clock all of whose changes Roster has from now on. The caller must not change it.
func (m *Membership) ReadAfter() causal.Clock { return m.roster.Load().clock }

// Awaits reports whether Roster is out of date, and the store has the record of a revocation or a forced removal. It waits for no lock and no
// sync, so a crash may take that record back. That is reason enough to turn a caller away, but not to tell a member that it has been removed (R5).
func (m *Membership) Awaits(ban roster.Fact) bool {
	if !m.RosterChanged() || m.eng.Enter() != nil {
		return false
	}
	defer m.eng.Leave()
	key, _ := ban.Record()
	record, err := m.eng.Store().Get(key)
	return err == nil && len(record.Siblings()) > 0
}

// CurrentRoster returns a roster with every change that the clock covered when it was called.
// If ctx ends first the load goes on, since a slow disk may never finish one in the time that any caller has.
func (m *Membership) CurrentRoster(ctx context.Context) (*roster.Roster, error) {
	for edits := m.eng.ReservedEdits(); ; {
		if known := m.roster.Load(); known != nil && known.edits >= edits {
			return known.Roster, nil
		}
		load, err := m.beginLoad()
		if err != nil {
			return nil, err
		}
		select {
		case <-load.ended:
			if load.err != nil {
				return nil, load.err
			}
		case <-ctx.Done():
			return nil, m.eng.Explain(ctx.Err())
		}
	}
}

// A rosterLoad is one run of refresh, which all who wait for the roster share.
type rosterLoad struct {
	ended chan struct{}
	err   error
}

// beginLoad returns the load that is running, and begins one if none is.
func (m *Membership) beginLoad() (*rosterLoad, error) {
	if err := m.eng.Enter(); err != nil {
		return nil, err
	}
	defer m.eng.Leave()
	for {
		if running := m.loading.Load(); running != nil {
			return running, nil
		}
		if load := (&rosterLoad{ended: make(chan struct{})}); m.loading.CompareAndSwap(nil, load) {
			m.eng.Go(func() {
				load.err = m.refresh()
				m.loading.Store(nil)
				close(load.ended)
			})
			return load, nil
		}
	}
}

// refresh replaces a roster that is out of date.
func (m *Membership) refresh() error {
	known, clock, edits := m.roster.Load(), m.eng.Clock(), m.eng.ReservedEdits()
	if known != nil && known.edits == edits {
		return nil
	}
	fresh, err := m.load(m.eng.Context(), known)
	if err == nil {
		fresh.Roster, fresh.edits, fresh.clock = roster.New(m.founders, fresh.values), edits, clock
		m.roster.Store(fresh)
	}
	return err
}

// load reads the roster's values. It also keeps a copy of them, which stands in for damaged
// records: a member that had forgotten a removal or a revoked token would let a thief in.
// If the copy is lost too, the roster that was last read stands in for both.
func (m *Membership) load(ctx context.Context, last *rosterAt) (_ *rosterAt, err error) {
	eng, edits, arrived := m.eng, m.eng.ReservedEdits(), m.arrivedFacts(0) // which the view below syncs
	if err := eng.Barrier(ctx); err != nil {
		return nil, err
	}
	var values [][]byte
	var kept []byte
	var damaged, copyLost bool
	installs, dots := eng.Installs(), map[string]causal.Dot{}
	_, err = eng.View(ctx, func() (_ uint64, err error) {
		err = store.Rewalk(func() (err error) {
			values, kept, damaged, err = m.read(dots)
			return err
		})
		if err == nil {
			copyLost, err = eng.Store().RosterLost() // afterwards, since the read may find that
		}
		if eng.Options().ReadOnly { // so no more will be synced
			return 0, err
		}
		return eng.Log().Head(), err
	})
	lost := damaged && copyLost
	if err == nil && last == nil {
		last, err = m.recall(damaged, lost)
		arrived = m.arrivedFacts(0)
	}
	if err != nil {
		return nil, err
	}
	if damaged {
		values = withCopy(withCopy(values, kept), rosterCopy(arrived))
	} else {
		m.arrivedFacts(len(arrived))
	}
	if lost {
		values, lost = withCopy(values, rosterCopy(last.values)), last.lost
	}
	unrecorded := roster.BansBeyond(slices.Concat(last.values, m.bans), values)
	values = append(values, unrecorded...)
	restored := copyLost && !lost
	var digest uint64
	if !lost {
		digest = xxhash.Sum64(rosterCopy(values))
	}
	undigested := !lost && digest != eng.Store().Progress().RosterDigest
	if restored || undigested || !bytes.Equal(rosterCopy(values), kept) {
		_ = eng.UpdateTables(ctx, func(tables engine.Tables) { // a stopped engine still has its roster read
			if eng.Installs() == installs { // or the copy may have inherited more since
				if tables.SaveRoster(rosterCopy(values)); restored {
					tables.RosterRestored()
				}
			}
			if undigested && eng.ReservedEdits() == edits {
				tables.SetRosterDigest(digest)
			}
		})
	}
	return &rosterAt{values: values, dots: dots, unrecorded: unrecorded, lost: lost, unlogged: last.unlogged}, nil
}

// recall returns what a start has in place of the roster that was last read: rosterFile.
// If the records are damaged, it also takes the facts in the log as having arrived.
func (m *Membership) recall(damaged, lost bool) (*rosterAt, error) {
	filed, found, err := m.readFile()
	last := &rosterAt{values: withCopy(nil, filed), lost: lost}
	if !damaged || err != nil {
		return last, err
	}
	logged := newLoggedEdits()
	for entries, err := range m.eng.Log().Pass(m.eng.Log().Oldest) {
		if err != nil {
			return last, err
		}
		for _, entry := range entries {
			b, malformed := causal.ParseBatch(entry.Batch)
			if malformed != nil { // it is a hole
				continue
			}
			logged.add(b)
			for _, e := range b.Edits {
				if roster.Reserved(e.Key) {
					m.NoteEdit(&e)
				}
			}
		}
	}
	if lost && (!found || xxhash.Sum64(filed) != m.storedDigest) {
		last.unlogged = logged.lacking(m.eng.Clock(), m.eng.Watermark())
	}
	return last, nil
}

// RecordBans writes again the revocations and forced removals whose records have gone, so that the other members have them too.
func (m *Membership) RecordBans(ctx context.Context) error {
	if m.RosterChanged() { // they may just have come
		return nil
	}
	return m.announce(ctx, m.roster.Load().unrecorded)
}

// readFile returns the rosterCopy in rosterFile, unless that is lost too.
func (m *Membership) readFile() (filed []byte, found bool, err error) {
	err = disk.Load(m.eng.Volume(), m.eng.Path(rosterFile), &filed)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) {
		return nil, false, nil
	}
	return filed, true, err
}

// KeepFile is part of each round of housekeeping, so a failure is only tried again.
func (m *Membership) KeepFile() {
	known := m.roster.Load()
	if known == m.filed.Load() || known.lost {
		return
	}
	values := rosterCopy(known.values)
	filed, found, err := m.readFile()
	if err == nil && (found && bytes.Equal(filed, values) || disk.Save(disk.Impatient(m.eng.Volume()), m.eng.Path(rosterFile), values) == nil) {
		m.filed.Store(known)
	}
}

// ScrubFile reads rosterFile. If that is damaged, the next KeepFile writes it again.
func (m *Membership) ScrubFile() (damaged bool) {
	filed := m.filed.Load()
	_, found, _ := m.readFile()
	return filed != nil && !found && m.filed.CompareAndSwap(filed, nil)
}

// read returns the values that are left in the roster's records, and the copy. It notes a dot of each record.
func (m *Membership) read(dots map[string]causal.Dot) (values [][]byte, kept []byte, damaged bool, err error) {
	records := m.eng.Store().SoundRecords(roster.Prefix)
	for ; records.Valid() && records.Key() < dictionary.Prefix; records.Next() {
		whole, _ := records.Peek().Whole() // the walk has any error
		for _, v := range whole.Siblings() {
			values, dots[records.Key()] = append(values, bytes.Clone(v.Value)), v.Dot
		}
	}
	damaged = records.Holes().Overlap(store.Range{From: roster.Prefix, To: dictionary.Prefix})
	kept, err = m.eng.Store().Roster()
	return values, kept, damaged, errors.Join(err, records.Close())
}

// announce writes some facts, and replaces nothing.
func (m *Membership) announce(ctx context.Context, facts [][]byte) (err error) {
	var edits []causal.Edit
	for _, value := range facts {
		if key, known := roster.KeyOf(value); known {
			edits = append(edits, causal.Edit{Key: key, Value: value})
		}
	}
	if len(edits) > 0 {
		_, err = m.eng.Announce(ctx, edits...)
	}
	return err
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
	err := m.overwrite(ctx, key, value)
	if errors.Is(err, engine.ErrDamaged) && fact.Bans() { // which replaces nothing, and may be what the end of the damage waits for
		if err = m.announce(ctx, [][]byte{value}); err == nil {
			_, err = m.eng.DurableClock(ctx)
		}
	}
	if err == nil {
		_, err = m.CurrentRoster(ctx)
	}
	return err
}

// DeclareHandedOver writes the removal of a member that has drained, unless a state delta is on its way in.
//
// The edit waits for all that this replica has (R3), so a member that lacks some of the leaver's edits goes on taking them from it.
// It has an origin of its own, so that this member's later edits, such as revocations, do not wait with it.
func (m *Membership) DeclareHandedOver(ctx context.Context, removal roster.Fact) (written bool, err error) {
	var e causal.Edit
	e.Key, e.Value = removal.Record()
	clock, err := m.eng.DurableClock(ctx)
	if err != nil {
		return false, err
	}
	for _, d := range clock.Dots() {
		e.Awaits = append(e.Awaits, causal.Awaited{Dot: d})
	}
	if _, err = m.eng.Announce(ctx, e); errors.Is(err, engine.ErrStaging) {
		return false, nil
	} else if err == nil {
		_, err = m.CurrentRoster(ctx) // which syncs the log
	}
	return err == nil, err
}

// Facts returns the values of the current roster, for whoever cannot have their records. They must not be changed.
func (m *Membership) Facts(ctx context.Context) ([][]byte, error) {
	if _, err := m.CurrentRoster(ctx); err != nil {
		return nil, err
	}
	return m.roster.Load().values, nil
}

// Inherit adds a peer's Facts to the copy that stands in for damaged records.
func (m *Membership) Inherit(tables engine.Tables, facts [][]byte) error {
	kept, err := m.eng.Store().Roster()
	if err == nil && len(facts) > 0 {
		tables.SaveRoster(rosterCopy(withCopy(slices.Clone(facts), kept)))
	}
	return err
}
