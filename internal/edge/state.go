package edge

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/system/declared"
)

// meta is the part of the state that seldom changes. It is stored as JSON.
type meta struct {
	// Run names this stretch of the edge's life in sessions and contexts. Each start draws another, as does each gap in time.
	Run causal.Origin `json:"run"`
	// Began orders the runs.
	Began uint64 `json:"began"`
	// LostBefore is the position at which the view last went backwards. Earlier sessions are lost.
	LostBefore uint64 `json:"lost_before"`
	// SetAside has each stream's last operation that was set aside.
	SetAside causal.Clock `json:"set_aside,omitempty"`
	// Forks have yet to be moved. MovedAt is the position at which the last was found: earlier contexts have the old labels.
	Forks   []fork `json:"forks,omitempty"`
	MovedAt uint64 `json:"moved_at"`
	// OtherLives has the last receipt of each stream in the outbox that another life has taken further.
	OtherLives causal.Clock `json:"other_lives,omitempty"`
	// DamagedAt is the position at which every copy of some change was last found damaged, until an operator accepts that.
	DamagedAt uint64 `json:"damaged_at,omitempty"`
	// OrphanedAt is likewise the position at which orphans were last kept.
	OrphanedAt uint64 `json:"orphaned_at,omitempty"`
	// Owner is a second copy of the ownerFile.
	Owner owner `json:"owner"`
	// Folder is the identity of the folder's ownerFile, which release 2.0 used for a marker.
	Folder string `json:"folder"`

	// Parent is the member that the view was installed from, and Address where that was. Parent is zero while there is no view.
	Parent  causal.MemberID `json:"parent"`
	Address string          `json:"address"`
	// FirstSource is where the edge began to fill when no parent had heard of it, until an install.
	FirstSource string `json:"first_source,omitempty"`
	// Stale says that the view lacks writes that the edge has acknowledged. No record may be read before the next install.
	Stale bool `json:"stale,omitempty"`
	// AcceptedStale says that an operator has let the edge answer though it may lack writes. It ends once no parent has any that it lacks.
	AcceptedStale bool `json:"accepted_stale,omitempty"`
	// Disk is that of the parent's last hello.
	Disk uint64 `json:"disk"`
	// Installed has the prefixes whose records are in the view.
	Installed wire.Prefixes              `json:"installed"`
	Members   map[causal.MemberID]string `json:"members"`
	Revoked   map[string]bool            `json:"revoked"`
	// Declared is the roles, issuers and schemas that a parent last sent, or nil.
	Declared *declared.Snapshot `json:"declared,omitempty"`
	// Rebuilding says that the overlays are yet to be worked out again. No record may be read meanwhile.
	Rebuilding bool `json:"rebuilding"`
	// Purging says that the prefixes have been narrowed, and that old files may still hold the other records for a thief to find.
	Purging bool `json:"purging"`
	// NarrowedAt is the position at which they last were.
	NarrowedAt uint64 `json:"narrowed_at,omitempty"`

	// Era is that of new idempotency records. Until DoubtUntil begins, some that are owed may be missing.
	Era        uint64 `json:"era"`
	DoubtUntil uint64 `json:"doubt_until"`
}

func (m *meta) save(b *db.Batch) {
	text, _ := json.Marshal(m) // it always has a JSON form
	b.Put(metaKey, text)
}

// A cursor is how far the view has followed its parent.
type cursor struct {
	resume  []byte    // the position of the last commit, which only the parent can read
	current time.Time // when the parent had no more than the view has
}

func (c cursor) save(b *db.Batch) {
	b.Put(cursorKey, codec.AppendBytes(codec.AppendInt(nil, c.current.UnixMilli()), c.resume))
}

