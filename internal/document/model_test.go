package document_test

import (
	"testing"

	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
)

func patches(increments bool) documenttest.Documents {
	return documenttest.Documents{Patch: func(draw func(int) int, mark string) string { return documenttest.Patch(draw, mark, increments) }}
}

var counterPatches = documenttest.Documents{Patch: func(draw func(int) int, _ string) string { return documenttest.CounterPatch(draw) }}

func TestEveryDepotShowsTheFieldsThatTheSlowModelDoes(t *testing.T) {
	causaltest.Run(t, patches(false), 300, "writes that ban by stamp", "writes with bans in their contexts", "writes with a partial context")
}

func TestEveryDepotShowsTheDocumentsThatTheSlowModelDoes(t *testing.T) {
	causaltest.Run(t, patches(true), 300, "writes with offsets", "writes with a baseline", "refusals for want of stable edits")
}

func TestEveryDepotShowsTheCountersThatTheSlowModelDoes(t *testing.T) {
	causaltest.Run(t, counterPatches, 300, "writes with offsets", "merges that drop a spent sum")
}

func TestContextsWithSummariesReplaceWhatTheSlowModelDoes(t *testing.T) {
	document.ShrinkLimits(t, 60, 16)
	causaltest.Run(t, counterPatches, 200, "writes with a summary")
}

func TestEmptyObjectsThatStandForOthersShowWhatTheSlowModelDoes(t *testing.T) {
	document.ShrinkLimits(t, 496<<10, 1)
	causaltest.Run(t, documenttest.Documents{Patch: documenttest.MarkerPatch}, 200, "writes with a stand-in")
}

func TestEveryDepotShowsTheExtremesThatTheSlowModelDoes(t *testing.T) {
	causaltest.Run(t, documenttest.Documents{Patch: documenttest.ExtremePatch}, 300, "writes with bans in their contexts")
}
