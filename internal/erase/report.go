package erase

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// The states of a site.
const (
	Clear   = "clear"
	Holds   = "holds"
	MayHold = "may_hold"
)

// notCovered is what no erasure removes, or looks for.
var notCovered = []string{
	"keys and authors", "counters, and the names of removed fields", "an indexed value that divides a large index",
	"backups, exports and readers of the feed", "unfinished uploads", "removed members",
	"edges that have lost the prefix or their token", "tablets' browsers", "memory, swap and freed disk blocks",
}

// A Report says where an erasure's bytes may still be.
type Report struct {
	Scope
	Author string    `json:"author"`
	Time   time.Time `json:"time"`
	// Done says that two polls in turn have found every site clear, and unchanged.
	Done bool `json:"done"`
	// Passing says that some finding should end with no help.
	Passing bool   `json:"passing"`
	Sites   []Site `json:"sites"`
	// Later are a few of the scope's keys that are live at this member, by edits that the erasure had not seen.
	Later      []string `json:"later"`
	NotCovered []string `json:"not_covered"`
}

// A Site is a member or an edge.
type Site struct {
	Name     string    `json:"name"`
	Edge     bool      `json:"edge"`
	State    string    `json:"state"`
	Findings []Finding `json:"findings"`
}

// Report asks every member about the last erasure of a scope. One that has restarted since, or has taken in a copy of
// records, purges again before it says that it is clear.
func (s *Service) Report(ctx context.Context, scope Scope) (Report, error) {
	r, err := s.record(scope)
	if err != nil {
		return Report{}, err
	}
	q := question{scope, r.dots}
	replies := s.poll(ctx, q)
	report := Report{Scope: scope, Author: r.Author, Time: r.Time, NotCovered: notCovered}
	if report.Sites = s.judge(r, replies, nil); !slices.ContainsFunc(report.Sites, unclear) {
		report.Sites = s.judge(r, s.poll(ctx, q), replies) // a dictionary or a table may have moved between two answers
	}
	edges, err := s.edges(scope)
	if err != nil {
		return Report{}, err
	}
	report.Sites = append(report.Sites, edges...)
	report.Done = !slices.ContainsFunc(report.Sites, unclear)
	report.Passing = slices.ContainsFunc(report.Sites, func(site Site) bool {
		return slices.ContainsFunc(site.Findings, func(f Finding) bool { return f.Passing })
	})
	later, err := s.survey(ctx, scope, keysShown)
	if report.Later = later.Keys; err != nil || scope.Key == "" {
		return report, err
	}
	beneath, err := s.survey(ctx, Scope{Prefix: scope.Key + "/"}, 0)
	if beneath.Records > 0 {
		report.NotCovered = slices.Concat([]string{"the records and files under " + scope.Key + "/"}, notCovered)
	}
	return report, err
}

func unclear(site Site) bool { return site.State != Clear }

// judge returns the members' states. earlier is the poll before, if these replies are to confirm it.
func (s *Service) judge(r record, replies, earlier []reply) (sites []Site) {
	members, epochs := s.membersDigest(), map[causal.MemberID]string{}
	for _, e := range earlier {
		epochs[e.member.ID] = e.Epoch
	}
	outdated := slices.ContainsFunc(replies, func(r reply) bool { return r.Later })
	for _, reply := range replies {
		found := append([]Finding{}, reply.Findings...)
		switch {
		case outdated:
			found = append(found, passing("member", "there is a later erasure, which the member that was asked has yet to receive"))
		case slices.Contains(r.Unheard, reply.member.ID):
			found = append(found, Finding{Place: "member", Detail: "it was not heard, and may have earlier edits: erase again when it is back"})
		case reply.err != nil:
			found = append(found, passing("member", reply.err.Error()))
		case reply.Members != members:
			found = append(found, passing("member", "it knows of other members than this one does"))
		case len(found) == 0 && earlier != nil && epochs[reply.member.ID] != reply.Epoch:
			found = append(found, passing("member", "it has changed since it was last asked"))
		}
		site := Site{Name: reply.member.Name, State: Clear, Findings: found}
		if slices.ContainsFunc(found, func(f Finding) bool { return f.Sure }) {
			site.State = Holds
		} else if len(found) > 0 {
			site.State = MayHold
		}
		sites = append(sites, site)
	}
	return sites
}

func (s *Service) membersDigest() string {
	var ids []causal.MemberID
	for _, m := range s.Replica.Roster().Members() {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, ids)))
}

// edges returns those that have some of a scope. Nothing can ask one what is on its disk, so none is ever clear.
func (s *Service) edges(scope Scope) (sites []Site, _ error) {
	edges, err := s.Parent.Edges()
	for _, e := range edges {
		if scope.mayMeet(e.Prefixes) {
			found := Finding{Place: "edge", Detail: "an edge gets the deletes, but cannot be checked: let it send its writes, then wipe it and revoke its token"}
			sites = append(sites, Site{Name: e.Name, Edge: true, State: MayHold, Findings: []Finding{found}})
		}
	}
	return sites, err
}
