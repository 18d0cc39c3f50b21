package bulk

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/datafile"
	"depotledger.example/depot/internal/document"
)

// lineOverhead is counted for every line, so that empty values fill a chunk too.
const lineOverhead = 64

// A line is one value to import, or some fields of a document.
type line struct {
	place datafile.Place
	key   string
	value []byte
	// whole is the value as the file has it, if some fields have been taken out.
	whole []byte
	isDoc bool
	// increments names those that went into the counts of an exported document.
	increments string
	// isRow says that it is of a CSV.
	isRow bool
	// contests says that a document's line would conflict with a value that the input lacks.
	contests bool
	// ifAbsent says that a value may be written only while its key has none.
	ifAbsent bool
	id       lineID
	// history keeps it from making its key again, if an earlier run may have saved it.
	history history
	// makesKey says that its key had nothing when it was planned.
	makesKey bool
	// fields are a document's. They are found only if it must be compared with the replica's.
	fields facts
}

func (l line) bytes() int { return len(l.key) + len(l.value) + lineOverhead }

// parseWhole makes a document of a whole object.
func (l *line) parseWhole(object []byte, template *KeyTemplate) error {
	key, err := template.keyOf(object)
	if err != nil {
		return err
	}
	return cmp.Or(l.setKey(key), l.setDocument(object))
}

// errOnlyANote says that a line has nothing to import, and is not wrong.
var errOnlyANote = errors.New("it has only a note")

// exportedNames are those that a line of an export may have.
var exportedNames = []string{"key", "value", "value_base64", "doc", "increments", "note", "may_be_deleted"}

// parseExported reads an object of the form that Export writes. It takes
// a string "value" as its text, and any other JSON as it is spelled.
func (l *line) parseExported(object []byte) error {
	fields, err := exportedFields(object)
	if err != nil {
		return err
	}
	key, err := unquote(fields, "key")
	if err != nil {
		return err
	} else if err := l.setKey(string(key)); err != nil {
		return err
	}
	noted := fields["note"] != nil // which is for whoever reads the list that a salvage makes
	delete(fields, "note")
	if fields["increments"] != nil && fields["doc"] != nil {
		increments, err := unquote(fields, "increments")
		if err != nil {
			return err
		}
		l.increments = string(increments)
		delete(fields, "increments")
	}
	switch value := fields["value"]; {
	case fields["may_be_deleted"] != nil:
		return errors.New(`the cluster may have deleted or replaced this value: check it, and remove "may_be_deleted" to import it`)
	case noted && len(fields) == 1:
		return errOnlyANote
	case len(fields) != 2:
		return errors.New(`needs one of "value" and "value_base64", or else "doc"`)
	case fields["doc"] != nil:
		return l.setDocument(fields["doc"])
	case value == nil:
		if l.value, err = unquote(fields, "value_base64"); err == nil {
			l.value, err = base64.StdEncoding.AppendDecode(nil, l.value)
		}
	case value.Kind() == '"':
		l.value, err = unquote(fields, "value")
	default:
		l.value = bytes.Clone(value)
	}
	if err != nil {
		return err
	}
	return l.checkSize()
}

// exportedFields returns an object's fields by their names in lower case, less those that
// are null. It refuses one that would be dropped: under another name, or under one name twice.
func exportedFields(object []byte) (map[string]jsontext.Value, error) {
	spelled, err := datafile.Fields(object)
	if err != nil {
		return nil, err
	}
	fields := map[string]jsontext.Value{}
	for _, name := range slices.Sorted(maps.Keys(spelled)) {
		lower := strings.ToLower(name)
		if !slices.Contains(exportedNames, lower) {
			return nil, fmt.Errorf(`the field %.100q would be dropped: put it in "doc", or give --key to keep whole objects`, name)
		} else if fields[lower] != nil {
			return nil, fmt.Errorf("the name %q is there twice, in different cases", lower)
		}
		fields[lower] = spelled[name]
	}
	maps.DeleteFunc(fields, func(_ string, value jsontext.Value) bool { return value.Kind() == 'n' })
	return fields, nil
}

// unquote refuses half of a surrogate pair, which other decoders quietly turn into another character.
func unquote(fields map[string]jsontext.Value, name string) ([]byte, error) {
	if fields[name].Kind() != '"' {
		return nil, fmt.Errorf("%q must be a string", name)
	}
	text, err := jsontext.AppendUnquote(nil, fields[name])
	if err != nil {
		return nil, fmt.Errorf("%q has half of a character: %w", name, err)
	}
	return text, nil
}

func (l *line) setKey(key string) error {
	if key == "" || len(key) > client.MaxKeyBytes || strings.ContainsFunc(key, unicode.IsControl) {
		return fmt.Errorf("the key must be 1 to 1,024 bytes with no control characters, and is %.100q", key)
	}
	l.key = key
	return nil
}

// setDocument refuses a bad patch, or the member would refuse the good lines beside it.
// One with too many fields is left for the member to refuse, so that the import goes on past it.
func (l *line) setDocument(doc []byte) (err error) {
	if !bytes.HasPrefix(doc, []byte("{")) {
		return errors.New(`"doc" must be an object`)
	}
	l.isDoc = true
	if l.value, err = document.CheckPatch(doc); errors.Is(err, document.ErrBadPatch) {
		return err
	} else if err != nil {
		l.value = bytes.Clone(doc)
	}
	return l.checkSize()
}

func (l *line) checkSize() error {
	if len(l.value) > client.MaxValueBytes {
		return fmt.Errorf("the value has %d bytes, and may have 1 MiB", len(l.value))
	}
	return nil
}

// inspect returns the paths of a document's null fields, which a replica does not keep.
// It refuses an increment, which would count again each time that the file is imported.
func inspect(doc []byte) (nulls []jsontext.Pointer, _ error) {
	if bytes.IndexByte(doc, '$') < 0 && bytes.IndexByte(doc, '\\') < 0 && !bytes.Contains(doc, []byte("null")) {
		return nil, nil
	}
	for decoder := jsontext.NewDecoder(bytes.NewBuffer(doc)); ; {
		if decoder.PeekKind() == '[' { // an array is one value, kept as it is
			if err := decoder.SkipValue(); err != nil {
				return nil, err
			}
			continue
		}
		token, err := decoder.ReadToken()
		if err != nil || decoder.StackDepth() == 0 {
			return nulls, err
		}
		_, read := decoder.StackIndex(decoder.StackDepth())
		if token.Kind() == 'n' {
			nulls = append(nulls, decoder.StackPointer())
		} else if isName := read%2 == 1; isName && strings.HasPrefix(token.String(), "$") {
			return nil, fmt.Errorf("the name %.100q begins with $", token.String())
		}
	}
}
