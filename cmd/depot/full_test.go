package main

import (
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/sim"
)

func TestAFirstStartOnAFullDiskWaitsForRoom(t *testing.T) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		m := c.Members[0]
		m.Wipe()
		m.Disk.SetCapacity(1)
		time.AfterFunc(time.Minute, m.Disk.Mend)
		opts := m.Options
		opts.FS, opts.Network, opts.Logger = m.Disk.Faulty(), noNetwork{}, slog.New(slog.DiscardHandler)
		if _, err := startNode(c.T.Context(), opts); !errors.Is(err, errNoNetwork) {
			t.Errorf("the start ended before it had opened its replica: %v", err)
		}
	})
}

var errNoNetwork = errors.New("there is no network")

// noNetwork ends a start at its last step.
type noNetwork struct{ transport.Network }

func (noNetwork) Listen() (net.Listener, error) { return nil, errNoNetwork }
