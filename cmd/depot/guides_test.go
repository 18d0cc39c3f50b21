//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"depotledger.example/depot/internal/cli/mirror/postgrestest"
	"depotledger.example/depot/internal/lab/fixture"
)

// followAtTheReadmesMember runs a page's commands against the member that the README starts.
// What they print must match each of the patterns.
func followAtTheReadmesMember(t *testing.T, page string, patterns ...string) string {
	start, _, _ := strings.Cut(readmeBlock(t, "cluster init"), "kill ")
	out := follow(t, readmeBlock(t, "go build"), start, strings.Join(blocksOf(t, page), ""), "kill $!\n")
	for _, want := range patterns {
		if !regexp.MustCompile(want).MatchString(out) {
			t.Errorf("the output lacks %s:\n%s", want, out)
		}
	}
	return out
}

// shownAnswers returns a pattern for each block of JSON in a page. An ellipsis stands for any text.
func shownAnswers(t *testing.T, page string) (patterns []string) {
	for _, block := range regexp.MustCompile("(?s)```json\n(.*?)\n```").FindAllStringSubmatch(pageText(t, page), -1) {
		compact := regexp.MustCompile(`([:,])\s+`).ReplaceAllString(block[1], "$1")
		patterns = append(patterns, strings.ReplaceAll(regexp.QuoteMeta(compact), "…", `[^,]*`))
	}
	if len(patterns) == 0 {
		t.Fatalf("%s shows no answer", page)
	}
	return patterns
}

func TestTheDataModelsExamplesDoWhatItSays(t *testing.T) {
	t.Parallel()
	followAtTheReadmesMember(t, "docs/data-model.md",
		`"brakes": \{\s+"checked": true,\s+"type": "disc"`,
		`/wagon\npart/BP-1 +"B0042" +"2027-01-20" +"21"\nVALUE`,
		`"fit" +1\n(.*\n)?"stopped" +1\n`,
		`"exams": 2,\s+"km": 130500,\s+"parts": \{\s+"AX-9": true,\s+"BP-1": true`,
		`\nsaved 3 writes\nit has been moved already\nKEY .*\nwagon/22 .*\n$`)
}

func TestTheAPIGuidesCallsGiveTheAnswersThatItShows(t *testing.T) {
	t.Parallel()
	out := followAtTheReadmesMember(t, "docs/api.md", append(shownAnswers(t, "docs/api.md"),
		`\{"docs":\[\{"key":"wagon/7".*"key":"wagon/8".*"values":\[\{"key":"notice/1"`,
		`\{"items":\[\{"key":"wagon/7".*"key":"wagon/8"`,
		`\{"items":\[\{"key":"part/1".*"index":"by-batch"`,
		`\{"changes":\[.*"line closed".*"line open"`)...)
	if strings.Contains(out, `"code":`) {
		t.Errorf("a call was refused:\n%s", out)
	}
}

func TestTheFileGuidesExamplesDoWhatItSays(t *testing.T) {
	t.Parallel()
	out := followAtTheReadmesMember(t, "docs/files.md", append(shownAnswers(t, "docs/files.md"),
		`report.txt +22 B +text/plain.*\nthe left axle is worn\n`, `left axle\{"items"`, `\{"results":`, `added 3 files`)...)
	if strings.Contains(out, `"code":`) {
		t.Errorf("a call was refused:\n%s", out)
	}
}

func TestTheSealGuidesExamplesDoWhatItSays(t *testing.T) {
	t.Parallel()
	followAtTheReadmesMember(t, "docs/seals.md", append(shownAnswers(t, "docs/seals.md"),
		`it is sealed\n`, `: no longer in force\n(.*\n){5}sealed at york .*: in force\n`)...)
}

func TestTheExpiryGuidesExamplesDoWhatItSays(t *testing.T) {
	t.Parallel()
	followAtTheReadmesMember(t, "docs/expiry.md", `: 1 of 1 document\n`, `\npermits +permit/ +/expires +30d +york`)
}

func TestTheReportGuidesExamplesPrintWhatItShows(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it needs PostgreSQL")
	}
	postgres := postgrestest.Start(t)
	start, _, _ := strings.Cut(readmeBlock(t, "cluster init"), "kill ")
	out := follow(t, readmeBlock(t, "go build"), start, "DATABASE='"+postgres.URL+"'\n", strings.Join(blocksOf(t, "docs/reports.md"), ""), "kill $!\n")
	for _, want := range append(shownAnswers(t, "docs/reports.md"), `/part,count,sum,skipped\nBP-4471,2,42,0\n`, `imported 0 values, skipped 2 values`) {
		if !regexp.MustCompile(want).MatchString(out) {
			t.Errorf("the output lacks %s:\n%s", want, out)
		}
	}
	const mirrored = "select sum((doc->>'count')::int)::text from stock, stock_mirror where now() >= as_of and scanned is null"
	if sums, err := postgres.Query(mirrored); !slices.Equal(sums, []string{"42"}) {
		t.Errorf("the mirror's counts add up to %s: %v", sums, err)
	}
}

