// Package keepers says which members keep a file's bytes. Every site works that out alike, from the declarations and
// the roster, so nothing records who holds what.
package keepers

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/xhit/go-str2duration/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/system/declared"
)

const (
	// MembersMax bounds the members of one declaration, since a read may have to ask them all.
	MembersMax = 64
	// DefaultCopies lets any one keeper lose its disk.
	DefaultCopies = 2
	// DefaultKeepDeleted is also how old a backup may be, if all its files are to be whole.
	DefaultKeepDeleted = "30d"
)

// ErrBad refuses a declaration.
var ErrBad = errors.New("bad keepers")

// A Declaration names the keepers of the files under a prefix. Of several that cover a key, the longest prefix holds.
type Declaration struct {
	Prefix  string   `json:"prefix"`
	Members []string `json:"members"`
	// Copies is how many of the members keep each file.
	Copies int `json:"copies"`
	// KeepDeleted is how long a deleted file's bytes stay, as in "30d" or "12h".
	KeepDeleted string `json:"keep_deleted"`
	// Former names the members that earlier versions named, the latest first. They hold their files until the new
	// keepers have them, so a read asks them last. Succeed fills it in.
	Former []string `json:"former,omitempty"`
}

// Complete fills in the defaults, and passes a declaration whose members are all staying.
func (d *Declaration) Complete(members *roster.Roster) error {
	d.Copies = cmp.Or(d.Copies, min(DefaultCopies, len(d.Members)))
	d.KeepDeleted = cmp.Or(d.KeepDeleted, DefaultKeepDeleted)
	switch kept, err := str2duration.ParseDuration(d.KeepDeleted); {
	case len(d.Members) == 0 || len(d.Members) > MembersMax:
		return fmt.Errorf("%w: name from 1 to %d members", ErrBad, MembersMax)
	case d.Copies < 1 || d.Copies > len(d.Members):
		return fmt.Errorf("%w: copies must be from 1 to the number of members, %d", ErrBad, len(d.Members))
	case err != nil || kept < 0:
		return fmt.Errorf(`%w: keep_deleted must be a time such as "30d" or "12h"`, ErrBad)
	}
	named := map[causal.MemberID]bool{}
	for _, name := range d.Members {
		m, found := staying(members, name)
		if !found {
			return fmt.Errorf("%w: %.100q is no member, or is leaving", ErrBad, name)
		} else if named[m.ID] {
			return fmt.Errorf("%w: %q is named twice", ErrBad, name)
		}
		named[m.ID] = true
	}
	return nil
}

// Succeed notes the members of the versions that d is to replace.
func (d *Declaration) Succeed(old declared.Entry) {
	d.Former = nil
	if len(old.Values) > 0 {
		earlier := Settle(old)
		d.addFormer(slices.Concat(earlier.Members, earlier.Former))
	}
}

func (d *Declaration) addFormer(names []string) {
	for _, name := range names {
		if len(d.Former) < MembersMax && !slices.Contains(d.Members, name) && !slices.Contains(d.Former, name) {
			d.Former = append(d.Former, name)
		}
	}
}

func staying(members *roster.Roster, name string) (roster.Member, bool) {
	m, found := members.Named(name)
	return m, found && !members.Leaving(m.ID) && !members.Removed(m.ID)
}

func (d Declaration) keepDeleted() time.Duration {
	kept, err := str2duration.ParseDuration(d.KeepDeleted)
	if err != nil {
		kept, _ = str2duration.ParseDuration(DefaultKeepDeleted)
	}
	return kept
}

// Settle returns the latest of an entry's concurrent versions, with the longest keep_deleted of any,
// and the others' members as former ones.
func Settle(e declared.Entry) (settled Declaration) {
	for i, value := range e.Values {
		var d Declaration
		_ = json.Unmarshal(value, &d) // one that cannot be read names no members
		if i > 0 && settled.keepDeleted() > d.keepDeleted() {
			d.KeepDeleted = settled.KeepDeleted
		}
		d.addFormer(slices.Concat(settled.Members, settled.Former))
		settled = d
	}
	return settled
}

// A Rule is a declaration as it stands among the present members.
type Rule struct {
	Name, Prefix string
	// Members leaves out those that are leaving or removed, so it may have fewer than Copies.
	Members []roster.Member
	// Former are other members that may yet hold some of its files.
	Former      []causal.MemberID
	Copies      int
	KeepDeleted time.Duration
}

// Covers reports whether a key is under the rule's prefix.
func (r Rule) Covers(key string) bool { return strings.HasPrefix(key, r.Prefix) }

// Rules are those of a cluster, the longest prefix first and then by name.
type Rules []Rule

// New returns the rules that some entries make.
func New(entries []declared.Entry, members *roster.Roster) (rules Rules) {
	for _, e := range entries {
		d := Settle(e)
		rule := Rule{Name: e.Name, Prefix: d.Prefix, Copies: max(d.Copies, 1), KeepDeleted: d.keepDeleted()}
		for i, name := range slices.Concat(d.Members, d.Former) {
			if m, stays := staying(members, name); stays && i < len(d.Members) {
				rule.Members = append(rule.Members, roster.Member{ID: m.ID, Name: m.Name})
			} else if m.ID != 0 && !members.Removed(m.ID) {
				rule.Former = append(rule.Former, m.ID)
			}
		}
		rules = append(rules, rule)
	}
	slices.SortStableFunc(rules, func(a, b Rule) int { return len(b.Prefix) - len(a.Prefix) })
	return rules
}

// For returns the rule of a client's key. One that has none gets a rule with no name and no members.
func (rules Rules) For(key string) Rule {
	for _, rule := range rules {
		if rule.Covers(key) {
			return rule
		}
	}
	return Rule{Copies: 1, KeepDeleted: Declaration{}.keepDeleted()}
}

// Naming returns the prefixes of the rules that name a member.
func (rules Rules) Naming(member causal.MemberID) (prefixes []string) {
	for _, rule := range rules {
		if slices.ContainsFunc(rule.Members, func(m roster.Member) bool { return m.ID == member }) {
			prefixes = append(prefixes, rule.Prefix)
		}
	}
	return prefixes
}

// Ranked returns all the rule's members, in the file's own order. A member's place among the others does not depend on
// who those are, so a change of members moves only the files that it must.
func (r Rule) Ranked(id fileref.ID) []causal.MemberID {
	type ranked struct {
		member causal.MemberID
		score  [sha256.Size]byte
	}
	all := make([]ranked, len(r.Members))
	for i, m := range r.Members {
		all[i] = ranked{m.ID, sha256.Sum256(append(id[:], m.Name...))}
	}
	slices.SortFunc(all, func(a, b ranked) int { return bytes.Compare(a.score[:], b.score[:]) })
	members := make([]causal.MemberID, len(all))
	for i := range all {
		members[i] = all[i].member
	}
	return members
}

// Keepers returns the first Copies of Ranked.
func (r Rule) Keepers(id fileref.ID) []causal.MemberID {
	return r.Ranked(id)[:min(r.Copies, len(r.Members))]
}
