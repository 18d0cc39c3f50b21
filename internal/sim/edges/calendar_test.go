package edges_test

import (
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/token"
)

// The simulation's own time is in 2000, and so is that of a clock which has been reset.
func TestAClockThatIsResetRevivesNoToken(t *testing.T) {
	const present = 27 * 365 * 24 * time.Hour
	story(t, func(y yard) {
		check := func(edge string, connect func(client.Options) *client.Client, expired time.Duration) {
			for expires, want := range map[time.Duration]error{expired: client.ErrUnauthenticated, present + 48*time.Hour: nil} {
				text, _ := y.Token(token.Grant{Rights: []token.Right{token.Read}, Edge: edge, Expires: time.Now().Add(expires)})
				c := y.crew(connect(client.Options{Token: text}))
				c.refused(want)(c.Get(c.ctx, wagon))
			}
		}
		atMember := func(o client.Options) *client.Client { return y.ClientWith(y.a, o) }
		y.a.SetWallClock(present)
		y.Rounds(10)
		y.a.PowerCut()
		y.Partition(y.a)
		y.a.SetWallClock(0)
		y.b.SetWallClock(present + 24*time.Hour)
		y.a.Start()
		y.Rounds(10)
		check("", atMember, present-time.Hour)

		y.Heal()
		y.Rounds(60)
		y.quarry.Restart()
		y.settle()
		check("", atMember, present+23*time.Hour)
		check("quarry", y.quarry.ClientWith, present+23*time.Hour)
		if !y.a.Says("clock_wrong") || !y.quarry.Says("clock_wrong") || y.b.Says("clock_wrong") {
			y.T.Error("the conditions do not say whose clock is wrong")
		}
	})
}
