package erase

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/archive"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/system/dictionary"
	"depotledger.example/depot/internal/transfer"
	"depotledger.example/depot/internal/view/index"
)

// A Finding is one reason why a site is not clear.
type Finding struct {
	// Place is "member", "store", "log", "dictionary", "folder", "files", "archive" or "edge".
	Place  string `json:"place"`
	Detail string `json:"detail"`
	// Sure says that the bytes have been seen there.
	Sure bool `json:"sure"`
	// Passing says that it should end with no help.
	Passing bool `json:"passing"`
}

func passing(place, detail string) Finding {
	return Finding{Place: place, Detail: detail, Passing: true}
}

// inspect gives an answer this member's findings, and begins a sweep if it has no result that still holds.
func (s *Service) inspect(ctx context.Context, q question, had causal.Cover, a *answer) error {
	r, err := s.record(q.Scope)
	a.Later = !q.Dots.CoversAll(r.dots) && covers(had, q.Dots)
	if errors.Is(err, ErrNoErasure) || err == nil && !(covers(had, q.Dots) && covers(had, r.Clock)) {
		a.Findings = []Finding{passing("member", "it has yet to receive the erasure, or some edits before it")}
		return nil
	} else if err != nil {
		return err
	}
	_, uses, _ := s.Replica.Dictionaries().Held()
	c, err := s.census()
	if err != nil {
		return err
	}
	// Bytes move from other folders into the store, so it is looked at after those.
	copies, taken := s.otherCopies(), s.Archives.Taken()
	archived, now := s.inspectArchive(ctx, r), s.epoch(c, r.dots)
	again := slices.ContainsFunc(archived, func(f Finding) bool { return f.Sure })
	a.Findings = slices.Concat(s.inspectSweep(r, now, again), s.inspectDictionaries(c, r, copies), archived, copies)
	a.Epoch = fmt.Sprint(now, uses, taken)
	return nil
}

// inspectSweep answers for the store, the indexes, the files and the log. again asks for a sweep in any case.
func (s *Service) inspectSweep(r record, now epoch, again bool) (found []Finding) {
	var last job
	s.mu.Lock()
	if j := s.jobs[r.Scope]; j != nil && maps.Equal(j.dots, r.dots) {
		if j.result != nil && j.result.epoch != now {
			j.result = nil
		}
		if !j.wanted && (again || j.result == nil || j.result.doubtfulFiles > 0) {
			j.wanted = true
			s.asked.Store(true)
		}
		last = job{settled: j.settled, result: j.result, failure: j.failure}
	}
	s.mu.Unlock()
	switch {
	case s.Replica.Engine.Damage().Any() || s.Replica.Log().Damaged() || s.Replica.Log().KeepsRolled():
		return []Finding{passing("store", "its store or its log is damaged, and has yet to be repaired")}
	case last.result == nil && s.Replica.Volume().Full():
		return []Finding{{Place: "store", Detail: "its disk is too full for a rewrite: free some space"}}
	case last.result == nil && last.failure != nil:
		return []Finding{passing("store", "an index, an archive or a file is not ready to be purged, and will be tried again")}
	case last.result == nil && !last.settled:
		return []Finding{passing("store", "its last purge waits until every unexpired member has the erasure, and a new dictionary")}
	case last.result == nil:
		return []Finding{passing("store", "it is purging its tables, indexes and files")}
	}
	if n := last.result.doubtfulFiles; n > 0 {
		found = append(found, Finding{Place: "files", Detail: fmt.Sprintf(
			"copies whose records or labels are lost (%d): see depot file held deleted, and depot file discard", n)})
	}
	for oldest, err := range s.Replica.Log().After(0) {
		if err != nil || oldest.Position <= last.result.logged {
			found = append(found, passing("log", "its log keeps the edits, for the feed (--keep-changes), an edge, an index or an archive"))
		}
		break
	}
	return found
}

// inspectDictionaries is given the findings about other folders, since a dictionary stays while those may need it.
func (s *Service) inspectDictionaries(c census, r record, copies []Finding) []Finding {
	names, err := s.Replica.Volume().List(s.Replica.Path(dictionary.Dir))
	suspect := slices.ContainsFunc(names, func(name string) bool { return c.suspectsNamed(name, r.dots) })
	if suspect || c.suspectsLive(r.dots) || err != nil && !errors.Is(err, fs.ErrNotExist) {
		kept := slices.ContainsFunc(copies, func(f Finding) bool { return !f.Passing && strings.HasPrefix(f.Detail, inDataFolder) })
		return []Finding{{Place: "dictionary", Detail: "it has a dictionary from before the erasure", Passing: !kept}}
	}
	return nil
}

func (s *Service) inspectArchive(ctx context.Context, r record) []Finding {
	switch holds, err := s.Archives.Holds(ctx, s.inArchive(r)); {
	case errors.Is(err, archive.ErrUnkept):
		return []Finding{{Place: "archive", Detail: err.Error()}}
	case err != nil:
		return []Finding{passing("archive", "its archive is behind, or cannot be read through")}
	case holds:
		return []Finding{{Place: "archive", Detail: "its archive has yet to be rewritten", Sure: true, Passing: true}}
	}
	return nil
}

const inDataFolder = "data/"

// sweptFolders are those of the data folder that a sweep answers for. Those in briefFolders go by themselves.
var (
	sweptFolders = []string{engine.LogDir, engine.StoreDir, dictionary.Dir, shelf.Dir, index.Dir}
	briefFolders = append([]string{"spool", "restored"}, transfer.Folders...)
)

// otherCopies names every other folder that has files, and each data folder that has been set aside beside this one.
func (s *Service) otherCopies() (found []Finding) {
	files, dir := s.Replica.Volume(), s.Replica.Path()
	names, err := files.List(dir)
	for _, name := range names {
		if !transfer.IsSpare(name) && (slices.Contains(sweptFolders, name) || !s.hasFiles(files.PathJoin(dir, name))) {
			continue
		} else if transfer.IsSpare(name) || slices.Contains(briefFolders, name) {
			found = append(found, passing("folder", inDataFolder+name+" is still in use"))
		} else {
			found = append(found, Finding{Place: "folder", Detail: inDataFolder + name + " is never purged: see depot status there"})
		}
	}
	beside, unlisted := files.List(files.PathDir(dir))
	for _, name := range beside {
		path := files.PathJoin(files.PathDir(dir), name)
		if _, err := files.Stat(files.PathJoin(path, engine.StoreDir)); err == nil && path != files.PathJoin(dir) {
			found = append(found, Finding{Place: "folder", Detail: name + " is a data folder that was set aside: salvage or delete it"})
		}
	}
	if err != nil || unlisted != nil {
		found = append(found, passing("folder", "it cannot list its folders"))
	}
	slices.SortFunc(found, func(a, b Finding) int { return strings.Compare(a.Detail, b.Detail) })
	return found
}

// hasFiles reports whether a path may be that of a folder which is not empty.
func (s *Service) hasFiles(path string) bool {
	info, err := s.Replica.Volume().Stat(path)
	if err != nil || !info.IsDir() {
		return err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	names, err := s.Replica.Volume().List(path)
	return err != nil || len(names) > 0
}
