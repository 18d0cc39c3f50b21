package migrate

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// setAsidePrefix begins the name of a log that the old program found damaged.
const setAsidePrefix = "salvage-"

// A source is an old data folder, with its log replayed. It writes nothing.
type source struct {
	*oldStore
	files  vfs.FS
	dir    string
	tail   tail
	hasLog bool
	// salvaging makes it go on past each reason for a refusal.
	salvaging bool
	// only, unless it is nil, has the keys whose records are wanted. The local tables are then left out too.
	only []store.Range
	// suspect has the keys that cannot be converted exactly, if it is salvaging.
	suspect []store.Range
	// events has all that the member has been through, and stableEvents those that every member is known to have.
	events, stableEvents history
}

// oldState is the part of the old node state that says whether the program had finished with any damage.
type oldState struct {
	Stale     string       `json:"stale"`
	Used      bool         `json:"used"`
	Clear     []string     `json:"clear"`
	LogsOwn   causal.Clock `json:"logs_own"`
	Recovered causal.Clock `json:"recovered"`
}

func openSource(files vfs.FS, dir string, salvaging bool) (*source, error) {
	old, err := openOldStore(files, files.PathJoin(dir, replica.StoreDir))
	if err != nil {
		return nil, refusedIfDamaged(err)
	}
	s := &source{oldStore: old, files: files, dir: dir, tail: tail{store: old, stranded: map[causal.Dot]bool{}}, salvaging: salvaging}
	if err = s.replay(files, dir); err == nil {
		err = s.settleEvents()
	}
	if err != nil {
		s.close()
		return nil, err
	}
	s.tail.sort()
	return s, nil
}

func (s *source) close() { s.tree.Close() }

// refuse returns a Refusal, unless the folder is being salvaged.
func (s *source) refuse(why error, step string) error {
	if s.salvaging {
		return nil
	}
	return &Refusal{why, step}
}

// replay reads the log. A folder that has been restored, and not served since, has none.
func (s *source) replay(files vfs.FS, dir string) error {
	var state oldState
	err := disk.Load(files, files.PathJoin(dir, nodestate.FileName), &state)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrDamaged) { // for which a start distrusts the folder
		return err
	}
	names, err := files.List(dir)
	if err != nil {
		return err
	}
	logs := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, setAsidePrefix) })
	if err := s.checkRecovered(state, len(logs) > 0); err != nil {
		return err
	}
	if s.hasLog = state.Used || disk.Exists(files, files.PathJoin(dir, replica.LogDir)); s.hasLog {
		err := readOldLog(files, files.PathJoin(dir, replica.LogDir), s.position, s.tail.replay)
		if err != nil && !(s.salvaging && errors.Is(err, disk.ErrDamaged)) {
			return refusedIfDamaged(err)
		}
	}
	for _, name := range append(logs, replica.LogDir) {
		if !s.salvaging {
			break
		} else if err := scavengeOldLog(files, files.PathJoin(dir, name), s.tail.strand); err != nil {
			return err
		}
	}
	return nil
}

// checkRecovered demands that the old program had finished with any damage that it had found.
func (s *source) checkRecovered(state oldState, logsSetAside bool) error {
	// Release 1.0 kept no record of having finished with a log, but did not answer until it had.
	recovered := state.Recovered.CoversAll(state.LogsOwn) && (len(state.LogsOwn) > 0 || state.Used && state.Stale == "")
	switch {
	case len(state.Clear) > 0 && state.Stale != nodestate.Empty, logsSetAside && !recovered:
		return s.refuse(errors.New("it has a damaged log or store, whose edits are still being recovered"), stepRepair)
	case s.retiredLost:
		return s.refuse(errors.New("damage has taken part of its table of retired origins"), stepRepair)
	}
	return nil
}

// settleEvents deals with the three events of release 1.x that changed records without an ordinary edit: a state delta
// could not bring their effect to a member that lacks it. Each must be stable, and then goes into the generation.
func (s *source) settleEvents() error {
	events := map[event]bool{} // true if it is stable
	for _, l := range s.losses {
		if events[event{kind: lossAccepted, dot: l.accepted}] = s.stable(l.accepted); !s.stable(l.accepted) {
			s.suspect = append(s.suspect, l.keys)
		}
	}
	for _, r := range s.renames {
		if last := (causal.Dot{Origin: r.to, Counter: s.last(r.to)}); last.Counter > 0 {
			events[event{kind: lifeRenamed, dot: causal.Dot{Origin: r.to}}] = s.stable(last)
		}
	}
	// A copy's versions have the dots of the originals, which lie past a gap. The clock is raised over both, so that it covers them.
	raised := causal.Clock{}
	for _, c := range s.copies {
		carried := causal.Dot{Origin: c.carrier, Counter: s.last(c.carrier)}
		end := causal.Dot{Origin: c.of.Origin, Counter: c.of.Counter + carried.Counter - 1}
		gap := causal.Dot{Origin: end.Origin, Counter: min(s.last(end.Origin), end.Counter)}
		stable := s.stable(carried) && s.stable(gap)
		if events[event{editsCopied, carried, gap.Counter}] = stable; stable && gap != end {
			raised.Raise(end)
		} else if !stable {
			s.tail.beyond = append(s.tail.beyond, causal.Range{Origin: end.Origin, After: c.of.Counter - 1, Through: end.Counter})
		}
	}
	for _, d := range raised.Entries() {
		s.clock[d.Origin], s.watermark[d.Origin], s.hashes[d.Origin] = d.Counter, d.Counter, 0
	}
	s.copies = nil // any that are not stable are being salvaged, as edits beyond the clock
	for e, stable := range events {
		if !stable && !s.salvaging {
			return &Refusal{fmt.Errorf("%s may not have reached every member", eventNames[e.kind]), stepWait}
		}
		s.note(stable, 1+e.gap, codec.AppendUint(e.dot.Append([]byte{e.kind}), e.gap))
	}
	return nil
}

func (s *source) note(stable bool, weight uint64, name []byte) {
	if s.events.add(weight, name); stable {
		s.stableEvents.add(weight, name)
	}
}

// An event is named alike by every member that has been through it.
type event struct {
	kind byte
	dot  causal.Dot
	gap  uint64 // the last counter before the edits that were lost, if it is a copy
}

const (
	lossAccepted = iota
	lifeRenamed
	editsCopied
)

var eventNames = [...]string{
	lossAccepted: "an accepted loss",
	lifeRenamed:  "the renaming of a resumed machine's edits",
	editsCopied:  "the recovery of edits from a damaged log",
}

// forked returns the origins whose dots may have named two edits.
func (s *source) forked() (origins []causal.Origin) {
	for _, r := range s.renames {
		origins = append(origins, r.from, r.to)
	}
	return origins
}
