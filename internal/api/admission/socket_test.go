package admission

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
)

func TestALargeHeaderThatGetsNoTurnIsAnswered(t *testing.T) {
	bugtest.ExpectFailure(t, "Stall7", `it was closed with no answer`, func(t *testing.T) {
		withSite(t, func(t *testing.T, s *site) {
			first, second := s.send(request("/busy", 500<<10)), s.send(request("/", 500<<10))
			time.Sleep(Stall + time.Second)
			close(s.proceed)
			if first.status(); second.status() == 0 {
				t.Error("it was closed with no answer")
			}
		})
	})
}
