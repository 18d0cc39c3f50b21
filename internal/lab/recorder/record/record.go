package record

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"io"
	"os"
	"sync"
	"time"
)

// A Recorder collects entries.
type Recorder struct {
	mu      sync.Mutex
	began   time.Time
	entries []*Entry
}

// NewRecorder starts a record's clock.
func NewRecorder() *Recorder { return &Recorder{began: time.Now()} }

// Now is the time of the record.
func (r *Recorder) Now() int64 { return time.Since(r.began).Microseconds() }

// Add ends an entry, unless it has an end, and returns its ID.
func (r *Recorder) Add(e *Entry) int {
	if e.End == 0 {
		e.End = r.Now()
	}
	if e.Start == 0 {
		e.Start = e.End
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries = append(r.entries, e)
	e.ID = len(r.entries)
	return e.ID
}

// Entries gives the record so far.
func (r *Recorder) Entries() []*Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.entries
}

// Save writes gzipped JSON, one entry a line.
func Save(path string, entries []*Entry) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	z, _ := gzip.NewWriterLevel(f, gzip.BestSpeed)
	enc := json.NewEncoder(z)
	for _, e := range entries {
		if err := enc.Encode(e); err != nil {
			return err
		}
	}
	return z.Close()
}

// Load reads what Save wrote.
func Load(path string) ([]*Entry, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(bufio.NewReader(f))
	if err != nil {
		return nil, err
	}
	var entries []*Entry
	for dec := json.NewDecoder(z); ; {
		e := new(Entry)
		if err := dec.Decode(e); err == io.EOF {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
}
