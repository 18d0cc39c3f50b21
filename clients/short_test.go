package clients_test

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// These tests build the program and start real processes, so go test -short runs only one, which does neither.
func TestMain(m *testing.M) {
	tiertest.ShortRunsOnly(m, "TestEveryClientKnowsTheCodesOfTheAPI")
}
