package node

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"strings"

	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
)

// A folder that is moved aside takes its marker with it. So an empty file beside the folder, the served
// note, says which one this member last served: its name has a hash of the owner file's inode and birth time.
const servedPrefix = "served-"

// servedNotes returns the path of this member's note, if it has one, and the path that would name this folder.
func (f *folder) servedNotes() (found, current string, err error) {
	files, owner := f.opts.FS, ownerName(f.opts.Identity)
	parent, prefix := files.PathDir(f.path()), servedPrefix+strings.TrimPrefix(owner, ownerPrefix)+"-"
	identity, err := identify(files, f.path(owner))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", "", err
	}
	hash := fnv.New64a()
	hash.Write([]byte(identity))
	current = files.PathJoin(parent, fmt.Sprintf("%s%016x", prefix, hash.Sum64()))
	names, _ := files.List(parent) // a member needs no right to the folder above its own
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && !strings.HasSuffix(name, disk.TempSuffix) && (found == "" || found == current) {
			found = files.PathJoin(parent, name)
		}
	}
	return found, current, nil
}

// checkServed notices a folder that has been put back in place of a later one.
func (f *folder) checkServed() error {
	found, current, err := f.servedNotes()
	if was := f.nodeState.Get().Stale; found != "" && found != current && (was == "" || was == nodestate.Founding || was == nodestate.DamagedLog) {
		f.nodeState.Change(func(s *nodestate.State) { s.Stale, s.LogHeld = nodestate.PutBack, nil })
	}
	return err
}

// noteServed makes the note name this folder, once what checkServed found is on the disk.
func (f *folder) noteServed() {
	files := f.opts.FS
	found, current, err := f.servedNotes()
	if err != nil || found == current || !disk.Exists(files, f.path(ownerName(f.opts.Identity))) || f.nodeState.Save() != nil {
		return
	}
	if found == "" {
		if err := disk.WriteFile(files, current, nil); err != nil {
			f.opts.Logger.Debug("cannot note which data folder is served", "error", err)
		}
	} else if err := errors.Join(files.Rename(found, current), disk.SyncDir(files, files.PathDir(current))); err != nil {
		f.opts.Logger.Warn("every start will wait for the other members until this file, which names an earlier data folder, is removed", "file", found, "error", err)
	}
}

// renewMarks brings up to date all that tells this folder from an older one.
func (f *folder) renewMarks() {
	f.renewMarker()
	f.noteServed()
}
