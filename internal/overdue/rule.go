// Package overdue deletes the documents whose time is up. An operator declares an *expiry*: a prefix, a field that
// holds a time, and a grace. A document is *overdue* once that time is more than the grace ago.
//
// This has nothing to do with members that expire by staying away (package stability), or with tokens that do.
//
// An ordinary delete will not do. If it met a concurrent patch, the document would come back with that patch's
// fields alone. So one member, the *sweeper*, works in this order:
//
//  1. It begins to note which keys are edited (touched.go).
//  2. It finds a time that most members' clocks have reached, and that has had time to come (present.go).
//  3. It writes a *cutoff*, which is that time less the grace (cutoff.go). A member that has the cutoff refuses
//     patches to the documents that are overdue by it (guard.go).
//  4. Every member *confirms* that it has all that the sweeper had then, and says what it has besides. The sweeper
//     waits until it has that too (confirm.go).
//  5. It deletes the overdue documents that no edit has touched since step 1 (sweep.go).
//
// Each of those was the same at every member when that confirmed, so none has accepted a patch of it since.
// A member's patch therefore either reaches the sweeper in time, or is refused. README.md has the rules.
package overdue

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/xhit/go-str2duration/v2"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/system/declared"
	"depotledger.example/depot/internal/view/selector"
)

const (
	// RulesMax bounds the prefixes that each patch is compared with, and SweepersMax the members of one declaration.
	RulesMax, SweepersMax = 64, 8
	// DefaultGrace is the default retention: as long as a depot may stay away.
	DefaultGrace = "7d"
	// graceMax is a century, which a time.Duration holds.
	graceMax = 36_500 * 24 * time.Hour
	// AuthorPrefix and an expiry's name are the author of its deletes.
	AuthorPrefix = "expiry:"
)

// Why a declaration is refused.
var (
	ErrBad     = errors.New("bad expiry")
	ErrClashes = errors.New("that expiry cannot stand beside the others")
)

// Terms say which documents are overdue.
type Terms struct {
	Prefix string `json:"prefix"`
	// Field is a JSON Pointer to a time.
	Field string `json:"field"`
	// Grace is how old that time may be, as in "7d" or "12h".
	Grace string `json:"grace"`
}

// Complete fills in the default grace, and passes terms that can be used.
func (t *Terms) Complete() error {
	t.Grace = cmp.Or(t.Grace, DefaultGrace)
	if _, known := t.grace(); !known {
		return fmt.Errorf(`%w: grace must be a time such as "7d" or "12h", from 0s to a century`, ErrBad)
	} else if t.Prefix == "" {
		return fmt.Errorf("%w: give a prefix, since none may cover every document", ErrBad)
	} else if err := selector.CheckPath(t.Field); err != nil {
		return fmt.Errorf("%w: the field: %v", ErrBad, err)
	}
	return nil
}

func (t Terms) grace() (_ time.Duration, known bool) {
	grace, err := str2duration.ParseDuration(t.Grace)
	return grace, err == nil && grace >= 0 && grace <= graceMax
}

func (t Terms) overlaps(other Terms) bool {
	return strings.HasPrefix(t.Prefix, other.Prefix) || strings.HasPrefix(other.Prefix, t.Prefix)
}

// A Declaration is an expiry as it is stored.
type Declaration struct {
	Terms
	// By names the members that may sweep. The first in reach does.
	By []string `json:"by"`
	// ID ties a cutoff to these terms. It lasts until they change, or the declaration is deleted.
	ID string `json:"id"`
	// Declared is when the ID was drawn. It is the operator's word for the time, from which the members count on.
	Declared time.Time `json:"declared"`
}

// Declare returns what to store under a name, given the declarations in force.
func Declare(name string, t Terms, by []string, others *declared.Snapshot, members *roster.Roster, now time.Time) (Declaration, error) {
	if present, found := others.Named(declared.Expiries, name); found {
		t.Grace = cmp.Or(t.Grace, longestGrace(present)) // the default must not cut a long grace short
	}
	if err := cmp.Or(t.Complete(), checkSweepers(by, members)); err != nil {
		return Declaration{}, err
	}
	d := Declaration{Terms: t, By: by, ID: rand.Text(), Declared: now.UTC().Truncate(time.Second)}
	count := 1
	for _, r := range newRules(others.All(declared.Expiries)).all {
		switch {
		case r.name == name && r.Terms == t:
			d.ID, d.Declared = r.ID, r.Declared
		case r.name == name:
		case r.overlaps(t):
			return d, fmt.Errorf("%w: its prefix overlaps %q, which is that of %s", ErrClashes, r.Prefix, r.name)
		default:
			count++
		}
	}
	if count > RulesMax {
		return d, fmt.Errorf("%w: a cluster may have at most %d", ErrClashes, RulesMax)
	}
	return d, nil
}

// longestGrace returns that of a declaration's concurrent versions, or nothing if none can be read.
func longestGrace(e declared.Entry) (spelled string) {
	longest := time.Duration(-1)
	for _, value := range e.Values {
		var t Terms
		if json.Unmarshal(value, &t) != nil {
			continue
		} else if grace, known := t.grace(); known && grace > longest {
			longest, spelled = grace, t.Grace
		}
	}
	return spelled
}

func checkSweepers(by []string, members *roster.Roster) error {
	if len(by) == 0 || len(by) > SweepersMax {
		return fmt.Errorf("%w: by must name from 1 to %d members", ErrBad, SweepersMax)
	}
	for i, name := range by {
		if _, stays := staying(members, name); !stays {
			return fmt.Errorf("%w: %.100q is no member, or is leaving", ErrBad, name)
		} else if slices.Contains(by[:i], name) {
			return fmt.Errorf("%w: %q is named twice", ErrBad, name)
		}
	}
	return nil
}

func staying(members *roster.Roster, name string) (roster.Member, bool) {
	m, found := members.Named(name)
	return m, found && !members.Leaving(m.ID) && !members.Removed(m.ID)
}

// A rule is a declaration as it stands among the others.
type rule struct {
	Declaration
	name  string
	keys  string // the prefix of its stored keys
	grace time.Duration
	// paused says why it deletes nothing until an operator has settled it. It is empty if the rule is clear.
	paused string
}

// rules are those of a cluster, by name. They never change.
type rules struct{ all []*rule }

// newRules pauses whatever concurrent changes have left in doubt, since a delete cannot be taken back.
func newRules(entries []declared.Entry) *rules {
	rs := new(rules)
	for _, e := range entries {
		r := newRule(e)
		for _, earlier := range rs.all {
			if r.overlaps(earlier.Terms) {
				r.paused, earlier.paused = "its prefix overlaps that of "+earlier.name, "its prefix overlaps that of "+r.name
			}
		}
		rs.all = append(rs.all, r)
	}
	return rs
}

func newRule(e declared.Entry) *rule {
	r := &rule{name: e.Name}
	err := json.Unmarshal(e.Latest(), &r.Declaration)
	r.keys = document.Prefix + r.Prefix
	r.grace, _ = r.Terms.grace()
	differs := func(value json.RawMessage) bool {
		var other Terms
		return json.Unmarshal(value, &other) != nil || other != r.Terms
	}
	if err != nil || r.Complete() != nil || r.ID == "" {
		r.paused = "its declaration cannot be read"
	} else if e.Deleted || slices.ContainsFunc(e.Values, differs) {
		r.paused = "it was changed in two ways at once"
	}
	return r
}
