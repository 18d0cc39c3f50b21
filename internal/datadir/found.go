package datadir

import (
	"time"

	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// Found makes the data folder of a founder whose fellow founders are on other machines. Once it has been copied, neither
// it nor a copy can tell whether another has been served, so each waits for the other founders before it first answers.
func Found(files vfs.FS, dataDir string) error { return found(files, dataDir, format.Current, true) }

// FoundLocal is Found for a cluster that is all on this machine. The folder itself then answers at once, and only a copy waits.
func FoundLocal(files vfs.FS, dataDir string) error { return FoundAt(files, dataDir, format.Current) }

// FoundAt is FoundLocal at some level, for tests of an upgrade.
func FoundAt(files vfs.FS, dataDir string, level int) error {
	return found(files, dataDir, level, false)
}

func found(files vfs.FS, dataDir string, level int, spread bool) error {
	if err := disk.MakeDir(files, dataDir); err != nil {
		return err
	}
	if err := format.Mark(files, dataDir, level); err != nil {
		return err
	}
	makeMarker := newMarker
	if spread {
		makeMarker = newFoundingMarker
	}
	marker, err := makeMarker(files, dataDir)
	if err == nil && files == vfs.Default {
		marker.ByChangeTime, err = identifyByChangeTime(files.PathJoin(dataDir, marker.Name))
	}
	if err != nil {
		return err
	}
	return nodestate.New(files, dataDir, nodestate.State{Marker: marker, FoundedAt: time.Now().Unix(), Spread: spread}).Save()
}

// NoteGrowth tells a founder's data folder that has never been served that the cluster has gained a member, which the
// founder does not know of. Neither the folder nor a copy of it then begins a cluster (R16). Any other folder, or none, is left alone.
func NoteGrowth(dataDir string) error {
	unserved := func() (*nodestate.File, bool) {
		file, err := nodestate.Load(vfs.Default, dataDir)
		return file, err == nil && !file.Get().Used && file.Get().Stale == "" && !file.Get().Grown
	}
	if _, ok := unserved(); !ok {
		return nil
	}
	lock, err := lockFolder(vfs.Default, dataDir)
	if err != nil {
		return nil // its first start is under way
	}
	defer lock.Close()
	file, ok := unserved()
	if !ok {
		return nil
	}
	file.Change(func(s *nodestate.State) { s.Grown = true })
	return file.Save()
}
