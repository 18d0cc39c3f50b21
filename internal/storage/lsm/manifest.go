package lsm

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
)

// manifestFormat must rise with that of the tables, or an older binary takes them for damage.
const manifestFormat = 5

// The manifest is kept twice, since no table can be used without it.
var manifestNames = []string{"MANIFEST", "MANIFEST.copy"}

// A manifest is a version on the disk. Replacing it is the only way in which
// the durable tree changes, so a crash leaves some version, whole.
type manifest struct {
	Sequence uint64 // tells the later of two copies
	Metadata []byte `json:"Note"`
	// Past and the virtual tables' ages only save reading: without them every entry seems new.
	Past       []byte `json:",omitempty"`
	Timeline   []byte `json:",omitempty"`
	Partitions []savedPartition
	Holes      []Hole             `json:",omitempty"`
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
	From, To []byte
	Merged   bool `json:",omitempty"`
	// Spans, Plain and Mended are as in a file.
	Spans  uint64      `json:",omitempty"`
	Plain  bool        `json:",omitempty"`
	Mended [][2][]byte `json:",omitempty"`
}

func (table virtualTable) saved(seqNum uint64) savedTable {
	f := table.file
	s := savedTable{f.id, f.Stamp(), less(seqNum, f.seqNum), table.from, table.to, f.merged, f.spans, f.plain, nil}
	for _, keys := range f.mended {
		s.Mended = append(s.Mended, [2][]byte{keys.from, keys.to})
	}
	return s
}

// describe gives a file what a manifest with some sequence number says of it.
func (s savedTable) describe(f *file, seqNum uint64) *file {
	f.seqNum, f.merged, f.spans, f.plain, f.mended = less(seqNum, s.Age), s.Merged, s.Spans, s.Plain, nil
	for _, keys := range s.Mended {
		f.mended = append(f.mended, span{keys[0], keys[1]})
	}
	return f
}

func tableName(id uint64) string { return fmt.Sprintf("%06d%s", id, disk.TableSuffix) }

func (o *Options) path(name string) string { return o.FS.PathJoin(o.Dir, name) }

// manifest describes v as it is once a flush is durable, with some more holes.
func (v *version) manifest(known *damage, flushed Flush, holes []Hole) manifest {
	m := manifest{Sequence: v.sequence, Metadata: v.metadata, Past: v.past, Timeline: v.timeline, Holes: append(known.asOf(flushed), holes...), Lost: known.lost}
	for _, p := range v.partitions {
		saved := savedPartition{From: p.from}
		for _, table := range known.remaining(&p) {
			for _, part := range table.less(known.mendedKeys(table.file, m.Holes)) {
				saved.Tables = append(saved.Tables, part.saved(v.seqNum))
			}
		}
		m.Partitions = append(m.Partitions, saved)
	}
	return m
}

// mendedKeys returns the keys of f's lost blocks that are no longer in the holes that those left. A manifest must not count on Lost
// to hide them: release 1.0 forgets that if it fails to open one part of a table, and may then open the next.
// The other keys stay, since tablesOver finds the damaged table by them.
func (d *damage) mendedKeys(f *file, holes []Hole) (keys []span) {
	for offset, block := range f.blocksAt(d.lost[f.id]) {
		var left []span
		for _, h := range holes {
			if (h.Layer == f.seqNum+1 || h.awaits(Place{f.id, offset})) && h.span().overlaps(block) {
				left = append(left, h.span())
			}
		}
		keys = append(keys, block.without(left)...)
	}
	return keys
}

// save makes m what dir holds. Its tables must be there, and synced.
func (m manifest) save(files vfs.FS, dir string) error {
	// The manifest must not outlive, in a power cut, the names of its tables.
	err := disk.SyncDir(files, dir)
	for _, name := range manifestNames {
		if err == nil {
			err = disk.SaveAs(files, files.PathJoin(dir, name), manifestFormat, m)
		}
	}
	return err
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
	t.damage.add(m.Holes...)
	maps.Copy(t.damage.lost, m.Lost)
	files, history := map[uint64]*file{}, flushHistory{m.Metadata, m.Past, m.Timeline, t.opts.seqNum(m.Metadata)}
	failed := map[uint64]error{} // a table must not be open in one of its parts and unopened in another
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
				if f, err = t.damage.loseTable(s, history.seqNum, m.Holes, err), nil; f == nil {
					continue
				}
			} else if err != nil {
				for _, f := range files {
					_ = f.Close()
				}
				return nil, err
			} else {
				files[s.Table] = f
			}
			s.describe(f, history.seqNum)
			tables = append(tables, newVirtualTable(f, f.span().within(span{s.From, s.To})))
		}
		*p = p.with(tables...)
	}
	v := t.newVersion(partitions, history)
	v.sequence = m.Sequence
	return v, nil
}

// loseTable makes a hole of a table that cannot be opened, but for the keys of the earlier ones that await it.
// If the disk may yet read the table, it returns a file that keeps its place.
func (d *damage) loseTable(s savedTable, seqNum uint64, earlier []Hole, cause error) (f *file) {
	at := Place{s.Table, summaryOffset}
	var awaits *Place
	d.lost[s.Table] = slices.DeleteFunc(d.lost[s.Table], func(offset int64) bool { return offset == summaryOffset })
	if disk.Unreadable(cause) {
		awaits, f = &at, &file{Table: sstable.Unopened(s.From, s.To, s.Stamp), id: s.Table, unopened: true}
	}
	for _, keys := range (span{s.From, s.To}).without(awaiting(earlier, at)) {
		d.add(s.describe(new(file), seqNum).holes(keys, awaits)...)
	}
	return f
}

func (t *Tree) create(missing error) (*version, error) {
	names, _ := t.opts.FS.List(t.opts.Dir) // there may be no such folder yet
	if t.opts.MustExist || t.opts.ReadOnly || slices.ContainsFunc(names, isTable) {
		return nil, fmt.Errorf("%w: %w", disk.ErrDamaged, missing)
	}
	if err := disk.MakeDir(t.opts.FS, t.opts.Dir); err != nil {
		return nil, err
	}
	partitions := make([]partition, len(t.opts.Fences)+1)
	for i, fence := range t.opts.Fences {
		partitions[i].to, partitions[i+1].from = fence, fence
	}
	v := t.newVersion(partitions, flushHistory{})
	return v, v.manifest(t.damage, 0, nil).save(t.opts.FS, t.opts.Dir)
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
		err = t.current.manifest(t.damage, 0, nil).save(disk.Impatient(t.opts.FS), t.opts.Dir)
	}
	if err != nil && !disk.NoSpace(err) { // or the next flush writes both
		return err
	}
	used := map[string]bool{}
	for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(t.current.files)), maps.Keys(t.damage.lost)) {
		used[tableName(id)] = true
		t.lastID.Store(max(t.lastID.Load(), id))
	}
	names, err := t.opts.FS.List(t.opts.Dir)
	for _, name := range names {
		if isTable(name) && !used[name] {
			err = errors.Join(err, t.opts.FS.Remove(t.opts.path(name)))
		}
	}
	return err
}
