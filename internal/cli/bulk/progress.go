package bulk

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"
)

// progressKept is how long the progress of a file lasts after its last import.
const progressKept = 90 * 24 * time.Hour

const (
	savedName     = "saved"
	flightPattern = "flight-*.json"
	idBytes       = 8
)

// A lineID stands for a line's key and value, wherever in its file the line is.
type lineID uint64

func idOf(l line) lineID {
	hash := xxhash.New()
	_, _ = hash.WriteString(l.key)
	_, _ = hash.Write([]byte{0}) // which no key has
	_, _ = hash.Write(l.value)
	return lineID(hash.Sum64())
}

// Progress remembers which lines of one file a cluster has had. A deleted record leaves no trace once it is trimmed,
// so nothing else can tell a later run that a missing record may have been deleted.
//
// It is a folder. The file "saved" lists the lines' IDs, and is only appended to. A batch has a file of its own from
// before it is sent until its outcome is known, so a run that is killed leaves no line unaccounted for.
// A nil Progress remembers nothing.
type Progress struct {
	dir     string
	saved   *os.File
	earlier []lineID // sorted: what earlier runs have saved
	inDoubt []lineID // sorted: what they sent, and may have saved
}

// OpenProgress opens the progress of a file's imports into a cluster, under a folder that holds that of all files.
// It deletes any that has not been used for progressKept.
func OpenProgress(root, cluster, file string) (*Progress, error) {
	name := sha256.Sum256([]byte(cluster + "\x00" + filepath.Base(file)))
	p := &Progress{dir: filepath.Join(root, fmt.Sprintf("%x", name[:16]))}
	if err := errors.Join(deleteStale(root), os.MkdirAll(p.dir, 0o700)); err != nil {
		return nil, err
	}
	path := filepath.Join(p.dir, savedName)
	ids, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if torn := len(ids) % idBytes; torn > 0 {
		if err := os.Truncate(path, int64(len(ids)-torn)); err != nil {
			return nil, err
		}
	}
	p.earlier = make([]lineID, len(ids)/idBytes)
	for i := range p.earlier {
		p.earlier[i] = lineID(binary.LittleEndian.Uint64(ids[i*idBytes:]))
	}
	slices.Sort(p.earlier)
	if p.saved, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
		return nil, err
	} else if err := os.Chtimes(p.dir, time.Time{}, time.Now()); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func deleteStale(root string) error {
	entries, _ := os.ReadDir(root) // there is none before the first import
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > progressKept {
			if err := os.RemoveAll(filepath.Join(root, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close makes the progress durable.
func (p *Progress) Close() error {
	if p == nil {
		return nil
	}
	return errors.Join(p.saved.Sync(), p.saved.Close())
}

// had reports whether an earlier run saved a line, or found it there.
func (p *Progress) had(id lineID) bool {
	if p == nil {
		return false
	}
	_, found := slices.BinarySearch(p.earlier, id)
	return found
}

// A history is what earlier runs did with a line.
type history uint8

const (
	neverSaved history = iota
	wasSaved
	maybeSaved
)

func (p *Progress) historyOf(id lineID) history {
	if p == nil {
		return neverSaved
	} else if p.had(id) {
		return wasSaved
	} else if _, found := slices.BinarySearch(p.inDoubt, id); found {
		return maybeSaved
	}
	return neverSaved
}

// note records that the cluster has some lines.
func (p *Progress) note(ids []lineID) error {
	if p == nil {
		return nil
	}
	var encoded []byte
	for _, id := range ids {
		if !p.had(id) {
			encoded = binary.LittleEndian.AppendUint64(encoded, uint64(id))
		}
	}
	if _, err := p.saved.Write(encoded); err != nil {
		return fmt.Errorf("record the import's progress: %w", err)
	}
	return nil
}

// A flight is a batch that is on its way.
type flight struct {
	Lines  []lineID
	Docs   []string // the documents that it makes
	Fields []string // the top-level fields of any of those
	Values []string // the keys that it gives their first value
}

// depart records a batch before it is sent, and returns the name for arrive.
func (p *Progress) depart(f flight) (name string, err error) {
	if p == nil {
		return "", nil
	}
	name = filepath.Join(p.dir, "flight-"+rand.Text()+".json")
	if err := renameio.WriteFile(name, spell(f), 0o600); err != nil {
		return "", fmt.Errorf("record the import's progress: %w", err)
	}
	return name, nil
}

// arrive records the outcome of a batch.
func (p *Progress) arrive(name string, f flight, landed bool) error {
	if p == nil {
		return nil
	} else if landed {
		if err := errors.Join(p.note(f.Lines), p.saved.Sync()); err != nil {
			return err
		}
	}
	return os.RemoveAll(name)
}

// settle reads the batches whose outcome earlier runs did not learn. The lines of a batch that may have landed are
// in doubt, and its file stays until they are all known to be saved. A trial deletes no file.
func (p *Progress) settle(trial bool, mayHaveLanded func(flight) (bool, error)) error {
	if p == nil {
		return nil
	}
	names, err := fs.Glob(os.DirFS(p.dir), flightPattern)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := filepath.Join(p.dir, name)
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var f flight
		if err := json.Unmarshal(text, &f); err != nil {
			return fmt.Errorf("%s is damaged, and may be deleted: %w", path, err)
		}
		unsure := slices.DeleteFunc(slices.Clone(f.Lines), p.had)
		inDoubt := len(unsure) > 0
		if inDoubt {
			inDoubt, err = mayHaveLanded(f)
		}
		if err == nil && !inDoubt && !trial {
			err = os.RemoveAll(path)
		}
		if err != nil {
			return err
		} else if inDoubt {
			p.inDoubt = append(p.inDoubt, unsure...)
		}
	}
	slices.Sort(p.inDoubt)
	return nil
}
