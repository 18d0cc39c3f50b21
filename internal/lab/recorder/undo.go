package recorder

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/internal/lab/recorder/judge"
	"depotledger.example/depot/internal/lab/recorder/rig"
	"depotledger.example/depot/internal/lab/recorder/workload"
)

const (
	undoGap = rig.Round // between the writes at one member
	// spoiledRecords is how many a phase has. Every fourth is a plain value.
	spoiledRecords = 16
	// countsMax is how many powers of four a total can hold.
	countsMax = 30
	// exitLeft is the exit status of an undo that has finished, and has left some fields for a person.
	exitLeft = 4

	crewName, scriptName = "crew", "script"
)

// A spoiled is a record that crews and the script both write.
type spoiled struct {
	judge.Undone
	key    string
	docs   bool
	counts int
}

// An undoLoad has crews and a bad script write the same records at every member. Partway through each phase the script
// stops, and depot undo is run on half of the records again and again, under the faults. The survey undoes them all.
type undoLoad struct {
	*run
	tokens map[string]string // by author

	// These are of the phase.
	prefix  string
	since   time.Time
	records []*spoiled

	mu     sync.Mutex
	writes int
}

func newUndoLoad(r *run) *undoLoad {
	l := &undoLoad{run: r, tokens: map[string]string{}}
	for _, name := range []string{crewName, scriptName} {
		l.tokens[name], _ = r.c.NewToken(name, "read,write")
	}
	return l
}

// work is the load of one phase, which has records of its own.
func (l *undoLoad) work(stopped func() bool) {
	scriptBegins, scriptEnds := time.Now().Add(l.opt.Phase/5), time.Now().Add(l.opt.Phase*3/5)
	l.prefix, l.since, l.records = fmt.Sprintf("%s%d/", workload.UndoPrefix, l.surveys), scriptBegins, nil
	for i := range spoiledRecords {
		s := &spoiled{docs: i%4 != 0}
		s.Raced = i < spoiledRecords/2
		s.key = fmt.Sprintf("%s%s/%d", l.prefix, map[bool]string{true: "raced", false: "calm"}[s.Raced], i)
		l.records = append(l.records, s)
	}
	var undoer sync.WaitGroup
	defer undoer.Wait()
	undoer.Go(func() {
		time.Sleep(time.Until(scriptEnds))
		for i := 0; !stopped(); i++ {
			members := l.c.Members()
			if m := members[(i+l.surveys)%len(members)]; !m.Idle.Load() {
				for range l.undo(m, l.prefix+"raced/").written {
					l.count("records undone under faults")
				}
			}
			time.Sleep(5 * rig.Round)
		}
	})
	l.atEachMember(undoStream, undoGap, stopped, func(m *rig.Member, rng *rand.Rand) {
		now := time.Now()
		byScript := now.After(scriptBegins) && now.Before(scriptEnds) && rng.IntN(4) > 0
		l.write(m.Process.Load(), l.records[rng.IntN(len(l.records))], byScript, rng)
	})
}

// write reads a record, and sets, removes or increments one field. The script may also delete it.
func (l *undoLoad) write(p *rig.Process, s *spoiled, byScript bool, rng *rand.Rand) {
	it, ok := l.read(p, s.docs, s.key)
	if !ok {
		return
	}
	e := &judge.Edit{ByScript: byScript, Member: p.Member.Name}
	method, body := l.draw(s, e, fieldsOf(it), rng)
	author := map[bool]string{true: scriptName, false: crewName}[byScript]
	header := map[string]string{"Authorization": "Bearer " + l.tokens[author], "Depot-Context": it.Context}
	outcome := outcomeOf(l.c.Call(p, method, workload.PathOf(s.docs)+"/"+s.key, []byte(body), header))
	if e.Acknowledged = outcome == acknowledged; outcome != refused {
		l.mu.Lock()
		defer l.mu.Unlock()
		s.Edits = append(s.Edits, e)
	}
}

// draw chooses what an edit does to a record that was shown, and returns its request.
func (l *undoLoad) draw(s *spoiled, e *judge.Edit, shown judge.Fields, rng *rand.Rand) (method, body string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writes++
	value, field := fmt.Sprint("w", l.writes), fmt.Sprint("f", rng.IntN(3))
	switch n := rng.IntN(10); {
	case n == 0 && e.ByScript || n < 2 && !s.docs:
		e.Replaces = shown
		return "DELETE", ""
	case !s.docs:
		e.Value, e.Replaces = value, shown
		return "PUT", value
	case n < 3:
		e.Replaces = judge.Fields{field: shown[field]}
		return "PATCH", fmt.Sprintf(`{%q: null}`, field)
	case n < 6 && s.counts < countsMax:
		e.Field, e.Value = "n", strconv.Itoa(1<<(2*s.counts))
		s.counts++
		return "PATCH", fmt.Sprintf(`{"n": {"$inc": %s}}`, e.Value)
	}
	e.Field, e.Value, e.Replaces = field, value, judge.Fields{field: shown[field]}
	return "PATCH", fmt.Sprintf(`{%q: %q}`, field, value)
}

