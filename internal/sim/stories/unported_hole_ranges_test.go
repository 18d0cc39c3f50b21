//go:build unported

package stories

import (
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/store"
)

func givenUp(m *sim.Member) []store.Range { return m.Node().Replica().Damage().Losses().Ranges() }
