//go:build linux

package clients_test

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/lab/cluster"
)

// The suite's stories are told again, but for those that ask for copies or the feed, or that do something to York.
func TestEveryClientPassesTheSuiteAtAnEdge(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T, *stage) driver{"go": goClient, "python": python, "node": node, "browser": browser} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			quarry, siding := s.startEdge(t, "quarry", ""), s.startEdge(t, "siding", "wagon/")
			token, err := s.Depot(t.Context(), "token", "create", "--cluster", s.AdminDir()+"/..", "--edge", "quarry", "--name", "admin", "--rights", "read,write")
			must(t, err)
			s.proxy, s.Token = newProxy(t, quarry.URL), strings.TrimSpace(string(token))
			d := start(t, s)
			for _, story := range []struct {
				name string
				tell func(*user)
			}{
				{"values", values}, {"documents", documents}, {"scans", func(u *user) { scans(u) }}, {"conditional batches", conditionalBatches}, {"many reads", manyReads},
				{"claims", claims}, {"tidied paths", tidiedPaths}, {"numbered fields", numberedFields}, {"partial reads", partialReads},
				{"retries", retries}, {"unseen repeats", unseenRepeats}, {"watches", watches}, {"refusals", refusals},
				{"keys that are not held", func(u *user) {
					u.do(request{Call: "connect", URL: siding.URL, Token: siding.Token, RetrySeconds: patience.Seconds()})
					u.refused("not_held", request{Call: "get", Key: "stock/1"})
					u.refused("not_held", request{Call: "put", Key: "stock/1"})
					u.refused("not_held", request{Call: "watch", Key: "stock/"})
					u.refused("member_only", request{Call: "put", Key: "wagon/1", Options: options{Copies: 2}})
				}},
			} {
				t.Run(story.name, func(t *testing.T) {
					u := &user{t, s, d}
					u.connect(s.Token, patience)
					story.tell(u)
				})
			}
		})
	}
}

func (s *stage) startEdge(t *testing.T, name, prefix string) *cluster.Edge {
	e, err := s.AddEdge(t.Context(), name, []string{prefix}, s.Members(), nil)
	must(t, err)
	e.Flags = []string{"--cors-origin", s.site.URL}
	must(t, cluster.StartAll(t.Context(), []*cluster.Member{e.Member}))
	return e
}
