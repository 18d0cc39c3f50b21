package migrate_test

import (
	"archive/tar"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/lab/fixture"
)

// A feature is something that a fixture claims to have. It is judged by the files and by the old program's answers,
// and by no reader of the store, so that it says nothing of migration.
type feature func(t *testing.T, f *fixture.Fixture)

var claims = map[string][]feature{
	"prerelease":          {madeBy("devel", 0), killed, atOneClock},
	"1.0-stopped":         {madeBy("1.0.0", 1), stopped, atOneClock, hasDocuments, hasDictionary},
	"1.0-killed":          {madeBy("1.0.0", 1), killed, diverged, hasDocuments, hasDictionary},
	"1.0-fold":            {madeBy("1.0.0", 1), stopped, atOneClock, hasDocuments, hasFold},
	"1.0-fold-unstable":   {madeBy("1.0.0", 1), killed, creweIsBehind, hasDocuments, hasFold},
	"1.1-format-1":        {madeBy("1.1.0", 1), killed, diverged, hasDocuments, hasFold},
	"1.1-finalized":       {madeBy("1.1.0", 2), killed, atOneClock, hasDocuments, hasFold},
	"1.1-stopped":         {madeBy("1.1.0", 2), stopped, atOneClock, hasDocuments, hasDictionary},
	"1.1-killed":          {madeBy("1.1.0", 2), killed, diverged, hasDocuments, hasDictionary},
	"1.1-copy":            {madeBy("1.1.0", 2), stopped, atOneClock, hasDocuments, hasCopies},
	"1.1-copy-unstable":   {madeBy("1.1.0", 2), killed, creweIsBehind, hasDocuments, hasCopies},
	"1.1-rename":          {madeBy("1.1.0", 2), stopped, atOneClock, hasDocuments, hasRename},
	"1.1-rename-unstable": {madeBy("1.1.0", 2), killed, creweIsBehind, hasDocuments, hasRename},
	"2.0-stopped":         {madeBy("2.0.0", 3), stopped, atOneClock, hasDocuments, hasDictionary},
	"2.0-killed":          {madeBy("2.0.0", 3), killed, diverged, hasDocuments, hasDictionary},
	"3.0-stopped":         {madeBy("3.0.0", 3), stopped, atOneClock, hasDocuments, hasDictionary},
	"3.0-killed":          {madeBy("3.0.0", 3), killed, diverged, hasDocuments, hasDictionary},
	"4.0-stopped":         {madeBy("4.0.0", 4), stopped, atOneClock, hasDocuments, hasDictionary},
	"4.0-killed":          {madeBy("4.0.0", 4), killed, diverged, hasDocuments, hasDictionary},
}

