package edge

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// makings notes the dots under which the outbox's operations have been made, by adding each to what its own write thins.
// If a making is lost, the next therefore bans all of it, and no backup of the home can bring it back.
type makings map[causal.Dot]operation

func (m makings) note(e *Edge, key string, versions []causal.Version) {
	for i := range versions {
		label, dot := versions[i].Name(), versions[i].Dot
		if label == dot || !e.state.Load().outbox.holds(label) {
			continue
		}
		op, read := m[label]
		if !read {
			op, _ = readOperation(e.db.Tree, label) // one that cannot be read is never sent again
		}
		whole := causal.VersionCut{Dot: dot, Cut: causal.CutAll}
		if at := slices.IndexFunc(op.Writes, func(w wire.Write) bool { return w.Key == key }); at >= 0 && !slices.Contains(op.Writes[at].Thins, whole) {
			op.Writes[at].Thins = append(op.Writes[at].Thins, whole)
			m[label] = op
		}
	}
}

func (m makings) save(b *db.Batch) {
	for _, op := range m {
		op.save(b)
	}
}

// noteInstalledMakings notes those that a comparison has brought, given the outbox before it. It needs the write lock.
func (e *Edge) noteInstalledMakings(ctx context.Context, before streams) error {
	for id, s := range e.state.Load().outbox {
		for n := before[id].made; n < s.made; {
			b, m := new(db.Batch), makings{}
			for writes := 0; n < s.made && writes < batchKeysMax; n++ {
				op, _ := readOperation(e.db.Tree, causal.Dot{Origin: id, Counter: n + 1})
				for _, w := range op.Writes {
					view, _ := readView(e.db.Tree, w.Key) // damage takes another comparison
					m.note(e, w.Key, view.Versions)
				}
				writes += len(op.Writes)
			}
			m.save(b)
			if err := e.commit(ctx, b, *e.state.Load()); err != nil {
				return err
			}
		}
	}
	return nil
}
