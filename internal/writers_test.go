package internal

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// changesAReplica matches the full names of the methods that change a store's records or a log's entries.
var changesAReplica = regexp.MustCompile(`/storage/(store\.Batch\)\.\w+|store\.Draft\)\.Replace` +
	`|store\.Store\)\.(NewBatch|Ingest|Outdate|Mend\w+|BeginIncarnation|SupplyRetirements|ForgetRetirements)` +
	`|wal\.Log\)\.(Append|Reserve|TryReserve|Overdraw|Trim|KeepAfter|Inherit))$`)

// ownStorage has the methods with which a package writes a store or a log which is no running replica's.
var ownStorage = map[string]string{
	"internal/datadir/migrate":   `store\.`,           // the store that it makes from an old folder
	"internal/edge/db":           `wal\.`,             // an edge's own log
	"internal/replication/delta": `wal\.`,             // its spool
	"internal/transfer":          `SupplyRetirements`, // to a snapshot, in memory
}

// The engine's lock is unexported, so the compiler keeps that to the engine. This test does the same for the store and the log.
func TestOnlyTheEngineWritesRecordsAndTheLog(t *testing.T) {
	listed, err := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", "../cmd/depot").Output()
	if err != nil {
		t.Fatal(err)
	}
	exports := map[string]string{}
	for line := range strings.Lines(string(listed)) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		exports[path] = file
	}
	positions := token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	byTheEngine := 0
	for name, p := range packages(t) {
		if layer(name) < layer("engine") || exports[module+name] == "" {
			continue
		}
		var files []*ast.File
		for _, file := range p.GoFiles {
			parsed, err := parser.ParseFile(positions, filepath.Join(p.Dir, file), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, parsed)
		}
		info := types.Info{Uses: map[*ast.Ident]types.Object{}}
		if _, err := config.Check(module+name, positions, files, &info); err != nil {
			t.Fatal(err)
		}
		for at, used := range info.Uses {
			if method, ok := used.(*types.Func); !ok || !changesAReplica.MatchString(method.FullName()) {
				continue
			} else if name == "internal/engine" {
				byTheEngine++
			} else if allowed := ownStorage[name]; allowed == "" || !regexp.MustCompile(allowed).MatchString(method.FullName()) {
				t.Errorf("%s uses %s, and must go through the engine", positions.Position(at.Pos()), method.FullName())
			}
		}
	}
	if byTheEngine == 0 {
		t.Error("changesAReplica matches nothing that the engine calls")
	}
}
