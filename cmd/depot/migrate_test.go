package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/lab/fixture"
)

func TestOldFoldersAreCheckedMigratedRestoredOrRefused(t *testing.T) {
	unpack := func(name string) *fixture.Fixture {
		f, err := fixture.Unpack(filepath.Join("../../internal/datadir/migrate/testdata", name+fixture.Suffix), t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	says := func(code int, text string, args ...string) {
		t.Helper()
		var out bytes.Buffer
		if got := run(t.Context(), args, nil, &out, &out); got != code || !strings.Contains(out.String(), text) || strings.Contains(out.String(), "damaged") {
			t.Errorf("depot %q exited with %d, and said %q; want %d and %q", args, got, &out, code, text)
		}
	}
	f := unpack("1.0-killed")
	york, leeds := f.MemberDir("york"), f.MemberDir("leeds")
	says(0, "york can be migrated", "migrate", "--check", "--dir", york)
	says(0, `"generation":"0"`, "migrate", "--check", "--json", "--dir", york)
	says(0, filepath.Join(york, "data", "before-2.0"), "migrate", "--dir", york)
	says(0, "york needs no migration", "migrate", "--check", "--dir", york)
	says(exit.Failed, "already holds a replica", "restore", f.Backup("york"), "--dir", leeds)
	if err := os.RemoveAll(filepath.Join(leeds, "data")); err != nil {
		t.Fatal(err)
	}
	says(0, "restored leeds", "restore", f.Backup("york"), "--dir", leeds)

	for name, step := range map[string]string{"1.1-rename-unstable": "until every member has caught up", "prerelease": "depot export"} {
		york := unpack(name).MemberDir("york")
		says(exit.Failed, step, "migrate", "--check", "--dir", york)
		says(exit.Usage, step, "serve", "--dir", york, "--listen", "127.0.0.1:0") // so that its service is not restarted
	}
}
