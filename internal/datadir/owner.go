package datadir

import (
	"errors"
	"fmt"
	"net/url"
	"strings"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// The owner file is empty, and its name says whose data the folder holds. No flipped bit can
// change that, and a folder that is copied over this one leaves it in place.
const ownerPrefix = "owner-"

// ErrForeignFolder refuses a folder whose records, or whose standing in its cluster, are not this member's.
var ErrForeignFolder = errors.New("it is not this member's data folder, and has not been changed; move it away, and keep it while it may hold the only copy of an edit")

func ownerName(id *identity.Identity) string { return ownerFile(id.Self().ID, id.Cluster()) }

func ownerFile(member causal.MemberID, cluster string) string {
	return fmt.Sprintf("%s%d-of-%s", ownerPrefix, member, url.QueryEscape(cluster))
}

// findOwner reports whether a folder names this member as its owner, and fails if it names another.
func findOwner(files vfs.FS, dir string, id *identity.Identity) (named bool, err error) {
	names, err := files.List(dir)
	for _, name := range names {
		if name == ownerName(id) {
			named = true
		} else if strings.HasPrefix(name, ownerPrefix) && !strings.HasSuffix(name, disk.TempSuffix) {
			return false, fmt.Errorf("%s has %s, and this member would be %s: %w", dir, name, ownerName(id), ErrForeignFolder)
		}
	}
	return named, err
}

// nameOwner makes a folder this member's for good, and marks its format, unless it is another's.
func nameOwner(files vfs.FS, dir string, id *identity.Identity) error {
	if named, err := findOwner(files, dir, id); named || err != nil {
		return err
	}
	if err := format.Mark(files, dir, format.Previous); err != nil {
		return err
	}
	return disk.WriteFile(files, files.PathJoin(dir, ownerName(id)), nil)
}

// checkOwner refuses another cluster's folder, whose records would spread to every
// member, and another member's, whose node state says nothing true of this one.
func (f *Folder) checkOwner() error {
	named, err := findOwner(f.opts.FS, f.opts.Dir, f.opts.Identity)
	if err != nil {
		return err
	}
	was, cluster := f.nodeState.Get(), f.opts.Identity.Cluster()
	// A start names the cluster before it makes a replica, so this state has been copied over the replica's own.
	overwritten := was.Cluster == "" && was.Stale == "" && f.hasServed()
	switch {
	case was.Cluster != "" && was.Cluster != cluster:
		return fmt.Errorf("%s holds the data of cluster %q, and this member belongs to %q: %w", f.opts.Dir, was.Cluster, cluster, ErrForeignFolder)
	case overwritten && !named:
		return fmt.Errorf("a founder's folder was copied over the replica in %s, and nothing now says whose that is; move it away, "+
			"or if it is surely this member's, remove %s", f.opts.Dir, f.path(nodestate.FileName))
	case overwritten:
		f.nodeState.Change(func(s *nodestate.State) { s.Stale, s.Used = nodestate.Copied, true })
	case !named && was.Used && was.Stale != nodestate.Restored:
		if err := f.checkLastIncarnation(); err != nil {
			return err
		}
	}
	f.nodeState.Change(func(s *nodestate.State) { s.Cluster = cluster })
	return nil
}

// hasServed reports whether any member has run on the replica here. The lab fills stores that none has.
func (f *Folder) hasServed() bool {
	if disk.Exists(f.opts.FS, f.path(replica.LogDir)) || len(f.quarantined(quarantinedLogPrefix)) > 0 {
		return true
	} else if !disk.Exists(f.opts.FS, f.path(replica.StoreDir)) {
		return false
	}
	last, err := f.lastIncarnation()
	return last != 0 || err != nil
}

func (f *Folder) lastIncarnation() (causal.Origin, error) {
	if f.lastOld != nil {
		return *f.lastOld, nil
	}
	return store.LastIncarnation(store.Options{FS: f.opts.FS, Dir: f.path(replica.StoreDir), Memory: f.opts.Memory})
}

// checkLastIncarnation asks the store whose it is, since release 1.0 made no owner file.
// A store that cannot say is damaged, which opening the replica deals with.
func (f *Folder) checkLastIncarnation() error {
	if last, err := f.lastIncarnation(); err == nil && last != 0 && last.Member() != f.opts.Identity.Self().ID {
		return fmt.Errorf("%s was last served by member %d, and this is member %d: %w", f.opts.Dir, last.Member(), f.opts.Identity.Self().ID, ErrForeignFolder)
	}
	return nil
}

// ownerIn returns the member of a cluster that a folder's files name as its owner, or zero.
func ownerIn(names []string, cluster string) (owner causal.MemberID) {
	for _, name := range names {
		var id causal.MemberID
		if _, err := fmt.Sscanf(name, ownerPrefix+"%d", &id); err != nil || strings.HasSuffix(name, disk.TempSuffix) {
			continue
		} else if name != ownerFile(id, cluster) {
			return 0
		}
		owner = id
	}
	return owner
}
