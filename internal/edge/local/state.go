package local

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/system/declared"
)

// Meta is the part of the state that seldom changes. It is stored as JSON.
type Meta struct {
	// Run names this stretch of the edge's life in sessions and contexts. Each start draws another, as does each gap in
	// time.
	Run causal.Origin `json:"run"`
	// Began orders the runs.
	Began uint64 `json:"began"`
	// LostBefore is the position at which the view last went backwards. Earlier sessions are lost.
	LostBefore uint64 `json:"lost_before"`
	// MovedAt is the position at which a fork was last found. Earlier contexts have the old labels.
	MovedAt uint64 `json:"moved_at"`
	// DamagedAt is the position at which every copy of some change was last found damaged, until an operator accepts
	// that.
	DamagedAt uint64 `json:"damaged_at,omitempty"`
	// OrphanedAt is likewise the position at which orphans were last kept.
	OrphanedAt uint64 `json:"orphaned_at,omitempty"`
	// Owner is a second copy of the ownerFile.
	Owner Owner `json:"owner"`
	// Folder is the identity of the folder's ownerFile, which release 2.0 used for a marker.
	Folder string `json:"folder"`

	// Parent is the member that the view was installed from, and Address where that was. Parent is zero while there is
	// no view.
	Parent  causal.MemberID `json:"parent"`
	Address string          `json:"address"`
	// FirstSource is where the edge began to fill when no parent had heard of it, until an install.
	FirstSource string `json:"first_source,omitempty"`
	// Stale says that the view lacks writes that the edge has acknowledged. No record may be read before the next
	// install.
	Stale bool `json:"stale,omitempty"`
	// AcceptedStale says that an operator has let the edge answer though it may lack writes. It ends once no parent has
	// any that it lacks.
	AcceptedStale bool `json:"accepted_stale,omitempty"`
	// Disk is that of the parent's last hello.
	Disk uint64 `json:"disk"`
	// SavedAt is as in the parent's last hello.
	SavedAt bool `json:"saved_at,omitempty"`
	// HasFiles says that the view has the records of files, which it lacks if either end was on release 3.0 when it was
	// installed. Keepers are as in the last hello that had them.
	HasFiles bool          `json:"has_files,omitempty"`
	Keepers  keepers.Rules `json:"keepers,omitempty"`
	// Installed has the prefixes whose records are in the view.
	Installed wire.Prefixes              `json:"installed"`
	Members   map[causal.MemberID]string `json:"members"`
	Revoked   map[string]bool            `json:"revoked"`
	// Declared is the roles, issuers and schemas that a parent last sent, or nil.
	Declared *declared.Snapshot `json:"declared,omitempty"`
	// Rebuilding says that the overlays are yet to be worked out again. No record may be read meanwhile.
	Rebuilding bool `json:"rebuilding"`
	// Purging says that the prefixes have been narrowed, and that old files may still hold the other records for a
	// thief to find.
	Purging bool `json:"purging"`
	// NarrowedAt is the position at which they last were.
	NarrowedAt uint64 `json:"narrowed_at,omitempty"`
	// FormerCitations are the most recent first.
	FormerCitations []FormerCitation `json:"former_citations,omitempty"`

	// Era is that of new idempotency records. Until DoubtUntil begins, some that are owed may be missing.
	Era        uint64 `json:"era"`
	DoubtUntil uint64 `json:"doubt_until"`
}

// storedMeta is the value of metaKey: one JSON object with the fields of both.
type storedMeta struct {
	*Meta
	*outbox.Doubts
}

// MemberName returns the name that parents have given for a member.
func (m *Meta) MemberName(id causal.MemberID) string {
	if name, known := m.Members[id]; known {
		return name
	}
	return fmt.Sprint("member-", id)
}

// Require passes a feature of level 4, once a parent has said that the cluster is at that.
func (m *Meta) Require(feature string) error {
	if !m.SavedAt {
		return fmt.Errorf("%s needs level %d, which no parent has told this edge of: %w",
			feature, format.Current, format.ErrUpgradeRequired)
	}
	return nil
}

// CheckInstalled passes a key or a prefix whose records are all in the view.
func (m *Meta) CheckInstalled(key string) error {
	if !m.Installed.Hold(key) {
		return ErrFilling
	} else if fileref.IsKey(key) && !m.HasFiles {
		return cmp.Or(m.Require("a file"), ErrFilling)
	}
	return nil
}

// A Cursor is how far the view has followed its parent.
type Cursor struct {
	Resume  []byte    // the position of the last commit, with its citations
	Current time.Time // when the parent had no more than the view has
}

func (c Cursor) encode() []byte {
	return codec.AppendBytes(codec.AppendInt(nil, c.Current.UnixMilli()), c.Resume)
}

// A State is what the edge keeps in memory of its tree, at one position. It never changes once it is published.
type State struct {
	Meta
	Cursor Cursor
	Outbox outbox.Outbox

	Position uint64
	// Floor is the last position that changed what any key shows, or how sessions are spelled. Every read waits for it
	// to be durable.
	Floor uint64
	// ChangedAt is the last position that changed some key.
	ChangedAt uint64
	Installs  int // since the start
	// lastParent is the Parent from before damage took the view.
	lastParent causal.MemberID
}

// loadState reads the state, and the view's clock.
func loadState(d *db.DB) (*State, causal.Clock, error) {
	st, clock := &State{Outbox: outbox.Outbox{Streams: outbox.Streams{}}, Position: d.Position()}, causal.Clock{}
	text, metaErr := d.Tree.Get(metaKey)
	if len(text) > 0 {
		metaErr = json.Unmarshal(text, &storedMeta{&st.Meta, &st.Outbox.Doubts})
	}
	data, cursorErr := d.Tree.Get(cursorKey)
	if r := codec.NewReader(data); len(data) > 0 {
		st.Cursor.Current, st.Cursor.Resume, cursorErr = time.UnixMilli(r.Int()), r.Bytes(), r.Done()
	}
	clockErr := eachOrigin(d.Tree, clockTable, func(o causal.Origin, value []byte) error {
		clock[o] = codec.NewReader(value).Uint()
		return nil
	})
	streamErr := eachOrigin(d.Tree, streamTable, func(id causal.Origin, value []byte) error {
		s, err := outbox.ParseStream(value)
		if s.Released < s.Last {
			st.Outbox.Streams[id] = s
		}
		return err
	})
	spares, spareErr := d.Tree.Get(spareKey)
	st.Outbox.Spares = outbox.ParseSpares(spares)
	return st, clock, errors.Join(spareErr, metaErr, cursorErr, clockErr, streamErr)
}
