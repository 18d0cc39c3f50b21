package versus

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/records"
)

// forgetful is a node whose reads of all records lack what the load wrote.
type forgetful struct {
	Node
	before map[string]item
}

func (f forgetful) readAll(context.Context) (map[string]item, error) { return f.before, nil }

func TestATrialOfRealMembersGivesFiguresOnlyIfNothingIsLost(t *testing.T) {
	ctx := t.Context()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	binary, err := cluster.Build(ctx, t.TempDir())
	must(nil, err)
	c, err := cluster.Found(ctx, cluster.Config{Binary: binary, Dir: filepath.Join(t.TempDir(), "cluster"), Members: 2})
	must(nil, err)
	defer c.Close()
	must(nil, c.Start(ctx))
	trial := Trial{Catalog: records.Catalog{Seed: 1, Records: 200}, Patience: time.Minute}
	for _, m := range c.Members() {
		node, err := Depot(m.URL, c.Token)
		must(nil, err)
		trial.Nodes = append(trial.Nodes, node)
	}
	must(trial.Fill(ctx))
	away := c.Members()[1]
	away.Kill()
	must(trial.Miss(ctx, 100))
	must(nil, away.Start(ctx))
	must(trial.CatchUp(ctx))
	brief := Load{Rate: 200, Duration: 500 * time.Millisecond, PIDs: []int{away.PID()}}
	must(trial.Edit(ctx, brief))

	before, err := trial.agreed(ctx)
	must(nil, err)
	for i, want := range []string{"node 0 has", "are gone"} {
		trial.Nodes[i] = forgetful{trial.Nodes[i], before}
		if _, err := trial.Edit(ctx, brief); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %d nodes that forget, got %v, want %q", i+1, err, want)
		}
	}
}
