package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/wal"
)

// A data folder is migrated in place, since it may be a mount point, and since its marker must stay the same file:
//
//  1. The new store and log are written under other names, and every old file is linked into a folder of its own.
//     The old program can still serve the data folder. After a crash this step begins again.
//  2. The folder is marked with the new format. That is the one step which cannot be taken back.
//  3. The old files leave the top of the folder, and the new take their names. After a crash this step goes on.
const (
	// OldDir is the data folder as it was. Only the operator removes it.
	OldDir = "before-2.0"
	// unfinished ends the name of all that step 1 makes.
	unfinished = ".new"
)

// Options says which data folder to migrate.
type Options struct {
	FS     vfs.FS
	Dir    string
	Member causal.MemberID
	// CheckOwner is given the store's last incarnation, or zero, before anything is written. Its error ends the migration.
	CheckOwner func(last causal.Origin) error
	Progress   Progress // may be nil
}

func (o Options) path(names ...string) string {
	return o.FS.PathJoin(append([]string{o.Dir}, names...)...)
}

// Needed reports whether Folder has work to do in a data folder. It fails as FormatOf does.
func Needed(files vfs.FS, dir string) (bool, error) {
	found, err := FormatOf(files, dir)
	return found != 0 && found < format.Previous || disk.Exists(files, files.PathJoin(dir, OldDir+unfinished)), err
}

// Unfinished reports whether a data folder with these names is part way through a migration, and so may have its replica under others.
func Unfinished(names []string) bool { return slices.Contains(names, OldDir+unfinished) }

// Folder brings a data folder to format.Previous, which opens in place. The caller must hold its lock. It returns how many records it converted.
func Folder(ctx context.Context, o Options) (records int64, err error) {
	found, err := FormatOf(o.FS, o.Dir)
	if err != nil {
		return 0, err
	}
	if found < format.Previous {
		if hasReplica(o.FS, o.Dir) {
			if records, err = o.prepare(ctx); err != nil {
				return 0, errors.Join(err, o.discard())
			}
		} else if err := o.CheckOwner(0); err != nil {
			return 0, err
		}
		if err := format.Mark(o.FS, o.Dir, format.Previous); err != nil {
			return 0, err
		}
	}
	return records, o.switchOver()
}

// discard removes all that prepare has made.
func (o Options) discard() (err error) {
	for _, name := range []string{OldDir, replica.StoreDir, replica.LogDir} {
		err = errors.Join(err, disk.RemoveAll(o.FS, o.path(name+unfinished)))
	}
	return err
}

func (o Options) prepare(ctx context.Context) (records int64, err error) {
	if err := o.discard(); err != nil {
		return 0, err
	} else if disk.Exists(o.FS, o.path(OldDir)) {
		return 0, &Refusal{fmt.Errorf("%s is left from an earlier migration", o.path(OldDir)), "Move that away, and try again"}
	}
	s, err := openSource(o.FS, o.Dir, false)
	if err != nil {
		return 0, err
	}
	defer s.close()
	last, _ := s.number(oldOrigin) // a store that cannot say is judged by the folder's names
	if err := o.CheckOwner(causal.Origin(last)); err != nil {
		return 0, err
	}
	// The new store is seldom larger than the old, so only a disk that is nearly full is worth a pass to find out.
	if usage, err := o.FS.GetDiskUsage(o.Dir); err == nil && int64(usage.AvailBytes) < 2*s.tree.Size()+s.tail.bytes()+spareBytes {
		if _, err := Check(ctx, o.FS, o.Dir, nil); err != nil {
			return 0, err
		}
	}
	records, err = s.build(ctx, o.path(replica.StoreDir+unfinished), s.reporter(o.Progress))
	if err == nil && s.hasLog {
		err = createLog(o.FS, o.path(replica.LogDir+unfinished), o.Member, s.position)
	}
	if err == nil {
		err = o.keepOld()
	}
	if disk.NoSpace(err) {
		return 0, &Refusal{errors.New("its disk has filled up"), stepMakeRoom}
	}
	return records, err
}

