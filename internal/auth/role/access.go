package role

import (
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/system/declared"
)

const (
	// cachedTokens is as many as a verifier remembers.
	cachedTokens = 4096
	// cachedPrefixes keeps the cache to a few MiB, though one token's roles may have thousands.
	cachedPrefixes = 128 << 10
)

// An Access is all that one token may do under one Table. It never changes.
type Access struct {
	read, create, edit, write, seal, amend keyset.Set
	admin, sync                            bool
}

// Keys returns those to which it has a right other than admin and sync.
func (a *Access) Keys(r token.Right) keyset.Set {
	switch r {
	case token.Read:
		return a.read
	case token.Edit:
		return a.edit
	case token.Write:
		return a.write
	case token.Create:
		return a.create
	case token.Seal:
		return a.seal
	case token.Amend:
		return a.amend
	}
	return nil
}

// Allows reports whether it has a right to any key at all.
func (a *Access) Allows(r token.Right) bool {
	return len(a.Keys(r)) > 0 || r == token.Admin && a.admin || r == token.Sync && a.sync
}

// None reports whether it has no right.
func (a *Access) None() bool { return a.prefixes() == 0 && !a.sync }

func (a *Access) prefixes() int {
	return len(a.read) + len(a.create) + len(a.edit) + len(a.write) + len(a.seal) + len(a.amend)
}

// A Table is the cluster's roles at one moment. It is safe for concurrent use.
type Table struct {
	roles    map[string]Role
	resolved *lru.Cache[*token.Grant, *Access]
	prefixes atomic.Int64 // that have been added to resolved since it was last emptied
}

// NewTable settles each entry.
func NewTable(entries []declared.Entry) *Table {
	t := &Table{roles: map[string]Role{}}
	t.resolved, _ = lru.New[*token.Grant, *Access](cachedTokens) // fails only for a size below one
	for _, e := range entries {
		t.roles[e.Name] = Settle(e)
	}
	return t
}

// Access returns the union of a token's own rights and its roles' grants. It remembers that by the pointer, so the token must never change.
func (t *Table) Access(bearer *token.Grant) *Access {
	access, known := t.resolved.Peek(bearer) // which, unlike Get, shares the lock
	if !known {
		access = t.resolve(bearer)
		if t.prefixes.Add(int64(access.prefixes())) > cachedPrefixes {
			t.prefixes.Store(0)
			t.resolved.Purge()
		}
		t.resolved.Add(bearer, access)
	}
	return access
}

func (r Role) administers() bool {
	return slices.ContainsFunc(r.Grants, func(g Grant) bool { return slices.Contains(g.Rights, token.Admin) })
}

func (t *Table) resolve(bearer *token.Grant) *Access {
	granted := map[string]powers{}
	for _, prefix := range bearer.OwnPrefixes() {
		granted[prefix] = powersOf(bearer.Rights...)
	}
	for _, name := range bearer.Roles {
		if bearer.FromProvider && t.roles[name].administers() && !slices.Contains(bearer.AdminRoles, name) {
			continue
		}
		for _, g := range t.roles[name].Grants {
			if prefix, filled := fill(g.Prefix, bearer.Claims); filled {
				granted[prefix] |= powersOf(g.Rights...)
			}
		}
	}
	keysWith := func(power powers) keyset.Set {
		var prefixes []string
		for prefix, p := range granted {
			if p&power != 0 {
				prefixes = append(prefixes, prefix)
			}
		}
		return keyset.Of(prefixes...)
	}
	return &Access{
		read: keysWith(mayRead), edit: keysWith(mayEdit), write: keysWith(mayDelete),
		create: keysWith(mayCreate), seal: keysWith(maySeal), amend: keysWith(mayAmend),
		admin: granted[""]&mayAdminister != 0, sync: bearer.Allows(token.Sync),
	}
}
