package dictionary

import "depotledger.example/depot/internal/storage/envelope"

// These are for the tests that run whole replicas, which cannot be inside this package.

const (
	RecheckEvery = recheckEvery
)

func (d *Dictionaries) Remember(found *envelope.Dictionary) { d.parsed.Store(found.ID, found) }
func (d *Dictionaries) File(id envelope.ID) []byte          { return d.file(id) }
