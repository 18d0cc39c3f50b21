package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/standing"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const lockName = "lock"

// Found makes the data folder of a founder, whose first start is ready at once.
func Found(dataDir string) error { return FoundOn(vfs.Default, dataDir) }

// FoundOn is Found on any file system.
func FoundOn(files vfs.FS, dataDir string) error {
	if err := disk.MakeDir(files, dataDir); err != nil {
		return err
	}
	if err := markFormat(files, dataDir, format.Supported.Newest); err != nil {
		return err
	}
	return standing.New(files, dataDir, standing.Standing{}).Save()
}

// openFormat comes before anything judges or changes a folder, since a later format would look like damage.
func openFormat(files vfs.FS, dir string, reads format.Range) (*format.Markers, error) {
	was, err := standing.Load(files, dir)
	unfilled := err == nil && was.Get().Stale == standing.Empty
	return format.Open(files, dir, reads, !unfilled && disk.Exists(files, files.PathJoin(dir, replica.StoreDir)))
}

// markFormat sets the format of a folder that has no replica yet.
func markFormat(files vfs.FS, dir string, inUse int) error {
	markers, err := format.Open(files, dir, format.Supported, false)
	if err != nil {
		return err
	}
	return markers.Use(inUse, func() {})
}

func lockFolder(files vfs.FS, dir string) (io.Closer, error) {
	if err := disk.MakeDir(files, dir); err != nil {
		return nil, err
	}
	lock, err := files.Lock(files.PathJoin(dir, lockName))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is it in use by another process? %w", dir, err)
	}
	return lock, nil
}

func (n *Node) path(names ...string) string {
	return n.opts.FS.PathJoin(append([]string{n.opts.Dir}, names...)...)
}

// inspectFolder loads the node's standing, and notices an empty or copied disk.
func (n *Node) inspectFolder() (err error) {
	files := n.opts.FS
	n.standing, err = standing.Load(files, n.opts.Dir)
	switch lost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged); {
	case lost && disk.Exists(files, n.path(replica.StoreDir)):
		n.standing = standing.New(files, n.opts.Dir, standing.Standing{Stale: standing.Damaged, Used: true})
	case lost:
		n.standing = standing.New(files, n.opts.Dir, standing.Standing{Stale: standing.Empty, Refill: true, Clear: replicaFolders(true)})
	case err != nil:
		return err
	}
	if err := n.checkCluster(); err != nil {
		return err
	}
	if err := n.checkMarker(); err != nil {
		return err
	}
	n.standing.Change(func(s *standing.Standing) { s.Begin(n.opts.WallClock()) })
	if err := n.saveStandingAtStart(); err != nil {
		return err
	}
	n.renewMarker()
	return nil
}

// saveStandingAtStart lets a folder that holds a replica start on a full disk. The next
// start would find again all that this one has found, and each round tries again to save it.
func (n *Node) saveStandingAtStart() error {
	if err := n.standing.Save(); !disk.NoSpace(err) || !n.standing.Get().Used {
		return err
	}
	n.opts.Logger.Warn("the disk is full, so this member starts without writing to it, and refuses writes until there is room")
	return nil
}

// acceptStaleData ends a wait for a peer before it has begun.
func (n *Node) acceptStaleData() {
	if was := n.standing.Get(); !was.Whole() {
		n.opts.Logger.Warn("answering from a disk that may be out of date, as asked", "because", cmp.Or(was.Stale, "it has not caught up"))
		n.standing.Change(func(s *standing.Standing) { s.Accept(n.opts.Retention) })
	}
}

// checkCluster refuses another cluster's folder, whose records would spread to every member.
func (n *Node) checkCluster() error {
	switch was, is := n.standing.Get().Cluster, n.opts.Identity.Cluster(); was {
	case is:
	case "":
		n.standing.Change(func(s *standing.Standing) { s.Cluster = is })
	default:
		return fmt.Errorf("%s holds the data of cluster %q, and this member belongs to %q", n.opts.Dir, was, is)
	}
	return nil
}

func replicaFolders(withStore bool) []string {
	folders := []string{replica.LogDir, replica.StageDir, replica.SnapshotsDir}
	if withStore {
		folders = append(folders, replica.StoreDir)
	}
	return folders
}

// condemn durably decides to set damaged folders aside. A store whose log is
// damaged is only an old disk. A store that cannot be opened at all must be refilled from a peer.
func (n *Node) condemn(damage error) error {
	n.opts.Logger.Error("stored data is damaged, so the node will sync from a peer and keep its own edits that it can still read", "error", damage)
	refill := errors.As(damage, new(replica.StoreDamage))
	n.standing.Change(func(s *standing.Standing) {
		s.Stale, s.Used, s.Refill = standing.Damaged, false, s.Refill || refill
		s.Clear = replicaFolders(s.Refill)
	})
	return n.standing.Save()
}

// clearFolder carries out condemn's decision. The log is kept for salvage, and the store for the operator.
func (n *Node) clearFolder() error {
	folders := n.standing.Get().Clear
	if len(folders) == 0 {
		return nil
	}
	if err := n.setLogAside(); err != nil {
		return err
	}
	if slices.Contains(folders, replica.StoreDir) && n.standing.Get().Stale == standing.Damaged {
		if err := n.setStoreAside(); err != nil {
			return err
		}
	}
	for _, name := range folders {
		if err := disk.RemoveAll(n.opts.FS, n.path(name)); err != nil {
			return err
		}
	}
	n.standing.Change(func(s *standing.Standing) { s.Clear = nil })
	return n.standing.Save()
}
