package clients_test

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
)

func TestANewClientWithItsOwnFetchCanWriteAfterARefill(t *testing.T) {
	need(t, "Node and npm", "npm", "--version")
	t.Parallel()
	bugtest.ExpectFailure(t, "Client17b", `OutcomeUnknown.*nothing says that this is a first attempt`, func(t *testing.T) {
		project := installPackage(t)
		run(t, ".", "cp", "testdata/own_fetch.mjs", project)
		run(t, project, "node", "own_fetch.mjs")
	})
}
