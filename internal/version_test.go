package internal

import (
	"regexp"
	"strings"
	"testing"
)

func TestEveryPartOfTheReleaseHasTheProgramsVersion(t *testing.T) {
	want := strings.TrimSpace(string(read(t, "../cmd/depot/VERSION")))
	const inPackage = `"name": "depot-ledger",\s+"version": "([^"]*)"`
	for file, pattern := range map[string]string{
		"package.json":                  inPackage,
		"clients/js/package.json":       inPackage,
		"clients/js/package-lock.json":  inPackage,
		"clients/js/README.md":          `depot-ledger-(\S+)\.tgz`,
		"clients/python/pyproject.toml": `(?m)^version = "(.*)"`,
		"internal/api/openapi.json":     `"title": "Depot Ledger",\s+"version": "([^"]*)"`,
		"docs/deploy.md":                `depot[-_:](\d+\.\d+\.\d+)`,
		"docs/upgrade.md":               `depot_(\d+\.\d+\.\d+)`,
	} {
		found := regexp.MustCompile(pattern).FindAllSubmatch(read(t, "..", file), -1)
		if len(found) == 0 {
			t.Errorf("%s names no version", file)
		}
		for _, match := range found {
			if got := string(match[1]); got != want {
				t.Errorf("%s has the version %s, want %s", file, got, want)
			}
		}
	}
}
