package admission

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// crowd returns known clients that have each had an answer.
func (s *site) crowd(n int) (all []*visitor) {
	for i := range n {
		v := s.send(request("/", 0))
		if got := v.status(); got != 200 {
			s.t.Fatalf("client %d of a crowd got %d", i, got)
		}
		all = append(all, v)
	}
	return all
}

func (v *visitor) ask(text string) *visitor {
	go io.WriteString(v, text)
	synctest.Wait()
	return v
}

func stillOpen(all []*visitor) (open int) {
	for _, v := range all {
		if !v.isClosed() {
			open++
		}
	}
	return open
}

func TestACrowdOfKnownClientsTakesNoPlacesUntilTheLobbyIsFull(t *testing.T) {
	withLobby(t, 100, func(t *testing.T, s *site) {
		crowd := s.crowd(103)
		if got := s.send(request("/?stranger", 0)).status(); got != 200 {
			t.Errorf("a probe for the last place got %d", got)
		}
		if got := s.send(request("/", 0)).status(); got != 503 {
			t.Errorf("a client beyond the lobby and the places got %d", got)
		}
		for _, v := range crowd {
			if got := v.ask(request("/", 0)).status(); got != 200 {
				t.Fatalf("one of the crowd then got %d", got)
			}
		}
	})
}

func TestStrangersDisplaceNobodyFromTheLobby(t *testing.T) {
	withLobby(t, 10, func(t *testing.T, s *site) {
		crowd := s.crowd(10)
		for range 20 {
			time.Sleep(quietEnough / 4)
			s.send("")
		}
		if open, got := stillOpen(crowd), crowd[0].ask(request("/", 0)).status(); open != 10 || got != 200 {
			t.Errorf("%d of 10 are still connected, and one of them got %d", open, got)
		}
	})
}

func TestALobbyIsNoWayRoundThePlaces(t *testing.T) {
	for name, text := range map[string]string{
		"a request without a token": request("/busy?stranger", 0),
		"half of a large head":      request("/busy", 2*lightBytes)[:2*lightBytes],
	} {
		withLobby(t, 20, func(t *testing.T, s *site) {
			crowd := s.crowd(20)
			for _, v := range crowd {
				v.ask(text)
			}
			if time.Sleep(3 * quietEnough); stillOpen(crowd) > 4+1 {
				t.Errorf("after %s, %d connections are left in 4 places", name, stillOpen(crowd))
			}
		})
	}
}

func TestTheLobbysCallsInProgressAreBounded(t *testing.T) {
	withLobby(t, 10, func(t *testing.T, s *site) {
		crowd, statuses := s.crowd(10), map[int]int{}
		for _, v := range crowd {
			v.ask(request("/busy", 0))
		}
		close(s.proceed)
		for _, v := range crowd {
			statuses[v.status()]++
		}
		if statuses[200] != 4 || statuses[503] != 6 || crowd[0].ask(request("/", 0)).status() != 200 {
			t.Errorf("the answers were %v, or there was no room afterwards", statuses)
		}
	})
}

func TestStreamsTakeNoPlacesAndEndWithTheirClients(t *testing.T) {
	withLobby(t, 10, func(t *testing.T, s *site) {
		var last *visitor
		statuses := make(chan int, 10)
		for i := range 10 {
			v := s.send(request("/steps", i%2*lightBytes))
			go func() { statuses <- v.status() }()
			synctest.Wait()
			s.proceed <- struct{}{}
			last = v
		}
		s.crowd(4)
		last.Close()
		if time.Sleep(2 * idleLimit); s.abandoned.Load() != 1 || <-statuses != 0 {
			t.Errorf("%d streams ended, want 1", s.abandoned.Load())
		}
		close(s.proceed)
		for range 9 {
			if <-statuses != 200 {
				t.Error("a stream did not end as a whole answer")
			}
		}
	})
}
