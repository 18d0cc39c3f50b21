package stories

import (
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestNoSessionOrRetryVouchesForAWriteThatWasGivenUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		stock(c)
		req := replica.Request{IdempotencyKey: "job-41", Ops: []replica.Op{{Key: wagon, Value: noise()}}}
		_, session, err := a.Node().Write(c.T.Context(), replica.Session{}, req)
		c.Must(err)
		c.Converge()
		loseRecordEverywhere(c, wagon)
		c.GiveUp(a)
		a.Want(wagon)
		_, err = tryRead(c, a, session)
		wantError(c, "a read in the session", err, replica.ErrSessionLost)
		_, _, err = a.Node().Write(c.T.Context(), replica.Session{}, req)
		wantError(c, "the retry", err, replica.ErrOutcomeUnknown)
		check(c, a.Node().Ready(), "the old session has made it doubt its disk")
	})
}
