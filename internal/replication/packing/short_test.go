package packing

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// These tests take too long for go test -short.
func TestMain(m *testing.M) {
	tiertest.ShortSkips(m, "TestARelayingFleetOfManyOriginsSettlesOnShortEdits")
}
