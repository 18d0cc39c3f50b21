package target

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/storage/vfs"
)

// A MemberDir is DIR/NAME: all that one member has.
type MemberDir string

func (d MemberDir) String() string   { return string(d) }
func (d MemberDir) Identity() string { return filepath.Join(string(d), identity.MemberDir) }
func (d MemberDir) Data() string     { return filepath.Join(string(d), "data") }

// Load reads the member's identity.
func (d MemberDir) Load() (*identity.Identity, error) {
	id, err := identity.Load(d.Identity())
	if err != nil {
		if _, old := migrate.FormatOf(vfs.Default, d.Data()); errors.Is(old, migrate.ErrBeforeFirstRelease) { // whose identity looks damaged
			return nil, fmt.Errorf("open %s: %w", d, old)
		}
		return nil, &exit.Failure{Err: err, Code: exit.Failed, Try: "--dir DIR/NAME, a folder made by depot cluster init or depot member add"}
	}
	return id, nil
}

// AuthorityDir is the flag of every command that signs with the cluster's authority.
type AuthorityDir struct {
	Cluster string `env:"DEPOT_CLUSTER" default:"." placeholder:"DIR" predictor:"dir" help:"The folder given to depot cluster init, which holds admin/."`
}

func (a AuthorityDir) Member(name string) MemberDir { return MemberDir(filepath.Join(a.Cluster, name)) }

func (a AuthorityDir) Load() (*identity.Authority, error) {
	authority, err := identity.LoadAuthority(filepath.Join(a.Cluster, identity.AdminDir))
	if err != nil {
		return nil, &exit.Failure{Err: err, Code: exit.Failed, Try: "--cluster DIR (or DEPOT_CLUSTER), the folder that holds admin/"}
	}
	return authority, nil
}

// LoadToChange is Load for a command that rewrites identities. Other such commands wait until the lock is closed.
func (a AuthorityDir) LoadToChange(ctx context.Context) (*identity.Authority, io.Closer, error) {
	lock, notLocked := identity.Lock(ctx, filepath.Join(a.Cluster, identity.AdminDir))
	authority, err := a.Load()
	if notLocked != nil {
		return nil, nil, cmp.Or(err, fmt.Errorf("lock %s: %w", a.Cluster, notLocked))
	} else if err != nil {
		lock.Close()
		return nil, nil, err
	}
	return authority, lock, nil
}
