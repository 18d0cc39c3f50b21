package stories

import (
	"context"
	"errors"
	"testing"
	"time"

	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestAnotherSenderIsToldOfAWriteOnlyOnceItIsOnTheDisk(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		settle(c)
		send := func(token string) error {
			ctx, cancel := context.WithTimeout(c.T.Context(), time.Second)
			defer cancel()
			request := replica.Request{Ops: []replica.Op{{Key: wagon, Value: []byte("fit")}}, IdempotencyKey: "job-1", TokenID: token}
			_, _, err := a.Node().Write(ctx, replica.Session{}, request)
			return err
		}
		release := a.Disk.HangSyncs("")
		first, early := send("old"), send("new")
		release()
		wantError(c, "the first attempt", first, replica.ErrOutcomeUnknown)
		check(c, errors.Is(early, replica.ErrOutcomeUnknown), "before the sync, the retry is answered: %v", early)
		wantError(c, "the retry after the sync", send("new"), kv.ErrOtherSender)
	})
}
