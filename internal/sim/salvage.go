package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// salvageRounds is more than a refill and a salvage take.
const salvageRounds = 10 * ConvergeRounds

// A Folder is a data folder that has been set aside.
type Folder struct {
	Name string
	on   *Disk
}

// SetAside does what the runbook says: it stops the member, renames its data folder, and starts it with none.
func (m *Member) SetAside() Folder {
	c := m.cluster
	c.T.Helper()
	_ = m.Stop() // its disk may be failing
	f, err := m.moveAside(DataDir)
	c.Must(err)
	m.Start()
	return f
}

// moveAside gives a folder a name of its own, and takes it off the member's disk, which a story may go on to wipe or to damage.
func (m *Member) moveAside(path string) (Folder, error) {
	m.cluster.folders++
	f, files := Folder{Name: fmt.Sprint(m.Name, ".old", m.cluster.folders), on: newDisk()}, m.Disk.FS()
	m.cluster.Note("set %s of %s aside as %s", path, m, f.Name)
	if err := files.Rename(path, "/"+f.Name); err != nil {
		return f, err
	}
	copyTree(m.cluster, files, f.on.FS(), "/"+f.Name)
	f.on.hasBadSectors.Store(m.Disk.hasBadSectors.Load())
	return f, errors.Join(disk.RemoveAll(files, "/"+f.Name), disk.SyncDir(files, "/"))
}

// GiveUp stops the member, has it give up its damaged ranges, and starts it. It returns the copy that was kept.
func (m *Member) GiveUp() Folder {
	c := m.cluster
	c.T.Helper()
	f, _, err := m.TryGiveUp()
	c.Must(err)
	m.Start()
	return f
}

// TryGiveUp is GiveUp, but leaves the member stopped.
func (m *Member) TryGiveUp() (Folder, datadir.GivenUp, error) {
	_ = m.Stop()
	m.cluster.Note("%s gives up its damaged ranges", m)
	opts := m.Options
	opts.FS = m.Disk.Faulty()
	given, err := node.GiveUp(m.cluster.T.Context(), opts, false)
	if err != nil {
		return Folder{}, given, err
	}
	f, err := m.moveAside("/" + given.Kept)
	return f, given, err
}

// Bring copies folders to the member's disk, beside its own, and returns a request to salvage them.
func (m *Member) Bring(folders ...Folder) (req node.SalvageRequest) {
	m.cluster.T.Helper()
	for _, f := range folders {
		if path := "/" + f.Name; !disk.Exists(m.Disk.FS(), path) {
			copyTree(m.cluster, f.on.FS(), m.Disk.FS(), path)
			m.cluster.Must(disk.SyncDir(m.Disk.FS(), "/"))
		}
		if req.Folders = append(req.Folders, f.Name); f.on.hasBadSectors.Load() {
			m.Disk.hasBadSectors.Store(true)
		}
	}
	return req
}

func copyTree(c *Cluster, from, to vfs.FS, path string) {
	info, err := from.Stat(path)
	if c.Must(err); !info.IsDir() {
		data, err := disk.ReadFile(from, path)
		c.Must(err)
		c.Must(disk.WriteFile(to, path, data))
		return
	}
	names, err := from.List(path)
	c.Must(err)
	c.Must(disk.MakeDir(to, path))
	for _, name := range names {
		copyTree(c, from, to, from.PathJoin(path, name))
	}
}

// Salvaged is what a salvage has reported and listed.
type Salvaged struct {
	salvage.Report
	Lines []salvage.Line
	// OnProgress, if set, is called as the salvage goes on, and may end it.
	OnProgress func(salvage.Progress) error
}

// Progress implements salvage.Observer.
func (s *Salvaged) Progress(p salvage.Progress) error {
	if s.OnProgress == nil {
		return nil
	}
	return s.OnProgress(p)
}

// List implements salvage.Observer.
func (s *Salvaged) List(line salvage.Line) error {
	s.Lines = append(s.Lines, line)
	return nil
}

