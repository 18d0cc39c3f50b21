package tunnel

import (
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/codec"
)

func TestAQuietCallLastsAndAnOversizedMessageEndsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		edge, parent := New(near, 1), New(far, 0)
		defer edge.Close()
		defer parent.Close()
		go func() { _, _ = edge.Receive(0) }()
		go func() {
			time.Sleep(time.Hour)
			_ = errors.Join(edge.Send([]byte("late")), edge.Send([]byte("longer")))
		}()
		if got, err := parent.Receive(4); string(got) != "late" {
			t.Errorf("it got %q: %v", got, err)
		} else if _, err := parent.Receive(4); err != codec.ErrMalformed {
			t.Errorf("too long a message gave %v", err)
		}
	})
}

func TestALineThatGoesWithoutAWordEndsTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for limit, use := range map[time.Duration]func(*Conn, net.Conn) error{
			sendMax: func(c *Conn, _ net.Conn) error { return c.Send([]byte("unread")) },
			silenceMax: func(c *Conn, far net.Conn) error {
				go func() { _, _ = io.Copy(io.Discard, far) }()
				_, err := c.Receive(4)
				return err
			},
		} {
			near, far := net.Pipe()
			c, began := New(near, 1), time.Now()
			if err := use(c, far); err != ErrSilent || time.Since(began) != limit {
				t.Errorf("after %v it gave %v", time.Since(began), err)
			}
			c.Close()
		}
	})
}
