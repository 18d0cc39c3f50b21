package dictionary

import (
	"bytes"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/envelope"
)

// restRoundsMin keeps a small store from being flushed and rewritten all the time.
const restRoundsMin = 30

// PassRest returns how far apart passes over an engine's store must be.
func PassRest(eng *engine.Engine, streak budget.Streak) time.Duration {
	opts := eng.Options()
	return min(streak.Rest(eng.Store().Entries(), eng.Store().Size(), restRoundsMin*opts.Round), opts.Month())
}

// Purged returns a stored version without the bytes that no reader can see. A patch loses its dead fields, and a value
// that names a retired dictionary is coded with the oldest live one, which its renewal trained on the whole store.
// bans are its record's. With an error it returns the version as it was.
func (v *Values) Purged(isPatch bool, stored causal.Version, bans causal.Bans) (causal.Version, error) {
	c := v.of.catalog.Load()
	id, coded := envelope.DictionaryOf(stored.Value)
	recodes := coded && c.isRetired(id)
	if stored.Tombstone || !isPatch && !recodes {
		return stored, nil
	}
	value, err := v.Decode(stored.Value)
	purged := stored
	if purged.Value = value; isPatch && err == nil {
		purged, err = document.Collapse(purged, bans)
	}
	var dictionary *envelope.Dictionary
	switch {
	case err != nil:
		return stored, err
	case purged.Tombstone:
		return purged, nil
	case !recodes && bytes.Equal(purged.Value, value):
		purged.Value = stored.Value
		return purged, nil
	case recodes && len(c.live) > 0:
		dictionary = c.live[0]
	case coded && !recodes:
		dictionary, _ = v.of.Find(id) // which has just decoded it
	}
	purged.Value = v.codec.Append(nil, purged.Value, dictionary)
	return purged, nil
}
