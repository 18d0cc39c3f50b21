// Package disk is what the log, the store and the node share about files: how
// a small one is replaced atomically, and what happens when space runs out.
package disk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/storage/vfs"
)

// ErrDamaged marks stored bytes that are not the ones that were written.
var ErrDamaged = errors.New("stored data is damaged")

// TempSuffix ends the name of a file that was not yet complete.
const TempSuffix = ".tmp"

// SyncDir makes the creations, renames and removals in dir durable.
func SyncDir(files vfs.FS, dir string) error {
	d, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir durably creates dir and any missing parents.
func MakeDir(files vfs.FS, dir string) error {
	parent := files.PathDir(dir)
	if parent != dir && !Exists(files, parent) {
		if err := MakeDir(files, parent); err != nil {
			return err
		}
	}
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(files, parent)
}

// RemoveAll durably removes a file or a folder, if it exists.
func RemoveAll(files vfs.FS, path string) error {
	if !Exists(files, path) {
		return nil
	}
	if err := files.RemoveAll(path); err != nil {
		return err
	}
	return SyncDir(files, files.PathDir(path))
}

// RemoveGently is RemoveAll for a folder of large files, whose pages and blocks
// take the file system seconds to free. The log's syncs would wait behind that.
// Once ctx has ended, it hurries.
func RemoveGently(ctx context.Context, files vfs.FS, dir string) error {
	const restSlices = 8
	var task budget.Task
	names, _ := files.List(dir) // RemoveAll meets the same troubles, and reports them
	for _, name := range names {
		if task.Due() {
			task.Rest(ctx, restSlices*budget.Slice)
		}
		_ = files.Remove(files.PathJoin(dir, name))
	}
	return RemoveAll(files, dir)
}

// Exists reports whether path may exist: only a definite "no" is false.
func Exists(files vfs.FS, path string) bool {
	_, err := files.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// ReadFile returns the whole of a file, as the disk has it. Small files are read again only to check them.
func ReadFile(files vfs.FS, path string) ([]byte, error) {
	f, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	vfs.Uncache(f)
	return io.ReadAll(f)
}

// Replace gives path what fill writes. A crash leaves the old file or the new.
func Replace(files vfs.FS, path string, fill func(io.Writer) error) error {
	f, err := files.Create(path + TempSuffix)
	if err != nil {
		return err
	}
	if err := errors.Join(fill(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := files.Rename(path+TempSuffix, path); err != nil {
		return err
	}
	return SyncDir(files, files.PathDir(path))
}

// WriteFile is Replace for bytes in hand. Writing may scramble them.
func WriteFile(files vfs.FS, path string, data []byte) error {
	return Replace(files, path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// firstFormat is the version of a file whose meaning has never changed.
const firstFormat = 1

// A stateFile is the JSON around a saved state.
type stateFile struct {
	Format   int             `json:"format"`
	Checksum uint32          `json:"checksum"`
	State    json.RawMessage `json:"state"`
}

// checksum covers the format too, so that a damaged number is not taken for another version's.
func checksum(format int, state []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(fmt.Append(nil, format)), crc32.IEEETable, state)
}

// Save atomically replaces path with state, as checksummed JSON.
func Save(files vfs.FS, path string, state any) error { return SaveAs(files, path, firstFormat, state) }

// SaveAs is Save in a later format, which older binaries will refuse.
func SaveAs(files vfs.FS, path string, format int, state any) error {
	data, err := Encode(format, state)
	if err != nil {
		return err
	}
	return WriteFile(standIns{files}, path, data)
}

// Encode returns what SaveAs writes.
func Encode(format int, state any) ([]byte, error) {
	body, err := json.Marshal(state)
	if err != nil {
		return nil, err
	}
	return json.Marshal(stateFile{format, checksum(format, body), body})
}

// Load reads what Save wrote.
func Load(files vfs.FS, path string, state any) error {
	return LoadUpTo(files, path, firstFormat, state)
}

// LoadUpTo reads what SaveAs wrote, in that format or an earlier one.
func LoadUpTo(files vfs.FS, path string, format int, state any) error {
	var data []byte
	err := Insist(files, path, func() (err error) { data, err = ReadFile(standIns{files}, path); return err })
	if Unreadable(err) {
		return fmt.Errorf("%s: %w: %w", path, ErrDamaged, err)
	} else if err != nil {
		return err
	}
	var f stateFile
	if err := json.Unmarshal(data, &f); err == nil && len(f.State) > 0 && f.Checksum == crc32.ChecksumIEEE(f.State) {
		return fmt.Errorf("%s has the format of an earlier version, which this one does not read", path)
	} else if err != nil || f.Checksum != checksum(f.Format, f.State) {
		return fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	if f.Format < firstFormat || f.Format > format {
		return fmt.Errorf("%s has format %d, and this version reads only up to %d", path, f.Format, format)
	}
	if json.Unmarshal(f.State, state) != nil {
		return fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	return nil
}
