package admission

import (
	"net/http"
	"testing"
	"time"
)

func TestALargeHeaderThatGetsNoTurnIsAnswered(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		first, second := s.send(request("/busy", 500<<10)), s.send(request("/", 500<<10))
		time.Sleep(Stall + time.Second)
		close(s.proceed)
		if a, b := first.status(), second.status(); a != http.StatusOK || b != http.StatusServiceUnavailable {
			t.Errorf("they are answered %d and %d", a, b)
		}
	})
}
