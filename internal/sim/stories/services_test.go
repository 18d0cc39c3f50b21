package stories

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/sim"
)

// echoSlowly answers one message with the caller's ID and the message, after a silence far longer than a link bears.
func echoSlowly(ctx context.Context, conn peercall.Conn) error {
	message, err := conn.Receive(1 << 20)
	if err != nil {
		return err
	} else if string(message) == "refuse" {
		return errors.New("no, thank you")
	}
	signal.Sleep(ctx, 2*time.Minute)
	return conn.Send(append([]byte{byte(conn.Peer())}, message...))
}

func TestACallToAServiceArrivesByWhateverWayThereIs(t *testing.T) {
	for name, arrange := range map[string]func(c *sim.Cluster, from, to *sim.Member){
		"directly":       func(*sim.Cluster, *sim.Member, *sim.Member) {},
		"by a call back": func(c *sim.Cluster, _, to *sim.Member) { c.Net.SetUncallable(to, true) },
		"by a relay":     func(c *sim.Cluster, from, to *sim.Member) { c.Net.Cut(from, to) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				from, to := c.Member("a"), c.Member("c")
				arrange(c, from, to)
				c.Rounds(20)
				call := func(message []byte) peercall.Conn {
					conn, err := from.Node().Peers().Call(c.T.Context(), to.ID, "echo")
					c.Must(err)
					c.Must(conn.Send(message))
					return conn
				}
				if _, err := from.Node().Peers().Call(c.T.Context(), to.ID, "echo"); !errors.Is(err, peercall.ErrNoService) {
					t.Errorf("with no handler: %v", err)
				}
				to.Node().Peers().Handle("echo", echoSlowly)

				message := bytes.Repeat([]byte("wagon"), 100_000)
				conn := call(message)
				defer conn.Close()
				if got, err := conn.Receive(1 << 20); err != nil || !bytes.Equal(got, append([]byte{byte(from.ID)}, message...)) {
					t.Errorf("the answer has %d bytes: %v", len(got), err)
				} else if _, err := conn.Receive(0); err != io.EOF {
					t.Errorf("after the answer: %v", err)
				}

				conn = call([]byte("refuse"))
				defer conn.Close()
				if _, err := conn.Receive(0); err != peercall.Refusal("no, thank you") {
					t.Errorf("a refusal came as %v", err)
				}

				conn = call(message)
				defer conn.Close()
				c.Rounds(1)
				to.PowerCut()
				if _, err := conn.Receive(1 << 20); err == nil || errors.Is(err, io.EOF) {
					t.Errorf("a call that was cut short ended with %v", err)
				}
			})
		})
	}
}
