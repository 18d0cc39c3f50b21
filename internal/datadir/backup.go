package datadir

import (
	"archive/tar"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/vfs"
)

// A backup is the store's files between empty entries, and at level 4 any retired dictionary that its values may name,
// and the bytes of the files that have yet to reach their keepers.
const (
	// backupOf is the folder of the first entry, whose name is the cluster's.
	backupOf = "cluster/"
	// backupIn is the folder of the second, whose name is the format in use.
	backupIn = "format/"
	// backupEnd names the format, and shows that the archive was not cut short
	// between two files.
	backupEnd = "depot-backup-v2"
)

// ErrForeignBackup refuses records that would spread to every member, under dots
// that none of them made.
var ErrForeignBackup = errors.New("the backup is of another cluster")

var errNoBackup = errors.New("it is cut short, or is not a backup")

// Backup writes a tar archive of the replica's records as they are at one moment. It checks every
// byte that it copies, and fails with replica.ErrDamaged unless the archive can be restored.
func (f *Folder) Backup(ctx context.Context, r *replica.Replica, site *files.Site, w io.Writer) (err error) {
	name := "backup-" + rand.Text()
	if err := r.Transfers().TakeSnapshot(ctx, name); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Transfers().DropSnapshot(name)) }()
	snapshot, err := r.Transfers().OpenSnapshot(name)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	archive := tar.NewWriter(w)
	// The disk number is read after the snapshot was taken, so that it covers all that the snapshot holds.
	begin := sync.OnceValue(func() error { // late, so that damage which is known already is a plain refusal
		return errors.Join(
			archive.WriteHeader(&tar.Header{Name: backupOf + f.opts.Identity.Cluster(), Mode: 0o600}),
			archive.WriteHeader(&tar.Header{Name: backupIn + strconv.Itoa(r.Format().Disk()), Mode: 0o600}))
	})
	err = snapshot.Export(func(file string, size int64) (io.Writer, error) {
		return archive, errors.Join(begin(), archive.WriteHeader(&tar.Header{Name: path.Join(replica.StoreDir, file), Size: size, Mode: 0o600, ModTime: time.Now()}))
	})
	if err != nil {
		return err
	}
	dictionaries, err := r.Transfers().DictionariesBeside(snapshot)
	if err != nil {
		return err
	}
	for _, record := range dictionaries {
		name := path.Join(replica.DictionariesDir, envelope.IDOf(record).String())
		if err := archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(record)), Mode: 0o600}); err != nil {
			return err
		} else if _, err := archive.Write(record); err != nil {
			return err
		}
	}
	err = site.ExportUnsent(ctx, func(name string, size int64, stored io.Reader) error {
		err := archive.WriteHeader(&tar.Header{Name: path.Join(shelf.Dir, name), Size: size, Mode: 0o600})
		if err == nil {
			_, err = io.Copy(archive, stored)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: backupEnd, Mode: 0o600}); err != nil {
		return err
	}
	return archive.Close()
}

// Restore fills a member's empty data folder from a backup of any member of its
// cluster. The node will be syncing until it has caught up with a peer.
// progress, which may be nil, follows the migration of a backup of release 1.x.
func Restore(files vfs.FS, dataDir string, id *identity.Identity, backup io.Reader, progress migrate.Progress) error {
	archive := tar.NewReader(backup)
	if err := checkCluster(archive, id.Cluster()); err != nil {
		return err
	}
	found, err := readFormat(archive)
	if err != nil {
		return fmt.Errorf("read the backup: %w", err)
	}
	lock, old, err := lockAnyFolder(files, dataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	storeDir := files.PathJoin(dataDir, replica.StoreDir)
	names, err := files.List(dataDir)
	if err != nil {
		return err
	} else if slices.Contains(names, replica.StoreDir) && !restoreWasCutShort(files, dataDir) || slices.Contains(names, replica.LogDir) || migrate.Unfinished(names) {
		return fmt.Errorf("%s already holds a replica, which may have edits that no other does; move it away first, "+
			"to a name beside it such as data.old, from which any files' bytes are then taken over", dataDir)
	} else if found < format.Previous && slices.Contains(names, migrate.OldDir) {
		return fmt.Errorf("%s is left from an earlier migration; move it away first", files.PathJoin(dataDir, migrate.OldDir))
	}
	if old { // and without a replica, as a founder's that was never served
		if _, err := migrateFolder(context.Background(), Options{FS: files, Dir: dataDir, Identity: id}, nil); err != nil {
			return err
		}
	}
	if err := nameOwner(files, dataDir, id); err != nil {
		return err
	}
	if err := format.Mark(files, dataDir, max(found, format.Previous)); err != nil {
		return err
	}
	if from, err := takeOverFiles(files, dataDir, id); err != nil {
		return fmt.Errorf("take over the files of %s: %w", from, err)
	}
	// Until the end, a start would find only an empty disk.
	file := nodestate.New(files, dataDir, nodestate.State{Stale: nodestate.Empty, Refill: true, Clear: replicaFolders(true)})
	if err := file.Save(); err != nil {
		return err
	}
	for _, name := range replicaFolders(true) { // of the store that was moved away, or of a restore that was cut short
		if err := disk.RemoveAll(files, files.PathJoin(dataDir, name)); err != nil {
			return err
		}
	}
	if err = unpackAny(files, dataDir, archive, found, progress); err == nil {
		err = readThrough(files, storeDir)
	}
	if err == nil && found >= format.Previous {
		err = keepRestored(files, dataDir)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("read the backup: %w", err), disk.RemoveAll(files, storeDir))
	}
	file.Change(func(s *nodestate.State) { *s = nodestate.State{Stale: nodestate.Restored} })
	return file.Save()
}

