package disk

import (
	"errors"
	"slices"
	"sync"

	"depotledger.example/depot/internal/storage/vfs"
)

// A Group makes several files durable with one wait. Syncs that run at once share a commit
// of the file system's journal, while syncs in a row each take their own.
//
// A file that is made by its Create is neither synced nor closed until Commit. Only the syncs are
// concurrent: every other operation comes in the order of the calls. One goroutine at a time may use it.
type Group struct {
	vfs.FS
	unsynced []vfs.File
	replaced []string // the paths whose new content is in a temporary file
	err      error    // the first, after which it does nothing
}

// NewGroup returns an empty group. Commit or Abandon must follow.
func NewGroup(files vfs.FS) *Group { return &Group{FS: files} }

// Create implements vfs.FS.
func (g *Group) Create(name string) (vfs.File, error) {
	f, err := g.FS.Create(name)
	if err != nil {
		return nil, err
	}
	g.unsynced = append(g.unsynced, f)
	return groupFile{f}, nil
}

type groupFile struct{ vfs.File }

func (groupFile) Sync() error     { return nil }
func (groupFile) SyncData() error { return nil }
func (groupFile) Close() error    { return nil }

// AddDir adds the creations and removals that a folder has had by the time of Commit.
func (g *Group) AddDir(dir string) {
	if g.err != nil {
		return
	}
	var d vfs.File
	if d, g.err = g.OpenDir(dir); g.err == nil {
		g.unsynced = append(g.unsynced, d)
	}
}

// Write adds a file that a crash may leave torn, and does not add its folder. Load reads it.
func (g *Group) Write(path string, state any) { g.write(path, firstFormat, state) }

func (g *Group) write(path string, format int, state any) {
	var data []byte
	var f vfs.File
	if g.err == nil {
		data, g.err = Encode(format, state)
	}
	if g.err == nil {
		f, g.err = g.Create(path)
	}
	if g.err == nil {
		_, g.err = f.Write(data)
	}
}

// Save adds an atomic replacement, as by the function Save. It takes effect only once all else in the
// group is durable, which costs a second wait. A crash may keep any of several replacements without the others.
func (g *Group) Save(path string, state any) { g.SaveAs(path, firstFormat, state) }

// SaveAs is Save in a later format.
func (g *Group) SaveAs(path string, format int, state any) {
	g.write(path+TempSuffix, format, state)
	g.replaced = append(g.replaced, path)
}

// Commit makes all that was added durable. The group is then empty, and may be used again unless that failed.
func (g *Group) Commit() error {
	g.sync()
	var dirs []string
	for _, path := range g.replaced {
		if g.err == nil {
			g.err = standIns{g.FS}.Rename(path+TempSuffix, path)
		}
		dirs = append(dirs, g.PathDir(path))
	}
	for _, dir := range slices.Compact(dirs) {
		g.AddDir(dir)
	}
	g.replaced = nil
	g.sync()
	return g.err
}

func (g *Group) sync() {
	if g.err == nil {
		var syncs sync.WaitGroup
		errs := make([]error, len(g.unsynced))
		for i, f := range g.unsynced {
			syncs.Go(func() { errs[i] = f.Sync() })
		}
		syncs.Wait()
		g.err = errors.Join(errs...)
	}
	g.Abandon()
}

// Abandon closes the files that have not been committed, and leaves them on the disk.
func (g *Group) Abandon() {
	for _, f := range g.unsynced {
		if err := f.Close(); g.err == nil {
			g.err = err
		}
	}
	g.unsynced = nil
}
