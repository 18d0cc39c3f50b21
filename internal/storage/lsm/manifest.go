package lsm

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// manifestFormat must rise with that of the tables, or an older binary takes them for damage.
const manifestFormat = 6

// The manifest is kept twice, since no table can be used without it.
var manifestNames = []string{"MANIFEST", "MANIFEST.copy"}

// A manifest is a version on the disk. Replacing it is the only way in which
// the durable tree changes, so a crash leaves some version, whole.
type manifest struct {
	Sequence uint64 // tells the later of two copies
	Metadata []byte `json:"Note"`
	// Past and the virtual tables' ages only save reading: without them every entry seems new.
	Past       []byte `json:",omitempty"`
	Partitions []savedPartition
	Cuts       []cut              `json:",omitempty"`
	Holes      []savedHole        `json:",omitempty"`
	Earlier    [][]byte           `json:",omitempty"` // the metadata of asides
	Lost       map[uint64][]int64 `json:",omitempty"`
}

type savedPartition struct {
	From   []byte
	Tables []savedTable `json:"Pieces"`
}

// A savedTable has its bounds, so that a table which cannot be opened costs only those keys.
type savedTable struct {
	Table    uint64
	Stamp    sstable.Stamp
	Age      uint64 `json:",omitempty"` // the metadata's sequence number, less the table's
	From, To []byte `json:",omitempty"`
	// SeqNum is the table's own, in an aside, which outlasts the metadata. Zero means unknown.
	SeqNum uint64 `json:",omitempty"`
}

func (s savedTable) span() span { return span{s.From, s.To} }

// saved returns p's tables as a manifest with some sequence number lists them.
func (p *partition) saved(seqNum uint64) (tables []savedTable) {
	for _, table := range p.tables {
		f := table.file
		tables = append(tables, savedTable{Table: f.id, Stamp: f.Stamp(), Age: less(seqNum, f.seqNum), From: table.from, To: table.to})
	}
	return tables
}

func tableName(id uint64) string { return fmt.Sprintf("%06d%s", id, disk.TableSuffix) }

func (o *Options) path(name string) string { return o.FS.PathJoin(o.Dir, name) }

// manifest describes v as it is once a flush is durable.
func (v *version) manifest(known *damage, flushed Flush) manifest {
	m := manifest{Sequence: v.sequence, Metadata: v.metadata, Past: v.past, Cuts: v.cuts, Lost: known.lost}
	for _, p := range v.partitions {
		m.Partitions = append(m.Partitions, savedPartition{p.from, p.saved(v.seqNum)})
	}
	m.saveHoles(known.asOf(flushed))
	return m
}

// save makes m what dir holds, and commits a group. Its tables must be there, and be synced or in that group.
func (m manifest) save(group *disk.Group, dir string) error {
	group.AddDir(dir) // the manifest must not outlive, in a power cut, the names of its tables
	for _, name := range manifestNames {
		group.SaveAs(group.PathJoin(dir, name), manifestFormat, m)
	}
	return group.Commit()
}

