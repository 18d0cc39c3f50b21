package main

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// These tests build the program and start real processes, so go test -short runs none.
func TestMain(m *testing.M) {
	tiertest.ShortRunsOnly(m)
}
