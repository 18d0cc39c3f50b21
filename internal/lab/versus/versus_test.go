package versus

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/records"
)

func TestEverySystemIsMeasured(t *testing.T) {
	program, err := cluster.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", filepath.Dir(program)+":"+os.Getenv("PATH"))
	for system, server := range map[string]string{"depot": "depot", "nats": "nats-server", "postgres": "postgres", "valkey": "valkey-server"} {
		t.Run(system, func(t *testing.T) {
			if _, err := exec.LookPath(server); err != nil && os.Getenv("CI") != "true" {
				t.Skip(err)
			}
			sheet, err := Trial{System: system, Records: leastRecords, Rate: 1000, Batch: 10, Duration: time.Second, Backlog: 1000}.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if wire := sheet.Get("wire_per_edit").Value; wire < 50 || wire > 1000 {
				t.Errorf("an edit of about 280 bytes takes %.0f on the wire", wire)
			}
			if resident := sheet.Get("resident").Value; resident < 1 {
				t.Errorf("the replica has %.1f MiB resident", resident)
			}
		})
	}
}

// mapSystem is a writer that is its own replica.
type mapSystem struct {
	system
	records sync.Map
}

func (m *mapSystem) write(_ context.Context, keys, values []string) error {
	for i, key := range keys {
		m.records.Store(key, values[i])
	}
	return nil
}

func (m *mapSystem) scan(_ context.Context, visit func(key, value string)) error {
	for key, value := range m.records.Range {
		visit(key.(string), value.(string))
	}
	return nil
}

func TestAReplicaThatDiffersIsNoticed(t *testing.T) {
	catalog := records.Catalog{Seed: 1, Records: leastRecords}
	for name, spoil := range map[string]func(*mapSystem, *load){
		"a missing record": func(m *mapSystem, _ *load) { m.records.Delete(catalog.Key(7).String()) },
		"one too many":     func(m *mapSystem, _ *load) { m.records.Store("stray", "x") },
		"a missed edit":    func(_ *mapSystem, l *load) { l.writes[7]++ },
	} {
		m := &mapSystem{}
		l := newLoad(m, catalog)
		if err := errors.Join(l.fill(t.Context()), l.edit(t.Context(), 1000, 10, 0), l.verify(t.Context())); err != nil {
			t.Fatal(err)
		}
		if spoil(m, l); l.verify(t.Context()) == nil {
			t.Errorf("%s is not noticed", name)
		}
	}
}
