package bulk

import (
	"bufio"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"depotledger.example/depot/internal/cli/datafile"
)

// A waitingList holds the lines whose keys have some values already. Whether those are the input's
// is known only at its end, since a key's lines may lie anywhere. It is kept in files, to bound memory.
type waitingList struct {
	given, waiting *os.File

	mu          sync.Mutex
	givenBuffer *bufio.Writer // of a mark for each value that the input accounts for
	encoder     *gob.Encoder
}

// A waiter is the lines that one key lacks, and the marks of the values that it had.
type waiter struct {
	Key      string
	Document bool
	Places   []datafile.Place
	Values   [][]byte
	Others   []fingerprint
}

// mark stands for a value of a key. The field is zero for a plain value.
func mark(key string, field, value fingerprint) fingerprint {
	return sha256.Sum256(slices.Concat(field[:], value[:], []byte(key)))
}

func (f facts) marks(key string) (marks []fingerprint) {
	for field, values := range f {
		for _, value := range values {
			marks = append(marks, mark(key, field, value))
		}
	}
	return marks
}

func (l line) marks() []fingerprint {
	if l.isDoc {
		return l.fields.marks(l.key)
	}
	return []fingerprint{mark(l.key, fingerprint{}, sha256.Sum256(l.value))}
}

func newWaitingList() (w *waitingList, err error) {
	w = &waitingList{}
	for _, f := range []**os.File{&w.given, &w.waiting} {
		if *f, err = scratchFile(); err != nil {
			w.close()
			return nil, err
		}
	}
	w.givenBuffer, w.encoder = bufio.NewWriterSize(w.given, bufferBytes), gob.NewEncoder(w.waiting)
	return w, nil
}

func (w *waitingList) close() {
	_, _ = w.given.Close(), w.waiting.Close()
}

// asWritten turns a value's mark into the one which says that this run has written it.
func asWritten(m fingerprint) fingerprint { return sha256.Sum256(m[:]) }

// note records that the input has the values of these lines.
func (w *waitingList) note(lines []line) {
	w.record(lines, func(m fingerprint) fingerprint { return m })
}

// noteWritten records that this run is about to write these lines.
func (w *waitingList) noteWritten(lines []line) { w.record(lines, asWritten) }

func (w *waitingList) record(lines []line, as func(fingerprint) fingerprint) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, l := range lines {
		for _, m := range l.marks() {
			m = as(m)
			_, _ = w.givenBuffer.Write(m[:]) // its flush reports a failure
		}
	}
}

// A verdict says where the values that a waiter's key had have come from.
type verdict int

const (
	fromThisRun verdict = iota
	fromACrew           // the input lacks one of them
	// fromEither is for some of the input's own. An earlier run was interrupted, or a crew has removed the others.
	fromEither
)

// add puts lines on the list, with the marks that others gives for each of their keys.
func (w *waitingList) add(lines []line, others func(key string) []fingerprint) error {
	var waiters []*waiter
	byKey := map[string]*waiter{}
	for _, l := range lines {
		if byKey[l.key] == nil {
			byKey[l.key] = &waiter{Key: l.key, Document: l.isDoc, Others: others(l.key)}
			waiters = append(waiters, byKey[l.key])
		}
		entry := byKey[l.key]
		entry.Places, entry.Values = append(entry.Places, l.place), append(entry.Values, l.value)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, entry := range waiters {
		if err := w.encoder.Encode(entry); err != nil {
			return fmt.Errorf("keep a line for later: %w", err)
		}
	}
	return nil
}

// settle calls decided with each waiter's lines, and the verdict on their key.
func (w *waitingList) settle(decided func(lines []line, v verdict) error) error {
	_, err := w.waiting.Seek(0, io.SeekStart)
	if err = errors.Join(err, w.givenBuffer.Flush()); err != nil {
		return err
	}
	for decoder := gob.NewDecoder(w.waiting); ; {
		waiters, err := nextWaiters(decoder)
		if err != nil || len(waiters) == 0 {
			return err
		}
		foreign, err := w.foreign(waiters)
		if err != nil {
			return err
		}
		for _, entry := range waiters {
			if err := decided(entry.lines(), entry.judge(foreign)); err != nil {
				return err
			}
		}
	}
}

func (entry waiter) judge(foreign map[fingerprint]bool) verdict {
	v := fromThisRun
	for _, m := range entry.Others {
		if foreign[asWritten(m)] && foreign[m] {
			return fromACrew
		} else if foreign[asWritten(m)] {
			v = fromEither
		}
	}
	return v
}

// nextWaiters reads as many as a chunk has room for.
func nextWaiters(decoder *gob.Decoder) (waiters []waiter, _ error) {
	for held := 0; held < maxChunkBytes; {
		var entry waiter
		if err := decoder.Decode(&entry); err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		waiters, held = append(waiters, entry), held+lineOverhead*len(entry.Others)
		for _, value := range entry.Values {
			held += len(entry.Key) + len(value) + lineOverhead
		}
	}
	return waiters, nil
}

// foreign returns those marks of the waiters' other values that have not been noted.
func (w *waitingList) foreign(waiters []waiter) (map[fingerprint]bool, error) {
	foreign := map[fingerprint]bool{}
	for _, entry := range waiters {
		for _, m := range entry.Others {
			foreign[m], foreign[asWritten(m)] = true, true
		}
		delete(foreign, mark(entry.Key, root, isObject)) // every line of a document has that
	}
	if _, err := w.given.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	var m fingerprint
	for given := bufio.NewReaderSize(w.given, bufferBytes); ; delete(foreign, m) {
		if _, err := io.ReadFull(given, m[:]); err == io.EOF {
			return foreign, nil
		} else if err != nil {
			return nil, err
		}
	}
}

func (entry waiter) lines() (lines []line) {
	for i, value := range entry.Values {
		lines = append(lines, line{place: entry.Places[i], key: entry.Key, value: value, isDoc: entry.Document})
	}
	return lines
}