// fieldsOf returns the values of a flat document's fields, or a key's siblings under "".
func fieldsOf(it reading) judge.Fields {
	fields := judge.Fields{}
	for _, s := range it.Siblings {
		fields[""] = append(fields[""], s.Value)
	}
	for field, value := range it.Doc {
		fields[field] = append(fields[field], fmt.Sprint(value))
	}
	for _, c := range it.Conflicts {
		for _, v := range c.Values {
			fields[c.Path[1:]] = append(fields[c.Path[1:]], fmt.Sprint(v.Value))
		}
	}
	return fields
}

// An undoRun is what depot undo has printed.
type undoRun struct {
	written  []string            // keys
	left     map[string][]string // fields, by key
	changing bool                // it has asked to be run again
	err      error
}

func (r undoRun) predatesArchive() bool {
	return r.err != nil && strings.Contains(r.err.Error(), "history_gone")
}

// undo runs the command. If the archive has gaps, it runs it again despite those.
func (l *undoLoad) undo(m *rig.Member, prefix string) undoRun {
	p, run := m.Process.Load(), undoRun{left: map[string][]string{}}
	if p == nil {
		return undoRun{err: errors.New("the member is down")}
	}
	since := l.since.Add(-rig.Round).Format(time.RFC3339Nano)
	args := []string{"undo", "--author", scriptName, "--prefix", prefix, "--since", since, "--apply", "--json"}
	said, err := l.c.CLI(p, args...)
	if err != nil && strings.Contains(said, "despite the gaps") {
		var more string
		more, err = l.c.CLI(p, append(args, "--despite-gaps")...)
		said += more
	}
	if exit, exited := errors.AsType[*exec.ExitError](err); !exited || exit.ExitCode() != exitLeft {
		run.err = err
	}
	for text := range strings.Lines(said) {
		var line struct{ Op, Key, Path, Reason string }
		switch {
		case workload.Decode([]byte(text), &line) != nil: // a note for people
		case line.Op != "":
			run.written = append(run.written, line.Key)
		case line.Reason != "":
			run.left[line.Key] = append(run.left[line.Key], strings.TrimPrefix(line.Path, "/"))
			run.changing = run.changing || line.Reason == "changing"
		}
	}
	l.c.Say("undo %s at %s: %d written, %d listed, finished=%v",
		prefix, m.Name, len(run.written), len(run.left), run.err == nil)
	return run
}

// check undoes the last phase's script at a settled member, and judges each record before and after.
// It is told whether the archives have every edit that the cluster has had since the last survey.
func (l *undoLoad) check(lost losses, archived bool) {
	if l.records == nil {
		return
	}
	defer func() { l.records = nil }()
	members := l.c.Staying()
	m, exact := members[l.surveys%len(members)], archived && !lost.possible && lost.records == nil
	before, ok := l.readAll(m)
	if !ok {
		return
	}
	var run undoRun
	if !rig.Within(fillRounds*rig.Round, func() bool {
		run = l.undo(m, l.prefix)
		// With a gap, a record may differ from the archive's for good. New archives begin later than the script did.
		return run.err == nil && !(exact && run.changing) || !archived && run.predatesArchive()
	}) {
		text := fmt.Sprintf("for %d quiet rounds an undo failed (%v), or found records changing", fillRounds, run.err)
		l.c.Problem("D80", "", "undo-unfinished", m, text)
		return
	}
	after, ok := l.readAll(m)
	if !ok {
		return
	}
	for i, s := range l.records {
		s.Before, s.After, s.Left = before[i], after[i], run.left[s.key]
		s.MayBeLost, s.Salvaged, s.Exact = lost.mayHaveTaken, lost.possible, exact
		failures, counts := s.Check()
		for _, f := range failures {
			l.c.Problem(f.Promise, "", f.Rule, m, s.key+": "+f.Text)
		}
		for _, what := range counts {
			l.count(what)
		}
	}
	if exact {
		l.count("undos with nothing lost")
		if again := l.undo(m, l.prefix); again.written != nil {
			l.c.Problem("D80", "", "undone-twice", m, fmt.Sprintf("a second undo wrote %q", slices.Compact(again.written)))
		}
	}
}

func (l *undoLoad) readAll(m *rig.Member) (all []judge.Fields, ok bool) {
	for _, s := range l.records {
		it, ok := l.readSettled(m, s.docs, s.key)
		if !ok {
			return nil, false
		}
		all = append(all, fieldsOf(it))
	}
	return all, true
}
