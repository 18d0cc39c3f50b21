package datafile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// ErrNotAnObject is the error of a record that is some other JSON value, or no JSON at all.
var ErrNotAnObject = errors.New("not a JSON object")

// lenient leaves repeated names and bad UTF-8 to later checks, which spoil one record and not the rest of the file.
var lenient = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// JSON yields the objects in text: one a line, indented, or in arrays. None may be longer than bytesMax.
//
// With one object a line, broken JSON spoils only its line. In any other layout nobody
// can tell where the next object begins, so it ends the sequence with an error.
func JSON(text io.Reader, bytesMax int) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		r := newJSONReader(newTape(text, bytesMax))
		for {
			record, err := r.next()
			if err == io.EOF || !yield(record, err) || err != nil {
				return
			}
		}
	}
}

type jsonReader struct {
	tape    *tape
	decoder *jsontext.Decoder
	last    Place
	// ofArrays says that the file began with an array. In any other, a line that begins with [ is a bad one.
	ofArrays bool
	indented bool // an object has had a line break in it
}

func newJSONReader(t *tape) *jsonReader {
	return &jsonReader{tape: t, decoder: jsontext.NewDecoder(t, lenient...)}
}

func (r *jsonReader) next() (Record, error) {
	for {
		kind, outside := r.decoder.PeekKind(), r.decoder.StackDepth() == 0
		if kind == ']' || kind == '[' && outside && (r.ofArrays || r.last == Place{}) {
			if _, err := r.decoder.ReadToken(); err != nil {
				return r.broken(err)
			}
			r.ofArrays = true
			r.tape.takeUpTo(r.decoder.InputOffset())
			continue
		} else if kind != '{' && kind != 0 && outside {
			return r.broken(ErrNotAnObject)
		}
		value, err := r.decoder.ReadValue()
		if err == io.EOF {
			return Record{}, err
		} else if err != nil {
			return r.broken(err)
		}
		r.tape.takeUpTo(r.decoder.InputOffset() - int64(len(value)))
		record := Record{Place: r.place(), Text: r.tape.take(len(value)), InArray: !outside}
		r.indented = r.indented || r.tape.line > record.Line
		if record.Err = CheckText(value); kind != '{' {
			record.Err = ErrNotAnObject
		} else if record.Err == nil {
			record.Object = value
		}
		return record, nil
	}
}

// place numbers the record that begins at the tape's start.
func (r *jsonReader) place() Place {
	if r.last.Before++; r.last.Line != r.tape.line {
		r.last = Place{Line: r.tape.line}
	}
	return r.last
}

// broken returns the line at which the decoder failed as a bad record, or else ends the file.
func (r *jsonReader) broken(cause error) (Record, error) {
	t := r.tape
	t.skip(space)
	start, found := t.line, t.line
	syntax, isSyntax := errors.AsType[*jsontext.SyntacticError](cause)
	if isSyntax {
		found = t.lineAt(syntax.ByteOffset)
	} else if cause != ErrNotAnObject {
		return Record{}, atLine(start, t.err)
	}
	if r.ofArrays || r.indented {
		return Record{}, atLine(found, explainJSON(bytes.TrimLeft(t.kept, ","+space), cause))
	}
	place := r.place()
	text, ok := t.takeLine()
	if !ok {
		return Record{}, atLine(start, t.err)
	} else if string(bytes.TrimSpace(text)) == "{" {
		return Record{}, atLine(found, explainJSON(text, cause))
	} else if found > start { // the decoder took the next line for the rest of this one
		cause = io.ErrUnexpectedEOF
	}
	r.decoder.Reset(t, lenient...)
	return Record{Place: place, Text: text, Err: cmp.Or(CheckText(text), explainJSON(text, cause))}, nil
}

func explainJSON(text []byte, cause error) error {
	syntax, isSyntax := errors.AsType[*jsontext.SyntacticError](cause)
	switch {
	case bytes.IndexByte(text, 0) >= 0:
		return errNUL
	case errors.Is(cause, io.ErrUnexpectedEOF):
		return errors.New("the JSON is cut short")
	case isSyntax && bytes.HasPrefix(text, []byte("{")):
		return fmt.Errorf("the JSON is broken: %w", syntax.Err)
	case isSyntax:
		return fmt.Errorf("%w: %w", ErrNotAnObject, syntax.Err)
	}
	return cause
}

// Fields returns the values in a record's object by their names, as they are spelled. It refuses a repeated name.
func Fields(object []byte) (map[string]jsontext.Value, error) {
	decoder := decoders.Get().(*jsontext.Decoder)
	defer decoders.Put(decoder)
	decoder.Reset(bytes.NewBuffer(object), lenient...)
	if _, err := decoder.ReadToken(); err != nil {
		return nil, err
	}
	fields := map[string]jsontext.Value{}
	for decoder.PeekKind() != '}' {
		token, err := decoder.ReadToken()
		if err != nil {
			return nil, err
		}
		name := token.String()
		value, err := decoder.ReadValue()
		if err != nil {
			return nil, err
		} else if fields[name] != nil {
			return nil, fmt.Errorf("the name %.100q is there twice", name)
		}
		end := int(decoder.InputOffset())
		fields[name] = object[end-len(value) : end]
	}
	return fields, nil
}

var decoders = sync.Pool{New: func() any { return new(jsontext.Decoder) }}
