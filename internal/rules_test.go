// Package internal has no code. Its tests are the house rules for every package.
package internal

import (
	"bytes"
	"go/build"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "depotledger.example/depot/"

// packages returns every package that has code, by its path in the module.
func packages(t *testing.T) map[string]*build.Package {
	found := map[string]*build.Package{}
	err := filepath.WalkDir("..", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || dir == ".." {
			return err
		} else if entry.Name() == "testdata" || entry.Name() == "vendor" || strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		if p, _ := build.ImportDir(dir, 0); len(p.GoFiles) > 0 {
			found[strings.TrimPrefix(filepath.ToSlash(dir), "../")] = p
		}
		return nil
	})
	if err != nil || found["internal/causal"] == nil {
		t.Fatalf("found %d packages: %v", len(found), err)
	}
	return found
}

func TestEveryPackageSaysWhatItIsFor(t *testing.T) {
	for name, p := range packages(t) {
		if p.Doc == "" || p.Name != "main" && !strings.HasPrefix(p.Doc, "Package "+p.Name+" ") {
			t.Errorf("%s needs a package comment that starts with its name", name)
		}
	}
}

// layers lists the server's packages from the kernel out. Each may import only
// those of earlier layers.
var layers = [][]string{
	{"codec", "keyset", "signal", "mtu", "prefetch", "node/health", "auth/token", "storage/vfs", "schema"},
	{"files/fileref", "files/pacer", "budget", "fanout", "timegap", "lifecycle"},
	{"causal", "storage/disk", "api/admission", "storage/dict"},
	{"format", "causal/abridge", "peercall", "files/shelf", "edge/tunnel"},
	{"frame", "packed", "storage/sstable", "document", "storage/envelope"},
	{"storage/lsm", "storage/wide", "view/selector", "sheet", "edge/wire", "seal", "settle"},
	{"archive/table", "storage/merge", "edge/outbox"},
	{"roster", "replication/stability", "replication/progress", "storage/wal", "storage/store", "auth/signed", "edge/view/overlay"},
	{"archive/folder", "remaking", "replication/packing"},
	{"history", "engine"},
	{"system/dictionary"},
	{"system/membership"},
	{"kv", "system/baseline", "transfer"},
	{"system/declared", "undo"},
	{"system/required", "auth/role", "auth/issuer", "edge/link", "files/keepers"},
	{"files", "gc", "purge", "repair", "view/conflicts", "view/feed", "view/index", "view/watch"},
	{"replica", "salvage", "replication/nodestate", "auth/identity", "edge/db"},
	{"datadir/migrate", "replication/transport", "replication/protocol", "node/scrub", "edge/parent"},
	{"archive", "replication/wire", "datadir"},
	{"erase", "overdue", "replication/fork", "edge/local"},
	{"replication/stream", "replication/delta", "replication/ranges", "edge/view"},
	{"replication/link3"},
	{"replication"},
	{"node", "edge"},
	{"api/metrics"},
	{"api"},
}

func layer(name string) int {
	return slices.IndexFunc(layers, func(l []string) bool { return slices.Contains(l, strings.TrimPrefix(name, "internal/")) })
}

func TestImportsPointOneWay(t *testing.T) {
	for name, p := range packages(t) {
		for _, imported := range p.Imports {
			imported, ours := strings.CutPrefix(imported, module)
			switch {
			case !ours:
			case layer(name) >= 0 && (layer(imported) < 0 || layer(imported) >= layer(name)):
				t.Errorf("%s imports %s, which is not in an earlier layer", name, imported)
			case forTests(imported) && !forTests(name) && !(name == "cmd/depot-lab" && imported == "internal/sim/fleet"):
				t.Errorf("%s imports %s, which is only for tests", name, imported)
			case name == "client":
				t.Errorf("the client imports %s, and must stand alone", imported)
			case strings.HasPrefix(name, "internal/lab/recorder") && layer(imported) >= 0:
				t.Errorf("%s imports %s, and must judge the server from outside", name, imported)
			}
		}
	}
}

// Pebble's file systems serve the tests, and would bring a crash reporter and protobuf with them.
func TestTheProgramDoesNotLinkPebble(t *testing.T) {
	linked, err := exec.Command("go", "list", "-deps", "../cmd/depot").Output()
	if err != nil || bytes.Contains(linked, []byte("github.com/cockroachdb/")) {
		t.Errorf("%v: depot links\n%s", err, linked)
	}
}

// Vet refuses whatever in the language or the standard library is later than the module's go line.
func TestTheClientNeedsOnlyAnOlderGo(t *testing.T) {
	if mod := string(read(t, "../client/go.mod")); !strings.HasSuffix(mod, "client\n\ngo 1.23\n") {
		t.Errorf("the client must need Go 1.23 and no other module:\n%s", mod)
	}
	if said, err := exec.Command("go", "-C", "../client", "vet", "./...").CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, said)
	}
}

func forTests(name string) bool {
	return strings.HasPrefix(name, "internal/sim") || strings.HasSuffix(path.Base(name), "test")
}

func TestTheKernelAndTheWatermarkDoNoIOAndReadNoClock(t *testing.T) {
	pure := []string{"bytes", "cmp", "crypto/sha256", "encoding/binary", "encoding/hex", "errors", "fmt", "iter", "maps", "math", "math/bits", "slices", "sort", "strconv", "strings"}
	all := packages(t)
	for name, also := range map[string][]string{
		"internal/codec": nil, "internal/lifecycle": nil, "internal/causal/abridge": nil,
		"internal/causal": {"sync", "sync/atomic", "github.com/cespare/xxhash/v2"}, "internal/replication/stability": {"time"}, "internal/replication/progress": {"time"},
		"internal/replication/protocol": {"time", "math/rand/v2", "github.com/cespare/xxhash/v2", module + "internal/replication/stability"},
		"internal/edge/outbox":          {"time", "github.com/cespare/xxhash/v2", module + "internal/edge/wire"},
		"internal/edge/view/overlay":    {module + "internal/document", module + "internal/edge/outbox", module + "internal/edge/wire"},
	} {
		for _, imported := range all[name].Imports {
			if !slices.Contains(pure, imported) && !slices.Contains(also, imported) && !strings.HasPrefix(imported, module+"internal/causal") && imported != module+"internal/codec" {
				t.Errorf("%s imports %s", name, imported)
			}
		}
		for _, file := range all[name].GoFiles {
			if call := impure.Find(read(t, all[name].Dir, file)); call != nil {
				t.Errorf("%s/%s uses %q", name, file, call)
			}
		}
	}
}

// impure matches what the allowed imports could still be misused for.
var impure = regexp.MustCompile(`\btime\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|New\w+)\(|[^.\w]rand\.(N|Int\w*|Uint\w*|Float\w+|Shuffle|Perm)\(|\bfmt\.(Print|Scan)|(?m)^\s*go \w`)

func read(t *testing.T, path ...string) []byte {
	data, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return data
}
