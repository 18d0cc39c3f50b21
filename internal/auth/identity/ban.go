package identity

import (
	"errors"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/roster"
)

// Ban notes a forced removal in the other members' identities in dir, and in those that are issued from now on.
func (a *Authority) Ban(dir string, banned roster.Member) error {
	var group errgroup.Group
	group.SetLimit(foundingWorkers)
	group.Go(func() error { return noteBan(a.dir, banned) })
	names, err := Issued(dir)
	for _, name := range names {
		group.Go(func() error {
			folder := filepath.Join(dir, name, MemberDir)
			if _, m, err := a.readIssued(folder); err != nil || m.ID == banned.ID {
				return nil // no member that stays can be rebuilt from here
			}
			return noteBan(folder, banned)
		})
	}
	return errors.Join(err, group.Wait())
}

func noteBan(dir string, banned roster.Member) error {
	c, err := readCluster(dir)
	if err != nil || slices.ContainsFunc(c.Banned, func(m roster.Member) bool { return m.ID == banned.ID }) {
		return err
	}
	c.Banned = append(c.Banned, banned)
	list, err := c.encode()
	if err != nil {
		return err
	}
	return replaceFiles(dir, file{clusterFile, secret, list})
}