// Values returns those that are listed for a key, sorted.
func (s *Salvaged) Values(key string) (values []string) {
	for _, line := range s.Lines {
		if line.Key == key && line.Value != nil {
			values = append(values, string(line.Value))
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// Lists reports whether a key is listed, with or without a value.
func (s *Salvaged) Lists(key string) bool {
	return slices.ContainsFunc(s.Lines, func(line salvage.Line) bool { return line.Key == key })
}

// TrySalvage runs one salvage, and gives it up after some rounds.
func (m *Member) TrySalvage(req node.SalvageRequest, onProgress func(salvage.Progress) error) (*Salvaged, error) {
	ctx, cancel := context.WithTimeout(m.cluster.T.Context(), salvageRounds*m.cluster.Config.Round)
	defer cancel()
	m.cluster.Note("salvage %+v at %s", req, m)
	got := &Salvaged{OnProgress: onProgress}
	report, err := m.Node().Salvage(ctx, req, got)
	got.Report = report
	return got, err
}

// Salvage waits until the member is ready, and salvages some folders there, with any log that it has set aside.
func (m *Member) Salvage(folders ...Folder) *Salvaged {
	m.cluster.T.Helper()
	return m.SalvageAs(m.Bring(folders...))
}

// SalvageAs is Salvage for any request. It checks that a dry run changes nothing, and that a second run writes nothing.
func (m *Member) SalvageAs(req node.SalvageRequest) *Salvaged {
	c := m.cluster
	c.T.Helper()
	c.Await(m.Name+" to be ready", salvageRounds, m.Node().Ready)
	run := func(dry bool) *Salvaged {
		c.T.Helper()
		req.DryRun = dry
		got, err := m.TrySalvage(req, nil)
		if err != nil {
			c.T.Fatalf("salvage at %s: %v\n%s", m, err, c)
		}
		return got
	}
	written := m.Status().EditsWritten
	if run(true); m.Status().EditsWritten != written {
		c.T.Fatalf("a dry run at %s has made edits", m)
	}
	first := run(false)
	epoch := m.Node().Replica().Roster().Epoch()
	if second := run(false); second.Written > 0 || m.Node().Replica().Roster().Epoch() != epoch {
		c.T.Fatalf("a second salvage at %s wrote %d keys, or revoked contexts again", m, second.Written)
	}
	return first
}

// Salvage plays the operator's whole procedure: it sets some members' folders aside, lets those members refill,
// salvages the folders at one member, which may be among them, and waits until all that are running agree.
func (c *Cluster) Salvage(at *Member, members ...*Member) *Salvaged {
	c.T.Helper()
	for _, m := range members { // or one could be refilled from another
		_ = m.Stop()
	}
	var folders []Folder
	for _, m := range members {
		folders = append(folders, m.SetAside())
	}
	return c.salvage(at, folders)
}

// GiveUp plays the procedure for ranges of which no member has a good copy. All but one are refilled, and all are salvaged there.
func (c *Cluster) GiveUp(at *Member) *Salvaged {
	c.T.Helper()
	others := slices.DeleteFunc(c.Up(), func(m *Member) bool { return m == at })
	for _, m := range others {
		_ = m.Stop()
	}
	folders := []Folder{at.GiveUp()}
	for _, m := range others {
		folders = append(folders, m.SetAside())
	}
	return c.salvage(at, folders)
}

func (c *Cluster) salvage(at *Member, folders []Folder) *Salvaged {
	c.T.Helper()
	c.Await("the members to refill", salvageRounds, func() bool { return c.Level() })
	got := at.Salvage(folders...)
	c.Converge()
	return got
}

// Import writes the listed values beside those that their keys have, as depot import does.
// Unlike that, it does not spare a counter, so a story must not list one that the member has.
func (m *Member) Import(listed *Salvaged) {
	m.cluster.T.Helper()
	for _, line := range listed.Lines {
		if line.Value != nil && line.Document {
			m.Write(replica.Op{Key: document.Prefix + line.Key, Value: line.Value})
		} else if line.Value != nil && !slices.Contains(m.Values(line.Key), string(line.Value)) {
			m.Put(line.Key, string(line.Value), causal.Context{})
		}
	}
}
