package transfer_test

import (
	"encoding/json"
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	. "depotledger.example/depot/internal/replica/replicatest"
)

// smallSizes shrinks the constants of some packages, so that a few short values fill parts, chunks, pages, blocks and memtables.
var smallSizes = map[string]map[string]int{
	".": {
		"chunkBytesMin": 1, "chunkBytesFair": 200, "chunkBytesMax": 900,
		"PartBytesMax": 400, "partRecordsMax": 4,
	},
	"../engine":          {"TrimBatch": 3},
	"../storage/lsm":     {"depthMax": 12, "tableBytesMin": 512, "blockBytes": 96, "sortedRunKeys": 8},
	"../storage/sstable": {"readAheadMax": 512, "stride": 2, "pageBytes": 64},
	"../storage/store": {
		"chainMax": 4, "pastBytesMax": 200, "pastBytesWhole": 60, "recentShare": 1, "gapShare": 1,
		"memtableBytesMin": 6 << 10, "memtableBytesSmall": 6 << 10, "memtableBytesMax": 6 << 10,
	},
	"../storage/wide": {"windowBytes": 48, "NarrowBytesMax": 250},
}

// rerunWithSmallSizes builds this package again with smallSizes laid over the source, and runs the same test there.
func rerunWithSmallSizes(t *testing.T, flags ...string) {
	replaced := map[string]string{}
	for dir, sizes := range smallSizes {
		maps.Copy(replaced, shrinkPackage(t, dir, maps.Clone(sizes)))
	}
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	encoded, err := json.Marshal(map[string]any{"Replace": replaced})
	Must(t, err)
	Must(t, os.WriteFile(overlay, encoded, 0o600))
	args := append([]string{"test", "-overlay", overlay, "-vet=off", "-count=1", "-timeout=20m", "-v", "-run", "^" + t.Name() + "$", "."}, flags...)
	said, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
	t.Logf("%s", said)
	Must(t, err)
}

// shrinkPackage returns where it has put a changed copy of each file that declares some of the sizes.
func shrinkPackage(t *testing.T, dir string, sizes map[string]int) (replaced map[string]string) {
	dir, err := filepath.Abs(dir)
	Must(t, err)
	paths, err := filepath.Glob(filepath.Join(dir, "*.go"))
	Must(t, err)
	replaced, copies := map[string]string{}, t.TempDir()
	for _, path := range paths {
		positions, left := token.NewFileSet(), len(sizes)
		file, err := parser.ParseFile(positions, path, nil, parser.ParseComments)
		if Must(t, err); strings.HasSuffix(path, "_test.go") {
			continue
		}
		if shrink(file, sizes); len(sizes) < left {
			var source strings.Builder
			Must(t, format.Node(&source, positions, file))
			replaced[path] = filepath.Join(copies, filepath.Base(path))
			Must(t, os.WriteFile(replaced[path], []byte(source.String()), 0o600))
		}
	}
	if len(sizes) > 0 {
		t.Fatalf("%s no longer declares %v", dir, sizes)
	}
	return replaced
}

// shrink sets the sizes that a file declares, and takes them off the list.
func shrink(file *ast.File, sizes map[string]int) {
	for node := range ast.Preorder(file) {
		if spec, ok := node.(*ast.ValueSpec); ok && len(spec.Values) == len(spec.Names) {
			for i, name := range spec.Names {
				if size, listed := sizes[name.Name]; listed {
					spec.Values[i] = &ast.BasicLit{ValuePos: spec.Values[i].Pos(), Kind: token.INT, Value: strconv.Itoa(size)}
					delete(sizes, name.Name)
				}
			}
		}
	}
}
