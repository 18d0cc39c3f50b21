package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
)

// A cloggedSocket has much on the line.
type cloggedSocket struct{ net.Conn }

func (cloggedSocket) Unacknowledged() int { return lostBytesMin }

func TestAWindowThatGrowsOutClearsOnlyThePeersThatWereLostTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u uplink
		connect := func(peer causal.MemberID) *wire {
			w := &wire{Conn: cloggedSocket{}, timeout: 5 * time.Second}
			w.window = u.add(w, peer)
			return w
		}
		u.remove(connect(1))
		time.Sleep(time.Second)
		u.remove(connect(2))
		u.remove(connect(3))
		if connect(3).window.bytes == 0 {
			t.Error("a peer has no window after a loss")
		}
		u.clear(connect(2))
		for peer, want := range map[causal.MemberID]int{1: windowFirst, 2: 0, 3: 0} {
			if got := connect(peer).window.bytes; got != want {
				t.Errorf("the window to member %d is %d bytes, want %d", peer, got, want)
			}
		}
	})
}
