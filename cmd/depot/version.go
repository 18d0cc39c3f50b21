package main

import (
	_ "embed"
	"runtime"
	"runtime/debug"
	"strings"

	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/format"
)

// release is the version of this source, so that a build needs no tag to know it.
//
//go:embed VERSION
var release string

// version returns the release, and the commit if Go recorded one, as in 1.0.0+3777c45.
func version() string {
	v := strings.TrimSpace(release)
	if commit := buildSetting("vcs.revision"); commit != "" {
		v += "+" + commit[:min(len(commit), 7)]
	}
	if buildSetting("vcs.modified") == "true" {
		v += ".modified"
	}
	return v
}

func buildSetting(key string) string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == key {
				return s.Value
			}
		}
	}
	return ""
}

type versionCmd struct {
	// JSON is for scripts to parse, and is off since people read the plain form. The gain was not measured, and there is no journal entry.
	JSON bool `help:"Print JSON."`
}

func (c *versionCmd) Run(t *terminal.Terminal) error {
	platform := runtime.GOOS + "/" + runtime.GOARCH
	if c.JSON {
		return t.JSON(map[string]any{
			"version": version(), "go": runtime.Version(), "platform": platform,
			"oldest_format": format.Previous, "newest_format": format.Current,
		})
	}
	t.Printf("depot %s (%s, %s)\n", version(), runtime.Version(), platform)
	return nil
}
