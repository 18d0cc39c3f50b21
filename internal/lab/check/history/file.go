package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// format is the version of the file: gzipped JSON, one Entry a line, the header first.
const format = 1

// Entry is one line of a record. Exactly one field is set.
type Entry struct {
	Header *Header `json:"header,omitempty"`
	Op     *Op     `json:"op,omitempty"`
	Fault  *Fault  `json:"fault,omitempty"`
	Loss   *Loss   `json:"loss,omitempty"`
	Flip   *Flip   `json:"flip,omitempty"`
	Sample *Sample `json:"sample,omitempty"`
	Survey *Survey `json:"survey,omitempty"`
}

// Recorder writes a record as the run goes, and keeps its clock. It is safe for concurrent use.
type Recorder struct {
	began time.Time

	mu      sync.Mutex
	file    *os.File
	zip     *gzip.Writer
	encoder *json.Encoder
	err     error
}

// Create starts a record at path, which must not exist: an old record may be the only evidence of a bug.
func Create(path string, header Header) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, fmt.Errorf("create the record: %w", err)
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // only a bad level fails
	r := &Recorder{began: time.Now(), file: file, zip: zip, encoder: json.NewEncoder(zip)}
	header.Format, header.Began = format, r.began
	r.Add(Entry{Header: &header})
	return r, nil
}

// Now is the time on the run's clock.
func (r *Recorder) Now() Time { return time.Since(r.began) }

// Add appends an entry. Close reports the first failure.
func (r *Recorder) Add(entry Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = r.encoder.Encode(entry)
	}
}

// Close finishes the file.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := errors.Join(r.err, r.zip.Close(), r.file.Close()); err != nil {
		return fmt.Errorf("write the record: %w", err)
	}
	return nil
}

// Load reads a whole record. One that was cut short is an error, since a missing write would look like a bug.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the record: %w", err)
	}
	defer file.Close()
	h, err := decode(file)
	if err != nil {
		return nil, fmt.Errorf("read the record %s: %w", path, err)
	}
	return h, nil
}

func decode(r io.Reader) (*History, error) {
	zip, err := gzip.NewReader(r)
	if err != nil {
		return nil, err
	}
	h := new(History)
	for decoder := json.NewDecoder(zip); ; {
		var entry Entry
		err := decoder.Decode(&entry)
		if errors.Is(err, io.EOF) {
			return h, nil
		}
		if err != nil {
			return nil, err
		}
		h.add(entry)
		if h.Header.Format != format {
			return nil, fmt.Errorf("it has format %d, and this program reads format %d", h.Header.Format, format)
		}
	}
}

func (h *History) add(entry Entry) {
	switch {
	case entry.Header != nil:
		h.Header = *entry.Header
	case entry.Op != nil:
		h.Ops = append(h.Ops, entry.Op)
	case entry.Fault != nil:
		h.Faults = append(h.Faults, entry.Fault)
	case entry.Loss != nil:
		h.Losses = append(h.Losses, entry.Loss)
	case entry.Flip != nil:
		h.Flips = append(h.Flips, entry.Flip)
	case entry.Sample != nil:
		h.Samples = append(h.Samples, entry.Sample)
	case entry.Survey != nil:
		h.Surveys = append(h.Surveys, entry.Survey)
	}
}
