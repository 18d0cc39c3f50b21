package view

import (
	"testing"

	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/wire"
)

func TestAnInstallRebuildsTheOverlaysUnlessTheViewHasOnlyMovedForward(t *testing.T) {
	held := wire.Prefixes{"stock/", "wagon/"}
	for name, c := range map[string]struct {
		change           func(*installation, *local.Meta)
		rebuilds, purges bool
	}{
		"a move":             {change: func(in *installation, _ *local.Meta) { in.parent = 2 }},
		"a loss":             {change: func(in *installation, _ *local.Meta) { in.lost = true }, rebuilds: true},
		"an earlier loss":    {change: func(_ *installation, m *local.Meta) { m.LostBefore = 3 }, rebuilds: true},
		"with no outbox":     {change: func(in *installation, _ *local.Meta) { in.lost, in.overlaid = true, false }},
		"an old disk":        {change: func(_ *installation, m *local.Meta) { m.Stale = true }, rebuilds: true},
		"a repair":           {change: func(in *installation, _ *local.Meta) { in.repaired = true }, rebuilds: true},
		"a receipt has gone": {change: func(in *installation, _ *local.Meta) { in.receiptsBack = true }, rebuilds: true},
		"one more prefix":    {change: func(_ *installation, m *local.Meta) { m.Installed = held[:1] }, rebuilds: true},
		"one fewer":          {change: func(in *installation, _ *local.Meta) { in.prefixes = held[:1] }, rebuilds: true, purges: true},
	} {
		in, m := installation{position: 9, parent: 1, prefixes: held, overlaid: true}, local.Meta{Parent: 1, Installed: held}
		c.change(&in, &m)
		m = in.after(m)
		if m.Rebuilding != c.rebuilds || m.Purging != c.purges || (m.LostBefore == 9) != in.lost || m.Unready() != nil {
			t.Errorf("%s: the meta is %+v", name, m)
		}
	}
}
