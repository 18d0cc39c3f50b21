package fault

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

// A folder is a data folder that has been set aside, and waits to be salvaged.
type folder struct {
	entry int
	path  string
}

// SetAside begins the runbook's steps for members that have no good copy of some keys. If no member is sound,
// one gives up those keys and all others are refilled from it. It reports whether it could find out what is damaged.
func (in *Injector) SetAside(ph *Phase) bool {
	members := in.c.Members()
	ranges, known := in.scrubAll(members)
	if !known {
		return false
	}
	ready := slices.DeleteFunc(in.c.Staying(), func(m *rig.Member) bool {
		s := in.c.Status(m)
		return s == nil || s.State != "ready"
	})
	hurt := slices.DeleteFunc(slices.Clone(members), func(m *rig.Member) bool { return len(ranges[m]) == 0 })
	if len(ready) == 0 || len(hurt) == 0 {
		return false
	}
	ph.Operated.Store(true)
	var giver *rig.Member
	if !slices.ContainsFunc(ready, func(m *rig.Member) bool { return len(ranges[m]) == 0 }) {
		giver, hurt = ready[ph.Number%len(ready)], members
	}
	for _, m := range hurt { // all first, or one could be refilled from another
		defer in.note("restart", m, "to set its folder aside")()
		in.c.Stop(m)
	}
	for _, m := range hurt {
		if m == giver {
			in.giveUp(m, ranges[m])
		} else {
			in.moveAside(m, m.Data(), ranges[m])
			in.c.NewLife(m, "refill", 0)
		}
	}
	for _, m := range hurt {
		in.c.Start(m)
	}
	return true
}

// scrubAll gives each member's damaged ranges, once a scrub has found them all.
func (in *Injector) scrubAll(members []*rig.Member) (ranges map[*rig.Member][]record.Range, known bool) {
	ranges = map[*rig.Member][]record.Range{}
	for _, m := range members {
		rig.Within(time.Second, func() bool { return in.c.Call(m.Process.Load(), "POST", "/v1/scrub", nil, nil).Status == 202 })
	}
	for _, m := range members {
		if !rig.Within(10*time.Second, func() bool { s := in.c.Status(m); return s != nil && !s.Scrub.Running }) {
			return nil, false
		}
	}
	for _, m := range members {
		var list struct{ Ranges []record.Range }
		a := in.c.Call(m.Process.Load(), "GET", "/v1/damage", nil, nil)
		if a.Status != 200 || json.Unmarshal(a.Body, &list) != nil {
			return nil, false
		}
		ranges[m] = list.Ranges
	}
	return ranges, true
}

// giveUp empties the damaged ranges of a member that is stopped.
func (in *Injector) giveUp(m *rig.Member, ranges []record.Range) {
	said, err := rig.Command(in.c.Binary, "damage", "give-up", "--dir", m.Dir(), "--data-loss")
	if err != nil {
		in.c.Problem("D36", "", "give-up-failed", m, err.Error())
		return
	}
	in.c.Say("%s gives up %q: %.200q", m.Name, ranges, said)
	in.c.Record.Add(&record.Entry{Kind: record.KindGiveUp, Member: m.Name, Ranges: ranges})
	in.c.NewLife(m, "giveup", in.moveAside(m, m.Data()+".damaged", ranges))
}

// moveAside takes a folder off its member's disk, which is too small for two and may be destroyed. It returns its entry.
func (in *Injector) moveAside(m *rig.Member, path string, damaged []record.Range) int {
	e := &record.Entry{Kind: record.KindBackup, What: "aside", Member: m.Name, Life: int(m.Life.Load()), Ranges: damaged}
	f := folder{entry: in.c.Record.Add(e)}
	f.path = filepath.Join(in.c.Work, fmt.Sprintf("%s.old%d", m.Name, f.entry))
	rig.MustCommand("mv", path, f.path)
	rig.MustCommand("sync", "-f", m.Mount)
	in.c.Say("the folder of %s is set aside as #%d, with damage in %q", m.Name, f.entry, damaged)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.aside = append(in.aside, f)
	return f.entry
}

// Refill does what a member of an old generation advises.
func (in *Injector) Refill(m *rig.Member) {
	ranges, _ := in.scrubAll([]*rig.Member{m})
	defer in.note("restart", m, "to set its folder aside")()
	in.c.Stop(m)
	in.moveAside(m, m.Data(), ranges[m])
	in.c.NewLife(m, "refill", 0)
	in.c.Start(m)
}

