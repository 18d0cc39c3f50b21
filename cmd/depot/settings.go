package main

import (
	"os"
	"strings"

	"github.com/alecthomas/kong"
)

// checkSettings refuses a DEPOT_* variable that no command reads. It is most
// likely misspelt, and the member would run on a default that nobody chose.
func checkSettings(grammar *kong.Application) error {
	known := map[string]bool{}
	kong.Visit(grammar, func(part kong.Visitable, next kong.Next) error {
		if flag, ok := part.(*kong.Flag); ok {
			for _, name := range flag.Envs {
				known[name] = true
			}
		}
		return next(nil)
	})
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "DEPOT_") && !known[name] {
			return fail(exitUsage, "unset "+name+"; a command's --help names its settings", "no command knows the setting %s", name)
		}
	}
	return nil
}