// restoreWasCutShort reports whether a folder's store is only part of a backup, which a start would clear away.
func restoreWasCutShort(files vfs.FS, dataDir string) bool {
	file, err := nodestate.Load(files, dataDir)
	return err == nil && file.Get().Stale == nodestate.Empty && slices.Contains(file.Get().Clear, replica.StoreDir)
}

func checkCluster(archive *tar.Reader, ours string) error {
	header, err := archive.Next()
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, tar.ErrHeader) {
		err = errNoBackup
	}
	if err != nil {
		return fmt.Errorf("read the backup: %w", err)
	}
	switch theirs, named := strings.CutPrefix(header.Name, backupOf); {
	case !named:
		return fmt.Errorf("read the backup: it names no cluster, so it is not in the format %s", backupEnd)
	case theirs != ours:
		return fmt.Errorf("%w: it names %q, and this member is of %q", ErrForeignBackup, theirs, ours)
	}
	return nil
}

// readFormat reads a backup's second entry, and refuses a format that this release cannot read.
func readFormat(archive *tar.Reader) (int, error) {
	header, err := archive.Next()
	if err != nil {
		return 0, errors.Join(errNoBackup, err)
	}
	digits, named := strings.CutPrefix(header.Name, backupIn)
	found, err := strconv.Atoi(digits)
	if !named || err != nil {
		return 0, migrate.ErrBeforeFirstRelease
	}
	return found, format.Check(found)
}

// unpackAny gives a data folder the store of a backup, which it migrates if that has an earlier format.
// The old store is unpacked where a start would clear it away after a crash, and is then kept as a migration keeps it.
func unpackAny(files vfs.FS, dataDir string, archive *tar.Reader, found int, progress migrate.Progress) error {
	storeDir, oldDir := files.PathJoin(dataDir, replica.StoreDir), files.PathJoin(dataDir, replica.IncomingDir)
	if found >= format.Previous {
		return unpack(files, storeDir, archive)
	}
	err := unpack(files, files.PathJoin(oldDir, replica.StoreDir), archive)
	if err == nil {
		err = migrate.Backup(context.Background(), files, oldDir, storeDir, progress)
	}
	if err != nil {
		return errors.Join(err, disk.RemoveAll(files, oldDir))
	}
	return errors.Join(files.Rename(oldDir, files.PathJoin(dataDir, migrate.OldDir)), disk.SyncDir(files, dataDir))
}

func unpack(files vfs.FS, dir string, archive *tar.Reader) error {
	if err := disk.MakeDir(files, dir); err != nil {
		return err
	}
	shelves := sync.OnceValue(func() *shelf.Store {
		return shelf.Open(shelf.Options{FS: files, Dir: files.PathDir(dir), Room: func() int64 { return math.MaxInt64 }})
	})
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return errNoBackup
		} else if err != nil || header.Name == backupEnd {
			return err
		}
		folder, name := path.Split(header.Name)
		if folder == replica.DictionariesDir+"/" {
			if err := unpackDictionary(files, files.PathJoin(files.PathDir(dir), replica.DictionariesDir), name, archive); err != nil {
				return err
			}
			continue
		} else if folder == shelf.Dir+"/" {
			if err := shelves().Import(archive); err != nil {
				return fmt.Errorf("file %q: %w", name, err)
			}
			continue
		} else if folder != replica.StoreDir+"/" || header.Typeflag != tar.TypeReg || name == "" || name[0] == '.' {
			return fmt.Errorf("%q does not belong in a backup", header.Name)
		}
		err = disk.Replace(files, files.PathJoin(dir, name), func(w io.Writer) error {
			_, err := io.Copy(w, archive)
			return err
		})
		if err != nil {
			return err
		}
	}
}

func unpackDictionary(files vfs.FS, dir, name string, archive io.Reader) error {
	record, err := io.ReadAll(io.LimitReader(archive, envelope.BytesMax))
	if err != nil {
		return err
	} else if envelope.IDOf(record).String() != name {
		return fmt.Errorf("dictionary %q: %w", name, disk.ErrDamaged)
	} else if err := disk.MakeDir(files, dir); err != nil {
		return err
	}
	return disk.WriteFile(files, files.PathJoin(dir, name), record)
}

// readThrough checks every byte of a store that has been unpacked.
func readThrough(files vfs.FS, dir string) error {
	s, err := openToRead(files, dir)
	if err != nil {
		return err
	}
	return errors.Join(s.Check(), s.Close())
}
