package dictionary

import (
	"bytes"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/envelope"
)

const (
	// Lifetime is the longest that deleted data stays in a store, with no pass over it.
	Lifetime = 30 * 24 * time.Hour
	// restPerEntry is some hundreds of times what it takes to purge an entry. It comes to a day for 40 million.
	restPerEntry = 2 * time.Millisecond
	// restRoundsMin keeps a small store from being flushed and rewritten all the time.
	restRoundsMin = 30
)

// PassRest returns how far apart passes over an engine's store must be, to take under 1% of a core.
func PassRest(eng *engine.Engine) time.Duration {
	rest := time.Duration(eng.Store().Entries()) * restPerEntry
	return min(max(rest, restRoundsMin*eng.Options().Round), Lifetime)
}

// Purged returns a stored version without the bytes that no reader can see: a patch loses its dead fields.
// bans are its record's. With an error it returns the version as it was.
func (v *Values) Purged(isPatch bool, stored causal.Version, bans causal.Bans) (causal.Version, error) {
	if stored.Tombstone || !isPatch {
		return stored, nil
	}
	value, err := v.Decode(stored.Value)
	if err != nil {
		return stored, err
	}
	purged := stored
	purged.Value = value
	if purged, err = document.Collapse(purged, bans); err != nil {
		return stored, err
	} else if purged.Tombstone {
		return purged, nil
	} else if bytes.Equal(purged.Value, value) {
		purged.Value = stored.Value
		return purged, nil
	}
	var dictionary *envelope.Dictionary // the value's own, on which its edit has depended everywhere
	if id, needed := envelope.DictionaryOf(stored.Value); needed {
		if dictionary, err = v.find(id); err != nil {
			return stored, err
		}
	}
	purged.Value = v.codec.Append(nil, purged.Value, dictionary)
	return purged, nil
}
