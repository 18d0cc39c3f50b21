package clients_test

import (
	"log"
	"os"
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// sharedDir holds what is built once for all the tests.
var sharedDir string

// These tests build the program and start real processes, so go test -short runs only one, which does neither.
func TestMain(m *testing.M) {
	var err error
	if sharedDir, err = os.MkdirTemp("", "depot-clients-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(sharedDir)
	tiertest.ShortRunsOnly(m, "TestEveryClientKnowsTheCodesOfTheAPI")
}
