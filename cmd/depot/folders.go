package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/storage/vfs"
)

// A memberDir is DIR/NAME: all that one member has.
type memberDir string

func (d memberDir) String() string   { return string(d) }
func (d memberDir) identity() string { return filepath.Join(string(d), identity.MemberDir) }
func (d memberDir) data() string     { return filepath.Join(string(d), "data") }

// load reads the member's identity.
func (d memberDir) load() (*identity.Identity, error) {
	id, err := identity.Load(d.identity())
	if err != nil {
		if _, old := migrate.FormatOf(vfs.Default, d.data()); errors.Is(old, migrate.ErrBeforeFirstRelease) { // whose identity looks damaged
			return nil, fmt.Errorf("open %s: %w", d, old)
		}
		return nil, &failure{err: err, code: exitFailed, try: "--dir DIR/NAME, a folder made by depot cluster init or depot member add"}
	}
	return id, nil
}

// authorityDir is the flag of every command that signs with the cluster's authority.
type authorityDir struct {
	Cluster string `env:"DEPOT_CLUSTER" default:"." placeholder:"DIR" predictor:"dir" help:"The folder given to depot cluster init, which holds admin/."`
}

func (a authorityDir) member(name string) memberDir { return memberDir(filepath.Join(a.Cluster, name)) }

func (a authorityDir) load() (*identity.Authority, error) {
	authority, err := identity.LoadAuthority(filepath.Join(a.Cluster, identity.AdminDir))
	if err != nil {
		return nil, &failure{err: err, code: exitFailed, try: "--cluster DIR (or DEPOT_CLUSTER), the folder that holds admin/"}
	}
	return authority, nil
}
