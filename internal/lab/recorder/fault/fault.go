// Package fault is what the recorder does to the members, and to their disks and links.
package fault

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

// A Kind is one kind of episode. It leaves its members running and linked.
type Kind struct {
	name, disk, about string
	everyone          bool // it takes all members at once
	do                func(h *hand, m *rig.Member)
}

var kinds = []Kind{
	{"kill", "", "SIGKILL, and a start a while later", false, kill},
	{"restart", "", "SIGTERM, and a start a while later", false, restart},
	{"pause", "", "SIGSTOP and SIGCONT", false, pause},
	{"gap", "", "a pause that is long enough to end the member's origin", false, gap},
	{"cut", "", "one or two members are cut off, silently or with resets", false, cut},
	{"oneway", "", "a member is not heard, or hears nothing", false, oneWay},
	{"killall", "", "SIGKILL of every member at once", true, killAll},
	{"expire", "", "a retention of 3 s, and absences longer than that", false, expire},
	{"wipe", "", "an empty disk, at times only once the status shows no unsent edits", false, wipe},
	{"restore", "", "depot backup, and depot restore of one of any age at any member", false, restore},
	{"strand", "", "a cut-off member is backed up and wiped; the backup is restored a phase later", false, strand},
	{"minority", "", "two members are cut off, and one is wiped and returns before the other", true, minority},
	{"copy", "", "an older copy of the data folder is put back", false, copyBack},
	{"rollback", "ext4", "an older image of the disk is put back, block by block", false, rollback},
	{"flip", "", "a flipped bit in one member's table, or its dictionary lost", false, flip},
	{"logflip", "", "a flipped bit in one of a killed member's logs; it may lose no write", false, logFlip},
	{"logloss", "", "a cut-off member loses both copies of one edit, and the rest are salvaged", false, logLoss},
	{"manifests", "", "a flipped bit in both manifests of a killed member; it counts as a lost disk", false, manifests},
	{"fileflip", "", "a flipped bit in a file at the top of a killed member's data folder; it may lose no write", false, fileFlip},
	{"loss", "", "the same keys are damaged on every disk, given up, and salvaged", true, loss},
	{"losskill", "", "the same, and the salvaging member is killed part way", true, lossKill},
	{"dictionary", "", "every member loses the dictionary's file and record", true, dictionary},
	{"full", "tmpfs", "a full disk, at times across a restart", false, full},
	{"shortdisk", "tmpfs", "a cut-off member that is short of disk has a table of unsent edits damaged", true, shortDisk},
	{"power", "ext4", "a power cut, which drops all that was not synced", false, power},
	{"powerall", "ext4", "a power cut at every member at once", true, powerAll},
	{"eio", "ext4", "a disk fails under a running member, which is then started again", false, eio},
	{"readonly", "ext4", "a cut-off member's disk stops taking writes, and its link comes back", true, readOnly},
	{"readerr", "", "reads of a disk fail for a while, and the disk is then sound", false, readError},
	{"slowdisk", "", "syncs or reads are slow for a while", false, slowDisk},
	{"slowline", "", "a member's line carries only a few kilobytes a second for a while", false, slowLine},
	{"resync", "", "a retention of 3 s, and a resync of large records that is interrupted five times", true, resync},
	{"stock", "", "ten runs increment 2,000 counters in one document, and some of those are set", true, stock},
	{"away", "", "a member is cut off while the others restart again and again, so that records get floors", true, away},
	{"index", "", "a member's indexes are deleted, have a bit flipped, or are replaced by an older copy", false, spoilIndex},
	{"role", "", "a role is narrowed or deleted, most often on both sides of a cut", false, narrowRole},
	{"schema", "", "likewise, a schema is declared that the busiest documents break", false, declareSchema},
	{"edgekill", "", "an edge is killed, stopped or paused", false, interruptEdge},
	{"edgecut", "", "an edge is cut off, or its parents' answers are lost", false, cutEdge},
	{"edgemove", "", "an edge is started with other parents, or loses its link to one until it moves", false, moveEdge},
	{"edgewipe", "", "an edge has an empty disk", false, wipeEdge},
	{"edgecopy", "", "an older copy of an edge's data folder is put back", false, copyBack},
	{"edgepower", "ext4", "a power cut at an edge", false, power},
	{"edgeimage", "ext4", "an older image of an edge's disk is put back", false, rollback},
	{"join", "", "a member is added", false, join},
	{"remove", "", "a member is drained and removed, and its disk thrown away", false, remove},
}

// strikesEdge reports whether it is done to an edge, in place of a member.
func (f Kind) strikesEdge() bool { return strings.HasPrefix(f.name, "edge") }

// A Set is the kinds of fault in a run.
type Set []Kind

// Has reports whether a kind is in the set.
func (s Set) Has(name string) bool {
	return slices.ContainsFunc(s, func(f Kind) bool { return f.name == name })
}

// Disk is the kind of disk that the faults need.
func (s Set) Disk() string {
	for _, kind := range []string{"ext4", "tmpfs"} {
		if slices.ContainsFunc(s, func(f Kind) bool { return f.disk == kind }) {
			return kind
		}
	}
	return "dir"
}

// String gives the names, as Named takes them.
func (s Set) String() string {
	var names []string
	for _, f := range s {
		names = append(names, f.name)
	}
	return cmp.Or(strings.Join(names, ","), "none")
}

// Describe lists every kind of fault, one a line.
func Describe() string {
	var text strings.Builder
	for _, f := range kinds {
		fmt.Fprintf(&text, "  %-11s %s\n", f.name, f.about)
	}
	return text.String()
}

// Named reads a list of kinds and groups, with commas.
func Named(list string) (Set, error) {
	groups := map[string]string{
		"plain": "kill,restart,pause,cut",
		"edges": "edgekill,edgecut,edgemove,edgewipe,edgecopy",
		"known": "strand,logloss,loss,losskill,dictionary,shortdisk",
	}
	var chosen Set
	for _, name := range strings.Split(list, ",") {
		i := slices.IndexFunc(kinds, func(f Kind) bool { return f.name == name })
		switch {
		case i >= 0:
			chosen = append(chosen, kinds[i])
		case name == "all":
			chosen = append(chosen, kinds...)
		case groups[name] != "":
			group, _ := Named(groups[name])
			chosen = append(chosen, group...)
		case name != "none":
			return nil, fmt.Errorf("no fault is called %q", name)
		}
	}
	return chosen, nil
}
