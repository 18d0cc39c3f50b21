// Package judge holds a record to the numbered promises of docs/guarantees.md.
// A failure names the promises, the rule, and the calls that contradict each other.
package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// A Failure is a broken promise. Excuse names the weakening by which the documents allow it, if any.
type Failure struct {
	Promise, Rule, Excuse, Text string
	Calls                       []*record.Entry
}

// A Judge reads one record.
type Judge struct {
	entries  []*record.Entry
	writes   map[int]*write
	versions map[string]*version   // by key, field and name
	fields   map[string][]*version // by key and field
	keys     []string
	lives    map[int]*diskLife
	edges    map[string]bool // by name
	parents  []*record.Entry
	policies []*record.Entry // the changes that were not refused
	surveys  []*record.Entry
	losses   []*loss
	cluster  *knowledge
	sessions map[int]*knowledge // only those at edges, and those that had answers from two disks
	backups  map[int]*knowledge
	streams  map[int]*knowledge  // what each watch has reported since its last reset
	touching map[string][]*write // by key, those that may have been made
	dots     map[string]string
	claims   map[string][]*copiesClaim // since the last survey, by key
	aside    map[*write]int64          // when an edge first began to set each aside
	events   []*record.Entry           // faults, damage, new disks and salvages

	surveyed  map[int]map[string]bool // see surveyShows
	leftWatch map[watchedWrite]bool   // see forgetAsideInWatch

	Failures []Failure
	Counts   map[string]int
	reported map[string]bool
}

// Check judges a record.
func Check(entries []*record.Entry) *Judge {
	j := &Judge{entries: entries, writes: map[int]*write{}, versions: map[string]*version{}, fields: map[string][]*version{},
		lives: map[int]*diskLife{}, cluster: newScope(), sessions: map[int]*knowledge{}, backups: map[int]*knowledge{}, dots: map[string]string{},
		streams: map[int]*knowledge{}, touching: map[string][]*write{}, edges: map[string]bool{},
		aside: map[*write]int64{}, claims: map[string][]*copiesClaim{}, Counts: map[string]int{}, reported: map[string]bool{},
		surveyed: map[int]map[string]bool{}, leftWatch: map[watchedWrite]bool{}}
	j.index()
	j.link()
	j.replay()
	j.compare()
	j.checkRaces()
	j.checkPolicies()
	j.checkHistories()
	for _, change := range j.policies {
		if change.Prefixes != nil && change.Code == "" {
			j.checkEnforced(change)
		}
	}
	for _, e := range entries {
		if e.Kind == record.KindProblem {
			calls := []*record.Entry{}
			for _, id := range e.Calls {
				calls = append(calls, j.entry(id))
			}
			j.fail(e.Promise, e.What, e.Excuse, strconv.Itoa(e.ID), fmt.Sprintf("at %s, %s: %s", record.Seconds(e.End), cmp.Or(e.Member, "the cluster"), e.Text), calls...)
		} else if e.Push != "" {
			j.checkPush(e)
		} else if e.Code != "" && slices.Contains([]string{record.KindRead, record.KindWrite, record.KindPolicy, record.KindProbe}, e.Kind) {
			j.checkError(e)
		}
	}
	return j
}

func (j *Judge) entry(id int) *record.Entry { return j.entries[id-1] }

// fail reports a rule once for each subject.
func (j *Judge) fail(promise, rule, excuse, subject, text string, calls ...*record.Entry) {
	if id := rule + "|" + excuse + "|" + subject; !j.reported[id] {
		j.reported[id] = true
		j.Failures = append(j.Failures, Failure{promise, rule, excuse, text, slices.DeleteFunc(calls, func(e *record.Entry) bool { return e == nil })})
	}
}

// excuseIf gives a weakening's number, if it applies.
func excuseIf(condition bool, excuse string) string {
	if condition {
		return excuse
	}
	return ""
}

// phaseOf gives the times of the surveys before and after a moment.
func (j *Judge) phaseOf(t int64) (from, until int64) {
	until = math.MaxInt64
	for _, s := range j.surveys {
		if s.End >= t {
			return from, s.End
		}
		from = s.End
	}
	return from, until
}

// happened says whether one of some events, named by kind or by What, began before a call ended and ended after a time.
// With no member named, those at edges do not count.
func (j *Judge) happened(e *record.Entry, member string, since int64, names ...string) bool {
	return slices.ContainsFunc(j.events, func(f *record.Entry) bool {
		return f.Start <= e.End && f.End >= since && (member == "" && !j.edges[f.Member] || f.Member == member) && f.What != "found" &&
			(slices.Contains(names, f.What) || slices.Contains(names, f.Kind))
	})
}
