package datadir

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
)

// A folder that is moved aside, or whose volume is rolled back, takes its marker with it. So an empty file beside the
// folder, the served note, says which folder this member last served, and how many markers that has had. Its name
// is all that it holds, so it can be brought up to date on a full disk.
const servedPrefix = "served-"

// A servedNote is what the name of that file says.
type servedNote struct {
	path   string // empty if there is no note
	folder string // a hash of the owner file's inode and birth time
	serial uint64 // of a marker that the folder's node state has durably named
}

// newerThan reports whether a note shows that the folder which another describes is out of date.
func (n servedNote) newerThan(other servedNote) bool {
	return n.path != "" && (n.folder != other.folder || n.serial > other.serial)
}

// servedNotes returns this member's note, and the note that would describe this folder.
func (f *Folder) servedNotes() (found, current servedNote, err error) {
	files, owner := f.opts.FS, ownerName(f.opts.Identity)
	parent, prefix := files.PathDir(f.path()), servedPrefix+strings.TrimPrefix(owner, ownerPrefix)+"-"
	identity, err := Identify(files, f.path(owner))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !disk.BadInode(err) {
		return found, current, err
	}
	hash := fnv.New64a()
	hash.Write([]byte(identity))
	current = servedNote{folder: fmt.Sprintf("%016x", hash.Sum64()), serial: f.nodeState.Durable().Marker.Serial}
	current.path = files.PathJoin(parent, fmt.Sprintf("%s%s-%d", prefix, current.folder, current.serial))
	names, _ := files.List(parent) // a member needs no right to the folder above its own
	for _, name := range names {
		if rest, ours := strings.CutPrefix(name, prefix); ours && !strings.HasSuffix(name, disk.TempSuffix) && !found.newerThan(current) {
			folder, digits, _ := strings.Cut(rest, "-")
			serial, _ := strconv.ParseUint(digits, 10, 64) // a note of release 1.1 has none
			found = servedNote{files.PathJoin(parent, name), folder, serial}
		}
	}
	return found, current, nil
}

// checkServed notices a folder that has been put back in place of a later one, or rolled back.
func (f *Folder) checkServed() error {
	found, current, err := f.servedNotes()
	if was := f.nodeState.Get().Stale; found.newerThan(current) && (was == "" || was == nodestate.Founding || was == nodestate.DamagedLog) {
		why := nodestate.PutBack
		if found.folder == current.folder {
			why = nodestate.RolledBack
		}
		f.nodeState.Change(func(s *nodestate.State) { s.Stale, s.LogHeld = why, nil })
	}
	// The count never falls, or a later image of the folder would pass for current after an earlier one had been tried.
	f.nodeState.Change(func(s *nodestate.State) { s.Marker.Serial = max(s.Marker.Serial, found.serial) })
	return err
}

// noteServed makes the note describe this folder, once what checkServed found is on the disk.
func (f *Folder) noteServed() {
	files := f.opts.FS
	found, current, err := f.servedNotes()
	if err != nil || found == current || !disk.Exists(files, f.path(ownerName(f.opts.Identity))) || f.nodeState.Save() != nil {
		return
	}
	if found.path == "" {
		err = disk.WriteFile(files, current.path, nil)
	} else {
		err = errors.Join(files.Rename(found.path, current.path), disk.SyncDir(files, files.PathDir(current.path)))
	}
	if err != nil && found.newerThan(current) {
		f.opts.Logger.Warn("every start will wait for the other members until this file, which names an earlier data folder, is removed", "file", found.path, "error", err)
	} else if err != nil {
		f.opts.Logger.Debug("cannot note which data folder is served", "error", err)
	}
}

// renewMarks brings up to date all that tells this folder from an older one.
func (f *Folder) renewMarks() {
	f.renewMarker()
	f.noteServed()
}