// A state is what the edge keeps in memory of its tree, at one position. It is never changed once it has been published.
type state struct {
	meta
	cursor cursor
	outbox streams
	spare  causal.Clock // each stream's last operation that is kept only as a spare
	// sparedAt has when each stream last gained a spare, in Unix milliseconds.
	sparedAt causal.Clock

	position uint64
	// floor is the last position that changed what any key shows, or how sessions are spelled. Every read waits for it to be durable.
	floor uint64
	// changedAt is the last position that changed some key.
	changedAt uint64
	installs  int // since the start
	// lastParent is the Parent from before damage took the view.
	lastParent causal.MemberID
}

// loadState reads the state, and the view's clock.
func loadState(d *db.DB) (*state, causal.Clock, error) {
	st, clock := &state{outbox: streams{}, position: d.Position()}, causal.Clock{}
	text, metaErr := d.Tree.Get(metaKey)
	if len(text) > 0 {
		metaErr = json.Unmarshal(text, &st.meta)
	}
	data, cursorErr := d.Tree.Get(cursorKey)
	if r := codec.NewReader(data); len(data) > 0 {
		st.cursor.current, st.cursor.resume, cursorErr = time.UnixMilli(r.Int()), r.Bytes(), r.Done()
	}
	clockErr := eachOrigin(d.Tree, clockTable, func(o causal.Origin, value []byte) error {
		clock[o] = codec.NewReader(value).Uint()
		return nil
	})
	streamErr := eachOrigin(d.Tree, streamTable, func(id causal.Origin, value []byte) error {
		s, err := parseStream(value)
		if s.released < s.last {
			st.outbox[id] = s
		}
		return err
	})
	spare, spareErr := d.Tree.Get(spareKey)
	spares := codec.NewReader(spare)
	if st.spare = causal.ReadClock(spares); spares.More() {
		st.sparedAt = causal.ReadClock(spares)
	}
	return st, clock, errors.Join(spareErr, metaErr, cursorErr, clockErr, streamErr)
}

func eachOrigin(tree *lsm.Tree, t table, visit func(causal.Origin, []byte) error) error {
	return each(tree, t.all(), func(key, value []byte) error { return visit(causal.Origin(codec.NewReader(key).Fixed()), value) })
}

// update calls change with the right to commit. It first finishes whatever must come before any other change.
func (e *Edge) update(ctx context.Context, change func() error) error {
	if err := e.db.Lock(ctx); err != nil {
		return err
	}
	defer e.db.Unlock()
	if err := e.recoverFromLoss(); err != nil {
		return err
	} else if err := e.beginRunIfDue(ctx); err != nil {
		return err
	} else if err := e.rebuildOverlays(); err != nil {
		return err
	}
	return change()
}

// store commits a batch that changes nothing in the state. It is a db.Writer.
func (e *Edge) store(ctx context.Context, fill func(*db.Batch) error) error {
	return e.update(ctx, func() error {
		b := new(db.Batch)
		if err := fill(b); err != nil || b.Len() == 0 {
			return err
		}
		return e.commit(ctx, b, *e.state.Load())
	})
}

// commit makes a batch, and the state that goes with it, visible in one step. It needs update.
func (e *Edge) commit(ctx context.Context, b *db.Batch, next state) error {
	return e.db.Commit(ctx, b, func(position uint64) { e.publish(b, next, position) })
}

func (e *Edge) publish(b *db.Batch, next state, position uint64) {
	for _, key := range b.Changed {
		e.touched.slot(key).Store(position)
	}
	if next.position = position; b.Reset || len(b.Changed) > 0 {
		next.changedAt = position
	}
	if !next.outbox.anyPending() {
		e.pendingBytes.Store(0)
	}
	e.state.Store(&next)
	e.committed.Send()
}

// updateMeta commits a change to the meta alone.
func (e *Edge) updateMeta(ctx context.Context, change func(*meta)) error {
	return e.update(ctx, func() error {
		b, next := new(db.Batch), *e.state.Load()
		change(&next.meta)
		next.meta.save(b)
		return e.commit(ctx, b, next)
	})
}
