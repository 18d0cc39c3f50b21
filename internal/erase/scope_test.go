package erase

import "testing"

func TestAnEdgeIsListedUnlessItsPrefixesAreKnownToMissTheScope(t *testing.T) {
	for _, c := range []struct {
		scope    Scope
		prefixes []string
		want     bool
	}{
		{Scope{Key: "staff/1"}, []string{"wagon/", "staff/"}, true},
		{Scope{Key: "staff/1"}, []string{"staff/1"}, true},
		{Scope{Key: "staff/1"}, []string{"staff/10"}, false},
		{Scope{Prefix: "staff/"}, []string{"staff/10"}, true},
		{Scope{Prefix: "staff/"}, []string{""}, true},
		{Scope{Prefix: "staff/"}, []string{"wagon/"}, false},
		{Scope{Prefix: "staff/"}, nil, true},
	} {
		if got := c.scope.mayMeet(c.prefixes); got != c.want {
			t.Errorf("%+v and %q: %v", c.scope, c.prefixes, got)
		}
	}
}
