package link3

import (
	"testing"

	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/replication/protocol"
)

func TestEveryPhaseOfRelease3HasItsMeaning(t *testing.T) {
	for phase, want := range map[uint64]protocol.Status{
		live:           {},
		joining:        {Behind: true},
		catchingUp:     {Behind: true},
		refused:        {Behind: true, Phase: protocol.Refused},
		receivingDelta: {Behind: true, Phase: protocol.ReceivingDelta},
		halted:         {Behind: true, Phase: protocol.Halted},
	} {
		m, err := parseMessage((&message{phase: phase}).append(nil, new(abridge.Abridger)), new(abridge.Abridger))
		if err != nil || m.Status != want {
			t.Errorf("phase %d is read as %+v (%v)", phase, m.Status, err)
		}
		if back := phaseOf(want); back != phase && phase != catchingUp {
			t.Errorf("phase %d is written as %d", phase, back)
		}
	}
}
