package migrate_test

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"depotledger.example/depot/internal/archive"
)

func TestAFolderOfLevel4KeepsItsFilesSealsHistoryAndExpiry(t *testing.T) {
	for _, name := range []string{"4.0-stopped", "4.0-killed"} {
		t.Run(name, func(t *testing.T) {
			f, members := unpack(t, name)
			if len(f.Reads) == 0 {
				t.Fatal("the fixture has no reads")
			}
			york := members[0]
			york.copyIn(filepath.Join(f.MemberDir(york.name), archive.Dir), "/"+archive.Dir)
			for _, m := range members {
				m.start()
			}
			converge(t, members...)
			for path, old := range f.Reads {
				want, last := stored(old), ""
				if want == "{}" {
					t.Fatalf("nothing of the answer to %s would be compared", path)
				}
				// The archive opens, and reads the log again, in the background.
				await(t, "York answers "+path+" with "+want, func() bool {
					if got := york.call("GET", path, "").Body.String(); got != last {
						t.Logf("York answers %s with %s", path, got)
						last = got
					}
					return stored(last) == want
				})
			}
		})
	}
}

// stored returns what an answer has from the disk. Its other fields go by the time, or by who has been heard from.
func stored(answer string) string {
	var fields map[string]any
	if json.Unmarshal([]byte(answer), &fields) != nil {
		return answer // a file's bytes
	}
	kept := []string{"changes", "keepers", "seals", "prefix", "field", "grace", "by", "id", "declared"}
	maps.DeleteFunc(fields, func(name string, _ any) bool { return !slices.Contains(kept, name) })
	return text(fields)
}
