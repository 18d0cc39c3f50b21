package parent

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
)

func TestOnlyALivePartShowsThatAWriteWasNeverMade(t *testing.T) {
	dot := causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1}
	w := wire.Write{Key: document.Prefix + "wagon/7", Value: []byte(`{"status":"fit"}`), Replaces: []causal.Dot{dot}}
	effect, err := w.Effect()
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		banned []string
		want   bool
	}{{nil, true}, {[]string{"/owner"}, true}, {[]string{"/status"}, false}, {[]string{"/owner", "/status"}, false}} {
		var bans causal.Bans
		for _, path := range c.banned {
			bans = append(bans, causal.Ban{Scope: causal.Scope{Path: path, Inside: true}, Selection: causal.Selection{Dots: causal.DotSet{causal.Only(dot)}}})
		}
		if got := hasSurvived(causal.Version{Dot: dot, Value: []byte(`{"owner":"us","status":"new"}`)}, bans, w.Key, effect); got != c.want {
			t.Errorf("with %q gone, the version is a sign: %t", c.banned, got)
		}
	}
}
