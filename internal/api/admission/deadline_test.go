package admission

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReadFailsAtTheLastDeadlineThatWasSet(t *testing.T) {
	for _, deadlines := range [][]time.Duration{{1, 5}, {5, 1}, {1, 0, 5}, {3, 1, 2}} {
		synctest.Test(t, func(t *testing.T) {
			raw, client := net.Pipe()
			defer client.Close()
			s, began := newSocket(raw, nil, nil), time.Now()
			for _, d := range deadlines {
				if s.reads.set(time.Time{}); d > 0 {
					s.reads.set(began.Add(d * time.Second))
				}
			}
			_, err := s.Read(make([]byte, 1))
			if want := deadlines[len(deadlines)-1] * time.Second; !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != want {
				t.Errorf("with deadlines %d a read ended after %v with %v", deadlines, time.Since(began), err)
			}
		})
	}
}

func TestAWriteThatMeetsAnEarlierWritesDeadlineGoesOnWhereItWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		raw, client := net.Pipe()
		s := newSocket(raw, nil, nil)
		go func() {
			defer s.Close()
			io.WriteString(s, "a")
			time.Sleep(Stall - time.Second)
			io.WriteString(s, "bcd")
		}()
		got := make([]byte, 2)
		io.ReadFull(client, got)
		time.Sleep(2 * time.Second)
		if rest, _ := io.ReadAll(client); string(got)+string(rest) != "abcd" {
			t.Errorf("the client read %q and %q", got, rest)
		}
	})
}