// createLog makes an empty log that goes on from the old one's last position, so that sessions keep their order.
func createLog(files vfs.FS, dir string, member causal.MemberID, position uint64) error {
	log, err := wal.Open(wal.Options{
		FS: files, Dir: dir, Member: member, Limit: wal.LimitMin, First: position + 1, Format: format.At(format.Previous),
		Stored:    func(bool) (uint64, error) { return position, nil },
		OnFailure: func(error) {}, // nothing is appended
	})
	if err != nil {
		return err
	}
	return log.Close()
}

// keepOld links the old files into a folder that the old program could serve, and that salvage can read.
// That folder has no marker, so whatever serves it knows that it is an old disk.
func (o Options) keepOld() error {
	names, err := o.FS.List(o.Dir)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return !isOldData(name) && !slices.ContainsFunc(keptPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	})
	return linkAll(o.FS, o.Dir, o.path(OldDir+unfinished), names)
}

// keptPrefixes begin the names of what both releases read. Those files are only ever replaced, and never changed, so a link is a copy.
var keptPrefixes = []string{nodestate.FileName, "owner-", "format-", "era.json", "roster.json", replica.DictionariesDir}

// isOldData reports whether a name at the top of the folder is of something that only the old program can read.
func isOldData(name string) bool {
	return name == replica.StoreDir || name == replica.LogDir || strings.HasPrefix(name, setAsidePrefix) || strings.HasPrefix(name, "damaged-store-")
}

// oldScratch is what the old program could do without.
var oldScratch = []string{replica.IncomingDir, replica.SnapshotsDir, "spool", "retired.json", "scrub.json"}

func linkAll(files vfs.FS, from, to string, names []string) error {
	if err := disk.MakeDir(files, to); err != nil {
		return err
	}
	for _, name := range names {
		source, target := files.PathJoin(from, name), files.PathJoin(to, name)
		info, err := files.Stat(source)
		if err == nil && info.IsDir() {
			var inside []string
			if inside, err = files.List(source); err == nil {
				err = linkAll(files, source, target, inside)
			}
		} else if err == nil {
			err = vfs.LinkOrCopy(files, source, target)
		}
		if err != nil {
			return err
		}
	}
	return disk.SyncDir(files, to)
}

// switchOver is step 3. Until it ends, the folder of old files has its unfinished name.
func (o Options) switchOver() error {
	if !disk.Exists(o.FS, o.path(OldDir+unfinished)) {
		return nil
	} else if err := disk.SyncDir(o.FS, o.Dir); err != nil { // a crash may have left the marker unsynced
		return err
	}
	names, err := o.FS.List(o.Dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		replaced := name == replica.StoreDir || name == replica.LogDir
		if replaced && slices.Contains(names, name+unfinished) || !replaced && isOldData(name) || slices.Contains(oldScratch, name) {
			if err := disk.RemoveAll(o.FS, o.path(name)); err != nil {
				return err
			}
		}
	}
	for _, name := range []string{replica.LogDir, replica.StoreDir, OldDir} {
		if !slices.Contains(names, name+unfinished) {
			continue
		} else if err := o.FS.Rename(o.path(name+unfinished), o.path(name)); err != nil {
			return err
		} else if err := disk.SyncDir(o.FS, o.Dir); err != nil {
			return err
		}
	}
	return nil
}

// Backup converts the store of an old backup, which has been unpacked into a folder of its own, into storeDir.
func Backup(ctx context.Context, files vfs.FS, unpacked, storeDir string, progress Progress) error {
	s, err := openSource(files, unpacked, false)
	if err == nil {
		defer s.close()
		_, err = s.build(ctx, storeDir, s.reporter(progress))
	}
	if refusal, refused := errors.AsType[*Refusal](err); refused {
		refusal.Step = "Use a later backup, or none: an empty member refills from its peers. To recover what only this one has, " +
			"restore it with release 1.1 and give that folder to depot salvage"
	}
	return err
}