func TestEveryFixtureUnpacksAndHasWhatItClaims(t *testing.T) {
	for name, features := range claims {
		t.Run(name, func(t *testing.T) {
			f, err := fixture.Unpack(filepath.Join("testdata", name+fixture.Suffix), t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			if len(f.Members) != 3 {
				t.Fatalf("it has %d members, want york, leeds and crewe", len(f.Members))
			}
			for _, check := range append([]feature{hasStoresAndBackups, neverExpires, hasValues, agreed}, features...) {
				check(t, f)
			}
		})
	}
}

func TestTheFixturesAreAllClaimedAndDescribedAndSmall(t *testing.T) {
	const bytesMax = 5_000_000
	readme, size := string(read(t, "testdata/README.md")), 0
	for _, archive := range glob(t, "testdata", "*"+fixture.Suffix) {
		name := strings.TrimSuffix(filepath.Base(archive), fixture.Suffix)
		if claims[name] == nil && !slices.Contains(edgeFixtures, name) || !strings.Contains(readme, "`"+name+"`") {
			t.Errorf("%s needs claims, and a row in the README", name)
		}
		size += len(read(t, archive))
	}
	if size > bytesMax {
		t.Errorf("the fixtures take %d bytes, want at most %d", size, bytesMax)
	}
}

type status struct {
	Version, State  string
	ClockDigest     string `json:"clock_digest"`
	Edits           int    `json:"edits_total"`
	Unsent          int    `json:"unsent_edits"`
	PendingRemovals int    `json:"pending_removals"`
	Forks           int
	Tombstones      int
	Format          struct {
		InUse int `json:"in_use"`
	}
}

// A record is a value or a document as it was read, without its context.
type record struct {
	Siblings []struct {
		Dot, Value, Member, Author, Time string
		Base64                           string `json:"value_base64"`
	}
	Doc       map[string]any
	Conflicts []any
	Sources   []struct {
		Path, Author string
		Counter      bool
	}
}

func decode[T any](t *testing.T, answer json.RawMessage) (body T) {
	t.Helper()
	if err := json.Unmarshal(answer, &body); err != nil {
		t.Fatalf("%v, in %q", err, answer)
	}
	return body
}

func read(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

// glob fails unless some file matches.
func glob(t *testing.T, parts ...string) []string {
	t.Helper()
	found, _ := filepath.Glob(filepath.Join(parts...))
	if len(found) == 0 {
		t.Errorf("no file matches %s", filepath.Join(parts...))
	}
	return found
}

// differences lists the keys for which two members show different records.
func differences(t *testing.T, a, b fixture.Answers) (keys []string) {
	for _, pair := range [][2]map[string]json.RawMessage{{a.Values, b.Values}, {a.Documents, b.Documents}} {
		for _, key := range slices.Sorted(maps.Keys(pair[0])) {
			one, other := decode[record](t, pair[0][key]), decode[record](t, pair[1][key])
			if one.Sources, other.Sources = nil, nil; !reflect.DeepEqual(one, other) { // a later fold changes those
				keys = append(keys, key)
			}
		}
	}
	return keys
}

func clocks(t *testing.T, f *fixture.Fixture) (digests []string) {
	for _, m := range f.Members {
		digests = append(digests, decode[status](t, m.Own.Status).ClockDigest)
	}
	return digests
}

func madeBy(version string, format int) feature {
	return func(t *testing.T, f *fixture.Fixture) {
		for _, m := range f.Members {
			if s := decode[status](t, m.Own.Status); s.Version != version || s.Format.InUse != format || s.State != "ready" {
				t.Errorf("%s's status is %+v, want %s in format %d, and ready", m.Name, s, version, format)
			}
			_, err := os.Stat(filepath.Join(f.MemberDir(m.Name), "data", "format-in-use-2"))
			if marked := err == nil; marked != (format == 2) {
				t.Errorf("%s has the marker of format 2: %v", m.Name, marked)
			}
		}
	}
}

func killed(t *testing.T, f *fixture.Fixture) {
	if !f.Killed {
		t.Error("its members were stopped cleanly")
	}
}

func stopped(t *testing.T, f *fixture.Fixture) {
	if f.Killed {
		t.Error("its members were killed")
	}
}

func hasStoresAndBackups(t *testing.T, f *fixture.Fixture) {
	for _, m := range f.Members {
		glob(t, f.MemberDir(m.Name), "data", "store", "MANIFEST*")
		backup, last := tar.NewReader(strings.NewReader(string(read(t, f.Backup(m.Name))))), ""
		for {
			entry, err := backup.Next()
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
			last = entry.Name
		}
		if !strings.HasPrefix(last, "depot-backup-") {
			t.Errorf("%s's backup ends with %q, so it is cut short", m.Name, last)
		}
	}
}

func neverExpires(t *testing.T, f *fixture.Fixture) {
	for _, file := range append(glob(t, f.Dir, "*", "identity", "*.crt"), glob(t, f.Dir, "admin", "*.crt")...) {
		if filepath.Base(file) == "edge.crt" { // its lifetime is fixed, so its test issues it again
			continue
		}
		block, _ := pem.Decode(read(t, file))
		if cert, err := x509.ParseCertificate(block.Bytes); err != nil || cert.NotAfter.Year() < 2120 {
			t.Errorf("%s does not last until 2120: %v", file, err)
		}
	}
}

func agreed(t *testing.T, f *fixture.Fixture) {
	first := f.Members[0].Agreed
	for _, m := range f.Members[1:] {
		if decode[status](t, m.Agreed.Status).ClockDigest != decode[status](t, first.Status).ClockDigest {
			t.Errorf("%s had not converged", m.Name)
		}
		if keys := differences(t, first, m.Agreed); keys != nil {
			t.Errorf("%s did not agree on %q", m.Name, keys)
		}
	}
}

func atOneClock(t *testing.T, f *fixture.Fixture) {
	if digests := slices.Compact(clocks(t, f)); len(digests) != 1 {
		t.Errorf("its members are at the clocks %q", digests)
	}
	for _, m := range f.Members {
		if keys := differences(t, m.Own, m.Agreed); keys != nil {
			t.Errorf("%s changed %q after it was started again", m.Name, keys)
		}
	}
}

func creweIsBehind(t *testing.T, f *fixture.Fixture) {
	york, crewe := f.Members[0].Own, f.Members[2].Own
	if c := clocks(t, f); c[0] != c[1] || decode[status](t, crewe.Status).Edits >= decode[status](t, york.Status).Edits {
		t.Errorf("the clocks are %q, want york and leeds at one that is ahead of crewe's", c)
	}
	if differences(t, york, crewe) == nil {
		t.Error("crewe shows all that york does")
	}
}

// diverged wants three clocks, unsent edits at every member that the others end up with, and pending removals.
func diverged(t *testing.T, f *fixture.Fixture) {
	if c := clocks(t, f); c[0] == c[1] || c[1] == c[2] || c[0] == c[2] {
		t.Errorf("the clocks are %q, want three different ones", c)
	}
	for _, m := range f.Members {
		own, all := decode[record](t, m.Own.Values["wagon/6"]), decode[record](t, m.Agreed.Values["wagon/6"])
		if decode[status](t, m.Own.Status).Unsent == 0 || len(own.Siblings) != 1 || len(all.Siblings) != 3 {
			t.Errorf("%s has no unsent edit: wagon/6 is %+v, and ends as %+v", m.Name, own, all)
		}
	}
	crewe := f.Members[2]
	if s := decode[status](t, crewe.Own.Status); s.Format.InUse < 3 && s.PendingRemovals == 0 { // later formats do not count them
		t.Error("crewe has no pending removal")
	}
	before, after := decode[record](t, f.Members[1].Own.Values["carried/delete"]), decode[record](t, crewe.Agreed.Values["carried/delete"])
	if len(before.Siblings) != 1 || len(after.Siblings) != 0 {
		t.Errorf("the value that crewe deleted unseen is %+v at leeds, and ends as %+v", before, after)
	}
}

func hasValues(t *testing.T, f *fixture.Fixture) {
	for _, m := range f.Members {
		for key, want := range map[string]int{"wagon/0": 1, "wagon/19": 0, "siblings": 2, "wide": 40, "empty": 1, "part/2": 1} {
			if got := len(decode[record](t, m.Own.Values[key]).Siblings); got != want {
				t.Errorf("%s has %d siblings of %s, want %d", m.Name, got, key, want)
			}
		}
		if photo := decode[record](t, m.Own.Values["photo/ü 1"]); len(photo.Siblings) != 1 || photo.Siblings[0].Base64 == "" {
			t.Errorf("%s has no binary value: %+v", m.Name, photo)
		}
	}
}

// hasDocuments wants a conflict, a set that has lost an element, a counter and a deleted document.
func hasDocuments(t *testing.T, f *fixture.Fixture) {
	for _, m := range f.Members {
		wagon := decode[record](t, m.Own.Documents["wagon/2"])
		if parts, _ := wagon.Doc["parts"].(map[string]any); len(wagon.Conflicts) != 1 || parts["wheel-17"] != true || parts["pad-0093"] != nil {
			t.Errorf("%s lacks the conflict or the set: %+v", m.Name, wagon)
		}
		if stock := decode[record](t, m.Own.Documents["stock/pads"]); len(stock.Sources) != 1 || !stock.Sources[0].Counter {
			t.Errorf("%s has no counter: %+v", m.Name, stock)
		}
		if deleted := decode[record](t, m.Own.Documents["wagon/3"]); deleted.Doc != nil {
			t.Errorf("%s has the deleted document: %+v", m.Name, deleted)
		}
	}
}

func hasDictionary(t *testing.T, f *fixture.Fixture) {
	glob(t, f.MemberDir("york"), "data", "dictionaries", "*")
}

// hasFold wants a counter whose source has no author, since a member made it and no token did.
func hasFold(t *testing.T, f *fixture.Fixture) {
	for _, m := range f.Members {
		stock := decode[record](t, m.Own.Documents["stock/bolts"])
		if stock.Doc["count"] != 63.0 || stock.Sources[0].Path != "/count" || stock.Sources[0].Author != "" {
			t.Errorf("%s has no fold of nine increments of 7: %+v", m.Name, stock)
		}
	}
}

// hasCopies wants a gap in the entries that one origin wrote in order. Only copies carry edits past a gap.
func hasCopies(t *testing.T, f *fixture.Fixture) {
	for _, m := range f.Members[:2] {
		var siblings []int
		for i := range 120 {
			siblings = append(siblings, len(decode[record](t, m.Own.Values[fmt.Sprintf("journal/%03d", i)]).Siblings))
		}
		if !slices.Equal(slices.Compact(siblings), []int{1, 0, 1}) {
			t.Errorf("%s does not have the entries on both sides of one gap", m.Name)
		}
	}
}

// hasRename wants two lives' writes under one counter and two origins, and what the lives shared counted once.
func hasRename(t *testing.T, f *fixture.Fixture) {
	for _, m := range f.Members[:2] {
		dot := func(key string) []string {
			return strings.Split(decode[record](t, m.Own.Values[key]).Siblings[0].Dot, "-")
		}
		first, second := dot("life/first"), dot("life/second")
		if decode[status](t, m.Own.Status).Forks != 1 || first[0] == second[0] || first[1] != second[1] {
			t.Errorf("%s has no renamed fork: the lives' dots are %q and %q", m.Name, first, second)
		}
		if stock := decode[record](t, m.Own.Documents["stock/lives"]); stock.Doc["count"] != 111.0 {
			t.Errorf("%s counts %v, want 1 from before the snapshot, 10 and 100", m.Name, stock.Doc["count"])
		}
	}
}
