package causal_test

import (
	"testing"

	"depotledger.example/depot/internal/causal/causaltest"
)

func TestEveryDepotShowsTheValuesThatTheSlowModelDoes(t *testing.T) {
	causaltest.Run(t, causaltest.Values{}, 1500,
		"writes that ban", "writes that ban by stamp", "writes with bans in their contexts", "writes with a baseline",
		"writes with a context of a retired origin",
		"writes with a partial context", "writes at a depot that lacks stable edits", "refusals for want of stable edits",
		"refusals of a partial context", "deliveries during a state delta")
}
