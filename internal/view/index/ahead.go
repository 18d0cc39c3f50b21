package index

import (
	"maps"
	"slices"
)

const (
	// aheadMax bounds the keys that a follower remembers to have read ahead of their edits.
	aheadMax = 1 << 18
	// savedAheadMax bounds those in a checkpoint. It is several times the hot documents of a backlog.
	savedAheadMax = 1 << 12
)

// readAhead says which rows may have been read at a later position than the follower's. Such a row already has edits that
// are still to be followed, so it must not be given the rows that those carry.
type readAhead struct {
	keys   map[uint32]uint64 // by hash, the position of each one's read
	keysTo uint64            // the latest of those
	allTo  uint64            // is the same for every row
}

// has reports whether the row of the key with a hash may have the edit at a position already.
func (a *readAhead) has(hash uint32, position uint64) bool {
	return position <= a.allTo || position <= a.keysTo && position <= a.keys[hash]
}

// noteAhead says that a key's rows have been read at a position that the follower has yet to reach.
func (f *follower) noteAhead(key string, position uint64) {
	a := &f.carried.ahead
	if a.keysTo <= f.reached && len(a.keys) > 0 {
		a.keys = map[uint32]uint64{}
	}
	if a.keys[hashKey(key)], a.keysTo = position, position; len(a.keys) < aheadMax { // moments only move on
		return
	}
	maps.DeleteFunc(a.keys, func(_ uint32, position uint64) bool { return position <= f.reached })
	if len(a.keys) > aheadMax/2 {
		f.forget()
	}
}

// savedAhead lists, by hash, the only rows of a checkpoint that were read later than its position.
// Without it a restart must doubt every row, and so read one for each edit of the index's backlog.
type savedAhead struct {
	Keys []uint32 `json:",omitempty"`
}

// aheadOf returns the list for an index's next checkpoint, or nil if the follower cannot give one.
func (f *follower) aheadOf(ix *index) *savedAhead {
	c, saved := &f.carried, new(savedAhead)
	if !c.window.settled() || c.ahead.allTo > ix.Position || !slices.Contains(f.set.all(), ix) { // as a copy is not
		return nil
	}
	for hash, position := range c.ahead.keys {
		if position > ix.Position {
			saved.Keys = append(saved.Keys, hash)
		}
		if len(saved.Keys) > savedAheadMax {
			return nil
		}
	}
	return saved
}

// resume takes in what a checkpoint says of its rows.
func (a *readAhead) resume(c *checkpoint) {
	if c.Ahead == nil {
		a.allTo = max(a.allTo, c.Seen.Position)
		return
	} else if c.Begun > c.Position {
		a.allTo = max(a.allTo, c.Begun)
	}
	for _, hash := range c.Ahead.Keys {
		a.keys[hash], a.keysTo = max(a.keys[hash], c.Seen.Position), max(a.keysTo, c.Seen.Position)
	}
}
