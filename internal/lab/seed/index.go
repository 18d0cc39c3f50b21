package seed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/view/index"
)

// Folders are those of a data folder that Write fills. Copies of them seed another founder.
var Folders = []string{replica.StoreDir, index.Dir}

// declareIndexes writes a table for each declaration, and raises the clock to cover them. Every founder gives them the
// same dots, so no founder has anything to send to another.
func declareIndexes(s *store.Store, dir string, seed uint64, fields []string, clock causal.Clock) ([]string, error) {
	var tables []string
	for i, field := range fields {
		declaration := index.Declaration{Name: records.IndexName(field), Prefix: records.Prefix, Fields: []string{"/" + field}}
		value, err := json.Marshal(declaration)
		if err != nil {
			return nil, err
		}
		dot := causal.Dot{Origin: causal.NewOrigin(1, seed+3), Counter: uint64(i) + 1}
		clock.Raise(dot)
		tables = append(tables, filepath.Join(dir, declaration.Name+".sst"))
		if err := writeRecord(s, tables[i], index.DeclarationPrefix+declaration.Name, value, dot); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

// buildIndexes opens a seeded folder as a member would, until its indexes are ready. It leaves only the Folders.
func buildIndexes(ctx context.Context, dataDir string, count int) error {
	// The replica is opened in a folder of its own, so that the founder's gains no log and no other sign of a run.
	dir, err := os.MkdirTemp(dataDir, "build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if err := os.Rename(filepath.Join(dataDir, replica.StoreDir), filepath.Join(dir, replica.StoreDir)); err != nil {
		return err
	}
	if err := awaitIndexes(ctx, dir, count); err != nil {
		return fmt.Errorf("build the indexes: %w", err)
	}
	if err := endIncarnation(ctx, dir); err != nil {
		return err
	}
	for _, name := range Folders {
		if err := os.Rename(filepath.Join(dir, name), filepath.Join(dataDir, name)); err != nil {
			return err
		}
	}
	return nil
}

func awaitIndexes(ctx context.Context, dir string, count int) (err error) {
	const (
		memberMemory = 1 << 30
		// No round ends during a build, so the replica makes no baseline, retirement or other edit of its own.
		endlessRound = 24 * time.Hour
	)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r, err := replica.Open(replica.Options{MaxSiblings: 1024, Options: engine.Options{
		FS: vfs.Default, Dir: dir, Member: 1, LogLimit: 1 << 30, Memory: memberMemory, Round: endlessRound,
		Budget: &budget.Budget{Cores: 8}, OnFailure: fail, // so that nothing rests
	}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	// Closing the indexes drops an unfinished flush, so they are done only once they open ready.
	seeded := r.Clock()
	for grace, built := 250*time.Millisecond, true; built && err == nil; grace *= 2 {
		if grace > time.Minute {
			return errors.New("they are built again at every opening")
		}
		built, err = buildOnce(ctx, r, count, grace)
	}
	if err == nil && !maps.Equal(seeded, r.Clock()) {
		return errors.New("the replica has made an edit, which no other founder has")
	}
	return err
}

// buildOnce opens the indexes, and reports whether any had to be built. If so, it leaves them grace to be flushed.
func buildOnce(ctx context.Context, r *replica.Replica, count int, grace time.Duration) (built bool, _ error) {
	indexes := index.Open(r.Engine, r.KV(), slog.Default())
	defer indexes.Close()
	statuses, err := indexes.List(ctx)
	for ; err == nil; statuses, err = indexes.Statuses(), context.Cause(ctx) {
		if len(statuses) != count || slices.ContainsFunc(statuses, func(s index.Status) bool { return s.Failing }) {
			return built, fmt.Errorf("an index is missing or has failed: %+v", statuses)
		} else if !slices.ContainsFunc(statuses, isBuilding) {
			break
		}
		built = true
		time.Sleep(50 * time.Millisecond)
	}
	if built {
		time.Sleep(grace)
	}
	return built, err
}

// endIncarnation makes a store say that no member has served it, which a founder demands. The store still
// lists the builder's incarnation among the ended ones, so the indexes' checkpoints are of its history.
func endIncarnation(ctx context.Context, dir string) error {
	s, err := store.Open(store.Options{FS: vfs.Default, Dir: filepath.Join(dir, replica.StoreDir), Memory: storeMemory})
	if err != nil {
		return err
	}
	if _, err = s.BeginIncarnation(0, s.Progress().Position); err == nil {
		err = s.Flush(ctx)
	}
	return errors.Join(err, s.Close())
}

func isBuilding(s index.Status) bool { return s.State != index.Ready }
