package cluster

import (
	"slices"
	"strings"
)

// lastOfEach lets a later flag override an earlier one of its name, which depot would refuse.
func lastOfEach(args []string) []string {
	var groups [][]string // a flag and its value, or the command
	for _, arg := range args {
		if len(groups) > 0 && !strings.HasPrefix(arg, "--") {
			groups[len(groups)-1] = append(groups[len(groups)-1], arg)
			continue
		}
		if name := flagName(arg); name != "--cors-origin" { // which is a list
			groups = slices.DeleteFunc(groups, func(group []string) bool { return flagName(group[0]) == name })
		}
		groups = append(groups, []string{arg})
	}
	return slices.Concat(groups...)
}

func flagName(arg string) string {
	name, _, _ := strings.Cut(arg, "=")
	return name
}