// readManifest returns the later of the copies that can be read, and whether they are both that.
func (t *Tree) readManifest() (latest manifest, both bool, err error) {
	var sound []manifest
	var other error // such as a later format, which must not pass for damage
	for _, name := range manifestNames {
		var m manifest
		switch failure := disk.LoadUpTo(t.opts.FS, t.opts.path(name), manifestFormat, &m); {
		case failure == nil:
			sound = append(sound, m)
		case errors.Is(failure, fs.ErrNotExist):
			err = cmp.Or(err, failure)
		case errors.Is(failure, disk.ErrDamaged):
			err = failure
			t.opts.tell(failure)
		default:
			err, other = failure, failure
		}
	}
	if len(sound) == 0 {
		return latest, false, cmp.Or(other, err)
	}
	latest = slices.MaxFunc(sound, func(a, b manifest) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return latest, err == nil && sound[0].Sequence == sound[1].Sequence, nil
}

// load returns the version on the disk, or makes the first. A table that cannot be opened becomes a hole.
func (t *Tree) load() (_ *version, err error) {
	if t.opts.Loose {
		return t.loadLoose()
	}
	m, both, err := t.readManifest()
	if errors.Is(err, fs.ErrNotExist) {
		return t.create(err)
	} else if err != nil {
		return nil, err
	}
	if len(m.Partitions) == 0 || !slices.IsSortedFunc(m.Partitions, func(p, q savedPartition) int { return cmp.Or(bytes.Compare(p.From, q.From), -1) }) {
		return nil, fmt.Errorf("the manifest in %s lists no partitions in rising order: %w", t.opts.Dir, disk.ErrDamaged)
	}
	t.oneManifest = !both
	t.damage.loadHoles(m)
	maps.Copy(t.damage.lost, m.Lost)
	files, history := map[uint64]*file{}, flushHistory{m.Metadata, m.Past, t.opts.seqNum(m.Metadata)}
	failed := map[uint64]error{}
	partitions := make([]partition, len(m.Partitions))
	for i, saved := range m.Partitions {
		p := &partitions[i]
		if p.from = saved.From; i+1 < len(partitions) {
			p.to = m.Partitions[i+1].From
		}
		var tables []virtualTable
		for _, s := range saved.Tables {
			f := files[s.Table]
			if err = failed[s.Table]; f == nil && err == nil {
				f, err = t.opts.openSaved(s)
			}
			if errors.Is(err, disk.ErrDamaged) {
				failed[s.Table] = err
				t.opts.tell(err)
				t.damage.lost[s.Table] = nil // so that it stays on the disk for as long as a manifest names it
				for _, keys := range s.span().without(cutFrom(s.Table, m.Cuts)) {
					t.damage.open(keys, &t.opts, saved.Tables, m.Cuts)
				}
				continue
			} else if err != nil {
				for _, f := range files {
					_ = f.Close()
				}
				return nil, err
			}
			files[s.Table], f.seqNum = f, less(history.seqNum, s.Age)
			tables = append(tables, newVirtualTable(f, f.span().within(s.span())))
		}
		*p = p.with(tables...)
	}
	v := t.newVersion(partitions, m.Cuts, history)
	v.sequence = m.Sequence
	return v, nil
}

func (t *Tree) create(missing error) (*version, error) {
	names, _ := t.opts.FS.List(t.opts.Dir) // there may be no such folder yet
	if t.opts.MustExist || slices.ContainsFunc(names, isTable) {
		return nil, fmt.Errorf("%w: %w", disk.ErrDamaged, missing)
	}
	partitions := make([]partition, len(t.opts.Fences)+1)
	for i, fence := range t.opts.Fences {
		partitions[i].to, partitions[i+1].from = fence, fence
	}
	v := t.newVersion(partitions, nil, flushHistory{})
	if t.opts.ReadOnly {
		return v, nil
	} else if err := disk.MakeDir(t.opts.FS, t.opts.Dir); err != nil {
		return nil, err
	}
	return v, v.manifest(t.damage, 0).save(disk.NewGroup(t.opts.FS), t.opts.Dir)
}

func isTable(name string) bool { return strings.HasSuffix(name, disk.TableSuffix) }

func (o *Options) openFile(id uint64) (*file, error) {
	opened, err := sstable.Open(o.FS, o.path(tableName(id)))
	return &file{Table: opened, id: id}, err
}

func (o *Options) openSaved(s savedTable) (*file, error) {
	f, err := o.openFile(s.Table)
	if err == nil && f.Stamp() != s.Stamp {
		return nil, errors.Join(fmt.Errorf("%s is not the table that was written there: %w", o.path(tableName(s.Table)), disk.ErrDamaged), f.Close())
	}
	return f, err
}

// sweep removes the tables that a crash left behind.
func (t *Tree) sweep() error {
	// The manifest that was read may not yet be the one that a power cut would leave.
	err := disk.SyncDir(t.opts.FS, t.opts.Dir)
	if err == nil && t.oneManifest {
		err = t.current.manifest(t.damage, 0).save(disk.NewGroup(disk.Impatient(t.opts.FS)), t.opts.Dir)
	}
	if err != nil && !disk.NoSpace(err) { // or the next flush writes both
		return err
	}
	used := map[string]bool{}
	for _, c := range t.current.cuts {
		t.lastID.Store(max(t.lastID.Load(), c.LastTable))
	}
	for id := range t.damage.tablesKept(t.current) {
		used[tableName(id)] = true
		t.lastID.Store(max(t.lastID.Load(), id))
	}
	names, err := t.opts.FS.List(t.opts.Dir)
	for _, name := range names {
		if !isTable(name) || used[name] {
			continue
		} else if failure := t.opts.FS.Remove(t.opts.path(name)); !disk.BadInode(failure) {
			err = errors.Join(err, failure)
		} else if id, numbered := tableID(name); numbered { // which no new table may take
			t.lastID.Store(max(t.lastID.Load(), id))
		}
	}
	return err
}

// tableID undoes tableName.
func tableID(name string) (id uint64, ok bool) {
	id, err := strconv.ParseUint(strings.TrimSuffix(name, disk.TableSuffix), 10, 64)
	return id, err == nil && isTable(name)
}
