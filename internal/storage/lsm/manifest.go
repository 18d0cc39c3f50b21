package lsm

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	manifestName = "MANIFEST"
	// manifestFormat must rise with that of the tables, or an older binary takes them for damage.
	manifestFormat = 4
)

// A manifest is a version on the disk. Replacing it is the only way in which
// the durable tree changes, so a crash leaves some version, whole.
type manifest struct {
	Note []byte
	// Past and the pieces' ages only save reading. An older binary drops them, and all then seems new.
	Past       []byte `json:",omitempty"`
	Partitions []savedPartition
}

type savedPartition struct {
	From   []byte
	Pieces []savedPiece
}

// The bounds of a savedPiece are left out where they are its table's.
type savedPiece struct {
	Table    uint64
	Stamp    sstable.Stamp
	Age      uint64 `json:",omitempty"` // the note's tally, less the table's
	From, To []byte `json:",omitempty"`
}

func tableName(id uint64) string { return fmt.Sprintf("%06d%s", id, disk.TableSuffix) }

func (t *Tree) path(name string) string { return t.opts.FS.PathJoin(t.opts.Dir, name) }

// save makes v what dir holds. Its tables must be there, and synced.
func (v *version) save(files vfs.FS, dir string) error {
	m := manifest{Note: v.note, Past: v.past}
	for _, p := range v.partitions {
		saved := savedPartition{From: p.from}
		for _, piece := range p.pieces {
			s, whole := savedPiece{Table: piece.file.id, Stamp: piece.file.Stamp(), Age: less(v.tally, piece.file.tally)}, piece.file.span()
			if !bytes.Equal(piece.from, whole.from) || !bytes.Equal(piece.to, whole.to) {
				s.From, s.To = piece.from, piece.to
			}
			saved.Pieces = append(saved.Pieces, s)
		}
		m.Partitions = append(m.Partitions, saved)
	}
	// The manifest must not outlive, in a power cut, the names of its tables.
	if err := disk.SyncDir(files, dir); err != nil {
		return err
	}
	return disk.SaveAs(files, files.PathJoin(dir, manifestName), manifestFormat, m)
}

// load returns the version on the disk, or makes the first.
func (t *Tree) load() (*version, error) {
	var m manifest
	err := disk.LoadUpTo(t.opts.FS, t.path(manifestName), manifestFormat, &m)
	if errors.Is(err, fs.ErrNotExist) {
		return t.create(err)
	} else if err != nil {
		return nil, err
	}
	if len(m.Partitions) == 0 || !slices.IsSortedFunc(m.Partitions, func(p, q savedPartition) int { return cmp.Or(bytes.Compare(p.From, q.From), -1) }) {
		return nil, fmt.Errorf("%s lists no partitions in rising order: %w", t.path(manifestName), disk.ErrDamaged)
	}
	files, a := map[uint64]*file{}, annals{m.Note, m.Past, t.tally(m.Note)}
	partitions := make([]partition, len(m.Partitions))
	for i, saved := range m.Partitions {
		p := &partitions[i]
		if p.from = saved.From; i+1 < len(partitions) {
			p.to = m.Partitions[i+1].From
		}
		var pieces []piece
		for _, s := range saved.Pieces {
			if files[s.Table] == nil {
				f, err := t.openSaved(s)
				if err != nil {
					for _, f := range files {
						_ = f.Close()
					}
					return nil, err
				}
				files[s.Table], f.tally = f, less(a.tally, s.Age)
			}
			pieces = append(pieces, newPiece(files[s.Table], files[s.Table].span().within(span{s.From, s.To})))
		}
		*p = p.with(pieces...)
	}
	return t.newVersion(partitions, a), nil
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
	v := t.newVersion(partitions, annals{})
	return v, v.save(t.opts.FS, t.opts.Dir)
}

func isTable(name string) bool { return strings.HasSuffix(name, disk.TableSuffix) }

func (t *Tree) openFile(id uint64) (*file, error) {
	opened, err := sstable.Open(t.opts.FS, t.path(tableName(id)))
	return &file{Table: opened, id: id}, err
}

func (t *Tree) openSaved(s savedPiece) (*file, error) {
	f, err := t.openFile(s.Table)
	if err == nil && f.Stamp() != s.Stamp {
		return nil, errors.Join(fmt.Errorf("%s is not the table that was written there: %w", t.path(tableName(s.Table)), disk.ErrDamaged), f.Close())
	}
	return f, err
}

// sweep removes the tables that a crash left behind.
func (t *Tree) sweep() error {
	// The manifest that was read may not yet be the one that a power cut would leave.
	if err := disk.SyncDir(t.opts.FS, t.opts.Dir); err != nil {
		return err
	}
	used := map[string]bool{}
	for id := range t.current.files {
		used[tableName(id)] = true
		t.lastID.Store(max(t.lastID.Load(), id))
	}
	names, err := t.opts.FS.List(t.opts.Dir)
	for _, name := range names {
		if isTable(name) && !used[name] {
			err = errors.Join(err, t.opts.FS.Remove(t.path(name)))
		}
	}
	return err
}
