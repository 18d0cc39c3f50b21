package replication

import "testing"

func TestOneReplayAtATimeGoesPastItsShareAndNoneWhileLinksQueue(t *testing.T) {
	g, first, second := &Gossip{state: state{idle: 1}}, new(replayer), new(replayer)
	if !g.mayGoOn(first) || g.mayGoOn(second) || !g.mayGoOn(first) {
		t.Error("the first should go on, and the second be sent elsewhere")
	}
	if g.endFavour(second); g.mayGoOn(second) {
		t.Error("the second took the first one's place by ending")
	}
	if g.endFavour(first); !g.mayGoOn(second) {
		t.Error("the place was not passed on")
	}
	if g.state.pressed = true; g.mayGoOn(second) {
		t.Error("a replay went on while live edits waited")
	}
	if g.state = (state{idle: 0}); g.mayGoOn(first) {
		t.Error("a replay went on although the core was never idle")
	}
}
