package identity

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// Ban notes a forced removal in the other members' identities in dir, and in those that are issued from now on.
func (a *Authority) Ban(dir string, banned roster.Member) error {
	var group errgroup.Group
	group.SetLimit(foundingWorkers)
	group.Go(func() error { return noteBan(cmp.Or(a.previous, a).dir, banned) }) // that folder outlasts a rotation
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
	if err != nil {
		return err
	}
	bans, err := bansFile(withBans(c.Banned, banned))
	if err != nil {
		return err
	}
	return replaceFiles(dir, bans...)
}

// bannedFile is apart from cluster.json, which release 2.0 writes again without the fields that it does not know.
const bannedFile = "banned.json"

// bansFile returns that file, unless there are no bans.
func bansFile(banned []roster.Member) ([]file, error) {
	if len(banned) == 0 {
		return nil, nil
	}
	text, err := disk.Encode(clusterFormat, banned)
	return []file{{bannedFile, secret, append(text, '\n')}}, err
}

func readBans(dir string) (banned []roster.Member, err error) {
	if err = disk.LoadUpTo(vfs.Default, filepath.Join(dir, bannedFile), clusterFormat, &banned); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return banned, err
}

func withBans(banned []roster.Member, more ...roster.Member) []roster.Member {
	for _, m := range more {
		if !slices.ContainsFunc(banned, func(known roster.Member) bool { return known.ID == m.ID }) {
			banned = append(banned, m)
		}
	}
	return banned
}
