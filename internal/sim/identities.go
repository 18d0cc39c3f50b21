package sim

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
)

// joinersMax is how many members a cluster can gain after its founding.
const joinersMax = 4

// A founding is all that decides a cluster's identities.
type founding struct {
	founders int
	idsAfter causal.MemberID
}

func (c Config) founding() founding { return founding{c.Members, c.IDsAfter} }

// issued holds the identities for each founding. Making them takes
// longer than most simulations do.
var issued struct {
	sync.Mutex
	byFounding map[founding][]*identity.Identity
	tokenKeys  sync.Map // by founding
}

// TokenKey returns the key that signs the cluster's tokens.
func (c *Cluster) TokenKey() ed25519.PrivateKey {
	key, _ := issued.tokenKeys.Load(c.Config.founding())
	return key.(ed25519.PrivateKey)
}

// declared returns the i-th member: a to z, and then m27 and so on.
func declared(i int) roster.Member {
	name := fmt.Sprint("m", i+1)
	if i < 26 {
		name = string(rune('a' + i))
	}
	return roster.Member{ID: causal.MemberID(i + 1), Name: name, Address: name + ":7401"}
}

func identities(f founding) (ids []*identity.Identity, err error) {
	issued.Lock()
	defer issued.Unlock()
	if ids = issued.byFounding[f]; ids != nil {
		return ids, nil
	}
	dir, err := os.MkdirTemp("", "depot-sim")
	if err != nil {
		return nil, err
	}
	ids, err = issue(dir, f)
	if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
		return nil, err
	}
	if issued.byFounding == nil {
		issued.byFounding = map[founding][]*identity.Identity{}
	}
	issued.byFounding[f] = ids
	return ids, nil
}

func issue(dir string, f founding) ([]*identity.Identity, error) {
	founders := f.founders
	members := make([]roster.Member, founders+joinersMax)
	for i := range members {
		members[i] = declared(i)
		members[i].ID += f.idsAfter
	}
	if err := identity.Found(dir, members[:founders]); err != nil {
		return nil, err
	}
	authority, err := identity.LoadAuthority(filepath.Join(dir, identity.AdminDir))
	if err == nil {
		issued.tokenKeys.Store(f, authority.TokenKey())
	}
	ids := make([]*identity.Identity, len(members))
	for i, m := range members {
		folder := filepath.Join(dir, m.Name, identity.MemberDir)
		if err == nil && i >= founders {
			err = authority.Issue(folder, m, members[:founders])
		}
		if err == nil {
			ids[i], err = identity.Load(folder)
		}
	}
	return ids, err
}