// HasFolders reports whether any folder waits to be salvaged.
func (in *Injector) HasFolders() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.aside) > 0
}

// Salvage has a member salvage all the folders that wait, and reports whether it did.
func (in *Injector) Salvage(m *rig.Member) bool {
	in.mu.Lock()
	folders := slices.Clone(in.aside)
	in.mu.Unlock()
	var names []string
	var entries []int
	for _, f := range folders {
		link := filepath.Join(m.Dir(), filepath.Base(f.path))
		os.Remove(link)
		if os.Symlink(f.path, link) != nil {
			return false
		}
		defer os.Remove(link)
		names, entries = append(names, filepath.Base(link)), append(entries, f.entry)
	}
	if !in.salvage(m, names, entries, 1) {
		return false
	}
	for _, f := range folders {
		rig.Must(os.RemoveAll(f.path))
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.aside = in.aside[len(folders):]
	return true
}

// SalvageLog does what the runbook says of a member whose log has lost both copies of an edit.
func (in *Injector) SalvageLog(m *rig.Member) {
	var entries []int
	if entry, lost := in.lostLogs.Load(m.Life.Load()); lost {
		entries = append(entries, entry.(int))
	}
	if in.salvage(m, nil, entries, 1) {
		in.lostLogs.Delete(m.Life.Load())
		logs, _ := filepath.Glob(filepath.Join(m.Data(), "salvage-*"))
		for _, log := range logs {
			rig.Must(os.RemoveAll(log))
		}
	}
}

// salvagesMax bounds the runs that wait for an edge, whose disk may be lost.
const salvagesMax = 5

// salvage runs the command, and records its list. It runs it again while that says so.
// After each run, another must find nothing to write but the keys that have ceased to wait.
func (in *Injector) salvage(m *rig.Member, folders []string, entries []int, run int) bool {
	p := m.Process.Load()
	if p == nil {
		return false
	}
	list := filepath.Join(in.c.Work, "listed.jsonl")
	defer os.Remove(list)
	args := slices.Concat([]string{"salvage", "--json", "--list", list}, folders)
	e := &record.Entry{Kind: record.KindSalvage, Member: m.Name, Life: p.Life, Start: in.c.Record.Now(), Calls: entries}
	said, err := in.c.CLI(p, args...)
	if e.Text = said; err != nil {
		e.Code, e.Text = "failed", err.Error()
	} else {
		e.Listed = readList(list)
	}
	in.c.Record.Add(e)
	in.c.Say("salvage at %s: %s", m.Name, strings.Join(strings.Fields(e.Text), " "))
	if err != nil {
		return false
	}
	os.Remove(list)
	var again struct{ Written int }
	if said, err = in.c.CLI(p, append(args, "--dry-run")...); err == nil && json.Unmarshal([]byte(said), &again) != nil {
		in.c.Problem("D36", "", "salvaged-twice", m, fmt.Sprintf("a dry run says %.200q", said), e.ID)
	}
	waiting := waitingIn(e.Listed)
	if released := countReleased(waiting, readList(list)); again.Written > released || again.Written > 0 && run == 2*salvagesMax {
		text := fmt.Sprintf("after run %d another would write %d keys, and only %d have ceased to wait for an edge", run, again.Written, released)
		in.c.Problem("D36 B14", "", "salvaged-twice", m, text, e.ID)
	} else if len(waiting) > 0 && (run < salvagesMax || again.Written > 0) {
		os.Remove(list)
		time.Sleep(rig.Round)
		return in.salvage(m, folders, entries, run+1)
	}
	return true
}

// waitingIn returns the keys that a list holds back only until an edge has sent a write again.
func waitingIn(list []record.Line) map[string]bool {
	keys := map[string]bool{}
	for _, line := range list {
		if strings.Contains(line.Note, "salvage once more") {
			keys[record.StoreKey(line.Docs, line.Key)] = true
		}
	}
	return keys
}

// countReleased counts the keys that were waiting, and by a later list are not.
func countReleased(waiting map[string]bool, later []record.Line) (released int) {
	still := waitingIn(later)
	for key := range waiting {
		if !still[key] {
			released++
		}
	}
	return released
}

// readList gives the lines of a salvage's list. There is no file if nothing was listed.
func readList(path string) (lines []record.Line) {
	text, _ := os.ReadFile(path)
	for line := range bytes.Lines(text) {
		listed, err := workload.DecodeLine(line)
		rig.Must(err)
		lines = append(lines, listed)
	}
	return lines
}
