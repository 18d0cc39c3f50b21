package bulk

import (
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"unicode/utf8"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/datafile"
)

// A rejectsFile has a line of JSON for each record that was left out, with its text, so that it can be put right.
type rejectsFile struct {
	mu      sync.Mutex
	encoder *json.Encoder
}

func newRejectsFile(w io.Writer) *rejectsFile {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return &rejectsFile{encoder: encoder}
}

func (f *rejectsFile) add(place datafile.Place, text []byte, why error) error {
	entry := struct {
		Line   int64  `json:"line"`
		Error  string `json:"error"`
		Text   string `json:"text,omitempty"`
		Binary []byte `json:"text_base64,omitempty"`
	}{Line: place.Line, Error: why.Error()}
	if utf8.Valid(text) {
		entry.Text = string(text)
	} else {
		entry.Binary = text
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.encoder.Encode(entry); err != nil {
		return fmt.Errorf("set %v aside: %w", place, err)
	}
	return nil
}

// rejectBad deals with a record that cannot be read. It stops the import, unless that sets such records aside or is only a trial.
func (im *importer) rejectBad(place datafile.Place, text []byte, why error) error {
	if im.rejects != nil {
		return im.setAside(place, text, why)
	}
	why = fmt.Errorf("%v: %w", place, why)
	if !im.opts.DryRun {
		return why
	}
	im.refused.add(why)
	return nil
}

// rejectRefused deals with a line that the replica has refused. The import goes on.
func (im *importer) rejectRefused(l line, why error) error {
	if im.rejects == nil {
		im.refused.add(fmt.Errorf("%v, of %s: %w", l.place, l.key, why))
		return nil
	}
	if l.whole != nil {
		l.value = l.whole
	}
	text := l.value // its own text is not kept, so it is spelled as this import would read it
	if !l.isDoc {
		text = spell(valueLine{l.key, client.NewJSONValue(l.value)})
	} else if im.opts.Key == nil {
		text = spell(documentLine{l.key, l.value, l.increments})
	}
	return im.setAside(l.place, text, why)
}

func (im *importer) setAside(place datafile.Place, text []byte, why error) error {
	im.add(Tally{Rejected: 1})
	return im.rejects.add(place, text, why)
}
