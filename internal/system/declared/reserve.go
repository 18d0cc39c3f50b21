package declared

import (
	"bytes"
	"encoding/json"
	"errors"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
)

const (
	// reserveFile stands in for heardFile while the disk has no room for that.
	reserveFile = "heard-reserve"
	// reserveBytes has room for the clock of a thousand members, and some hundreds of blocks.
	reserveBytes = 64 << 10
)

// reserved is what the reserve holds: the names of which the records lack a version or, if those do not fit, only their edits.
type reserved struct {
	Heard     *ledger      `json:"heard,omitempty"`
	Forgotten causal.Clock `json:"forgotten,omitempty"`
}

func (s *Store) reserve() disk.Slots {
	return disk.Slots{Files: disk.Impatient(s.eng.Volume()), Path: s.eng.Path(reserveFile), SlotBytes: reserveBytes}
}

// saveHeard writes heardFile, or else the reserve. A cluster that declares nothing needs neither.
func (s *Store) saveHeard(now *loaded) error {
	state := reserved{Forgotten: now.stillForgotten()}
	err := s.save(heardFile, now.heard)
	if err != nil && now.heard != nil {
		state.Heard = &ledger{Versions: now.heard.beyond(now.own.cover()), Seen: now.heard.Seen}
	}
	if len(now.merged.Versions) > 0 {
		err = errors.Join(err, s.reserve().Reserve())
	}
	unsaved := s.saveReserve(state)
	if errors.Is(unsaved, disk.ErrOverflow) {
		unsaved = s.saveReserve(reserved{Forgotten: now.unrecorded()})
	}
	return errors.Join(err, unsaved)
}

func (s *Store) saveReserve(state reserved) error {
	var text []byte
	if state.Heard != nil || len(state.Forgotten) > 0 {
		text, _ = json.Marshal(state) // it has only numbers, names and bytes
	}
	if bytes.Equal(text, s.reserve().Read()) {
		return nil
	}
	return s.reserve().Write(text)
}

// recall returns what an earlier run had heard, and the edits that it had no room to keep.
func (s *Store) recall() (heard *ledger, forgotten causal.Clock) {
	var state reserved
	_ = json.Unmarshal(s.reserve().Read(), &state) // it is empty, or has passed a checksum
	switch heard = s.savedHeard(); {
	case heard == nil:
		heard = state.Heard
	case state.Heard != nil:
		heard = new(heard.join(*state.Heard))
	}
	return heard, state.Forgotten
}

func (l *loaded) stillForgotten() causal.Clock {
	return l.merged.cover().Lacking(l.forgotten).Beyond(l.lost)
}

// HasForgotten reports whether Last lacks a change that was in force here before a restart.
func (s *Store) HasForgotten() bool {
	last := s.last.Load()
	return last.sound() && len(last.forgotten) > 0 && len(last.stillForgotten()) > 0
}
