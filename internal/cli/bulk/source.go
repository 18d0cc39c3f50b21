package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/datafile"
	"depotledger.example/depot/internal/sheet"
)

const (
	// escapeFactor is how much JSON can swell a byte: "\u0000".
	escapeFactor = 6
	maxLineBytes = escapeFactor*(client.MaxKeyBytes+client.MaxValueBytes) + 4096

	// A chunk ends where the key changes, so that one worker sees all of a key's
	// siblings. Only a key with more than maxChunkBytes of them is split.
	// A chunk must cross the line within one attempt's timeout, which this does at about 200 kbit/s.
	chunkBytes    = 512 << 10
	maxChunkBytes = 32 << 20
)

// A source turns a file into lines.
type source struct {
	opts Options
	// reject is told of each bad record. If it returns an error, reading stops there.
	reject func(place datafile.Place, text []byte, why error) error

	seen             *seenKeys // only with a template, where a key may come once
	isCSV            bool
	nulls            int64
	firstNull        string
	firstLost, cutAt int64 // as in a Tally
}

// readChunks emits a file's lines in chunks, all those before an error included, until emit returns false.
func (s *source) readChunks(file io.Reader, emit func([]line) bool) error {
	var chunk []line
	var held int
	err := s.readLines(file, func(l line) bool {
		full := len(chunk) >= client.MaxBatchOps || held >= chunkBytes
		if full && l.key != chunk[len(chunk)-1].key || held >= maxChunkBytes {
			wanted := emit(chunk)
			if chunk, held = nil, 0; !wanted {
				return false
			}
		}
		chunk, held = append(chunk, l), held+l.bytes()
		return true
	})
	if len(chunk) > 0 {
		emit(chunk)
	}
	return err
}

func (s *source) readLines(file io.Reader, emit func(line) bool) error {
	records, err := s.records(file)
	if err != nil {
		return err
	}
	if s.opts.Key != nil {
		if s.seen, err = newSeenKeys(); err != nil {
			return err
		}
		defer s.seen.close()
	}
	for record, err := range parseAll(records, s.parse) {
		if err != nil {
			return err
		}
		if record.MayBeCut {
			s.cutAt = record.Line
		}
		err := s.note(record)
		if _, failed := errors.AsType[scratchError](err); failed {
			return err
		} else if errors.Is(err, errOnlyANote) {
			continue
		} else if err != nil {
			if err := s.reject(record.Place, record.Text, err); err != nil {
				return err
			}
		} else if !emit(record.line) {
			break
		}
	}
	return nil
}

// ErrNumbersInJSON refuses an option that would have no effect.
var ErrNumbersInJSON = errors.New("--number is for a CSV, and this file is JSON, whose values keep their types")

func (s *source) records(file io.Reader) (iter.Seq2[datafile.Record, error], error) {
	text, err := datafile.Text(file)
	if err != nil {
		return nil, err
	}
	switch start, _ := text.Peek(sheet.BeginsBytes); { // whatever reads the file meets any error again
	case sheet.HasOtherDelimiter(start):
		return nil, ErrSheetDelimiter
	case s.opts.Key == nil && sheet.Begins(start):
		return sheetRecords(text), nil
	case sheet.Begins(start) && !bytes.ContainsAny(start[:min(len(start), len(`"key"`)+1)], "\r\n"): // a lone column "key" may be any file's
		return nil, ErrSheetHasKeys
	case s.opts.Key != nil && (s.opts.Delimiter != 0 || !datafile.StartsAsJSON(text)):
		csv := datafile.CSVOptions{Delimiter: s.opts.Delimiter, Required: s.opts.Key.fields, Numbers: s.opts.Numbers, KeepTotals: s.opts.KeepTotals, KeepHeaders: s.opts.KeepHeaders}
		csv.DecimalPoint = s.opts.DecimalPoint
		s.isCSV = true
		return datafile.CSV(text, maxLineBytes, csv), nil
	case len(s.opts.Numbers) > 0:
		return nil, ErrNumbersInJSON
	}
	return datafile.JSON(text, maxLineBytes), nil
}

// A scratchError is a failure of a temporary file, and no fault of the record that met it.
type scratchError struct{ error }

// parse may be called for several records at once.
func (s *source) parse(record *parsed) {
	var err error
	l := &record.line
	l.place, l.isRow = record.Place, s.isCSV
	switch {
	case s.opts.Key == nil && record.Line == 1 && errors.Is(record.Err, datafile.ErrNotAnObject):
		err = fmt.Errorf("%w. For a CSV, give --key, as in --key 'part/{serial}'", record.Err)
	case record.Err != nil:
		err = record.Err
	case s.opts.Key == nil: // an export must come back whole, with any U+FFFD that was stored
		err = l.parseExported(record.Object)
	case datafile.HasLostCharacter(record.Text):
		err = fmt.Errorf("%w. Put the character back, or take the mark out", datafile.ErrLostCharacter)
	default:
		err = l.parseWhole(record.Object, s.opts.Key)
	}
	if record.fault = err; err == nil && l.isDoc {
		record.nulls, record.fault = inspect(l.value)
	}
	if len(record.nulls) > 0 { // or a schema would be asked about them
		l.value = facts{}.lacking("", l.value)
	}
}

// note is given the records in their order, and returns what is wrong with each.
func (s *source) note(record *parsed) error {
	if record.fault != nil {
		return record.fault
	} else if s.seen != nil {
		if err := s.checkUnique(record.line); err != nil {
			return err
		}
	} else if s.firstLost == 0 && datafile.HasLostCharacter(record.Text) {
		s.firstLost = record.Line
	}
	if s.nulls == 0 && len(record.nulls) > 0 {
		s.firstNull = fmt.Sprintf("%.100q on %v", record.nulls[0], record.Place)
	}
	s.nulls += int64(len(record.nulls))
	return nil
}

func (s *source) checkUnique(l line) error {
	if earlier, err := s.seen.add(l.key, l.place.Line); err != nil {
		return scratchError{fmt.Errorf("look for duplicate keys: %w", err)}
	} else if earlier != 0 {
		return fmt.Errorf("the key %q is a duplicate: line %d has it too", l.key, earlier)
	}
	return nil
}