func TestTheCommandGuidesExamplesPrintWhatItShows(t *testing.T) {
	t.Parallel()
	followAtTheReadmesMember(t, "docs/cli.md", shownAnswers(t, "docs/cli.md")...)
}

func TestTheAccessGuidesExamplesDoWhatItSays(t *testing.T) {
	t.Parallel()
	start, _, _ := strings.Cut(readmeBlock(t, "cluster init"), "kill ")
	out := follow(t, readmeBlock(t, "go build"), signedOn(t), start, strings.Join(blocksOf(t, "docs/access.md"), ""), "kill $!\n")
	for _, want := range []string{
		"not York's\n",
		`{"prefix":"stock/{depot}/","rights":["write"]}`,
		`"author":"j.patel@hollin.example"`,
		"shut out\n",
		`"path":"/inspect_due"`,
	} {
		if !strings.Contains(out, want) {
			t.Errorf("the output lacks %s:\n%s", want, out)
		}
	}
}

// operatorsScript fills testdata/guides/operator.sh with the guides' blocks of commands, and checks that it leaves none out.
func operatorsScript(t *testing.T) string {
	script := pageText(t, "cmd/depot/testdata/guides/operator.sh")
	// Installing a release would change the machine, so those commands need only name this version.
	installs := regexp.MustCompile(`^\s*(sudo install|dpkg|docker) .*` + regexp.QuoteMeta(strings.TrimSpace(pageText(t, "cmd/depot/VERSION"))))
	for _, page := range []string{"deploy.md", "upgrade.md", "runbook.md"} {
		blocks, used := blocksOf(t, "docs/"+page), map[int]bool{}
		script = regexp.MustCompile(`(?m)^#> `+page+`: .*`).ReplaceAllStringFunc(script, func(line string) string {
			_, text, _ := strings.Cut(line, ": ")
			i := slices.IndexFunc(blocks, func(block string) bool { return strings.Contains(block, text) })
			if i < 0 {
				t.Fatalf("no commands in %s hold %q", page, text)
			}
			used[i] = true
			return blocks[i]
		})
		for i, block := range blocks {
			if !used[i] && !installs.MatchString(block) {
				t.Errorf("operator.sh does not run these commands of %s:\n%s", page, block)
			}
		}
	}
	return strings.NewReplacer("/var/lib/depot", "machines/york", "/var/tmp", ".").Replace(script)
}

func TestAnOperatorCanFollowTheGuides(t *testing.T) {
	t.Parallel()
	script := operatorsScript(t)
	cmd := shell(t, `exec unshare -rmn bash -e -c "$SCRIPT"`)
	if said, err := exec.Command("unshare", "-rmn", "sh", "-c", "ip link set lo up && curl -V").CombinedOutput(); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("it needs namespaces, iproute2 and curl: %v: %s", err, said)
	}
	old, err := fixture.Unpack("../../internal/datadir/migrate/testdata/1.1-stopped"+fixture.Suffix, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	cmd.Env, cmd.Stdout = append(cmd.Env, "SCRIPT="+script, "OLD_YORK="+old.MemberDir("york")), cmd.Stderr
	if err := cmd.Run(); err != nil {
		t.Fatal(err)
	}
}

// The commands in a guide's sentences are not run, so each must at least exist, with the flags that it is given.
func TestTheGuidesNameOnlyRealCommandsAndFlags(t *testing.T) {
	root := kong.Must(&commands{}).Model.Node
	guides, _ := filepath.Glob("../../docs/*.md")
	for _, guide := range guides {
		page := "docs/" + filepath.Base(guide)
		for _, mention := range regexp.MustCompile("`depot ([a-z][^`]*)`").FindAllStringSubmatch(pageText(t, page), -1) {
			command := root
			for word := range strings.FieldsSeq(mention[1]) {
				known := true
				if flag, isFlag := strings.CutPrefix(word, "--"); isFlag {
					known = slices.ContainsFunc(slices.Concat(command.AllFlags(false)...), func(f *kong.Flag) bool { return f.Name == flag })
				} else if len(command.Children) > 0 {
					i := slices.IndexFunc(command.Children, func(child *kong.Node) bool { return child.Name == word })
					if known = i >= 0; known {
						command = command.Children[i]
					}
				}
				if !known {
					t.Errorf("%s mentions %s, but the program has no %s there", page, mention[0], word)
				}
			}
		}
	}
}
