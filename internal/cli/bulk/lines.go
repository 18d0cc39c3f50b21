package bulk

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
)

const (
	// escapeFactor is how much JSON can swell a byte: "\u0000".
	escapeFactor = 6
	maxLineBytes = escapeFactor*(client.MaxKeyBytes+client.MaxValueBytes) + 4096

	// A chunk ends where the key changes, so that one worker sees all of a key's
	// siblings. Only a key with more than maxChunkBytes of them is split.
	chunkBytes    = 1 << 20
	maxChunkBytes = 32 << 20
	// lineOverhead is counted for every line, so that empty values fill a chunk too.
	lineOverhead = 64
)

// A line is one value to import, or some fields of a document.
type line struct {
	number int64
	key    string
	value  []byte
	fields facts // if it is a document's
}

func (l line) bytes() int { return len(l.key) + len(l.value) + lineOverhead }

// readChunks parses r and emits its lines in chunks, all those before a bad one
// included, until emit returns false.
func readChunks(r io.Reader, emit func([]line) bool) (err error) {
	scanner := bufio.NewScanner(r)
	scanner.Buffer(make([]byte, bufferBytes), maxLineBytes)
	var chunk []line
	var held int
	number := int64(1)
	for ; scanner.Scan(); number++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		l := line{number: number}
		if err = l.parse(scanner.Bytes()); err != nil {
			break
		}
		full := len(chunk) >= client.MaxBatchOps || held >= chunkBytes
		if full && l.key != chunk[len(chunk)-1].key || held >= maxChunkBytes {
			if !emit(chunk) {
				return nil
			}
			chunk, held = nil, 0
		}
		chunk, held = append(chunk, l), held+l.bytes()
	}
	if len(chunk) > 0 {
		emit(chunk)
	}
	if scanner.Err() != nil { // A failed read also leaves a cut line, which is not the cause.
		err = scanner.Err()
	}
	if errors.Is(err, bufio.ErrTooLong) {
		err = errors.New("too long: a value may have 1 MiB")
	}
	if err != nil {
		return fmt.Errorf("line %d: %w", number, err)
	}
	return nil
}

// An exactString refuses half of a surrogate pair, which a string would quietly turn into another character.
type exactString string

func (s *exactString) UnmarshalJSON(quoted []byte) error {
	text, err := jsontext.AppendUnquote(nil, quoted)
	*s = exactString(text)
	return err
}

// parse takes a string "value" as its text, and any other JSON as it is spelled.
func (l *line) parse(text []byte) (err error) {
	var fields struct {
		Key    exactString     `json:"key"`
		Value  json.RawMessage `json:"value"`
		Binary *[]byte         `json:"value_base64"`
		Doc    json.RawMessage `json:"doc"`
	}
	if !utf8.Valid(text) {
		return errors.New(`not UTF-8: put binary values in "value_base64"`)
	}
	if err := json.Unmarshal(text, &fields); err != nil {
		return fmt.Errorf(`not a {"key", "value"} object: %w`, err)
	}
	hasValue := len(fields.Value) > 0 && string(fields.Value) != "null"
	switch {
	case fields.Key == "" || len(fields.Key) > client.MaxKeyBytes || strings.ContainsFunc(string(fields.Key), unicode.IsControl):
		return errors.New(`"key" must be 1 to 1,024 bytes with no control characters`)
	case fields.Doc != nil && !hasValue && fields.Binary == nil:
		l.value, l.fields = fields.Doc, facts{}
		err = l.fields.addDocument(fields.Doc)
	case hasValue == (fields.Binary != nil) || fields.Doc != nil:
		return errors.New(`needs one of "value" and "value_base64", or else "doc"`)
	case !hasValue:
		l.value = *fields.Binary
	case fields.Value[0] == '"':
		var s exactString
		err = json.Unmarshal(fields.Value, &s)
		l.value = []byte(s)
	default:
		l.value = fields.Value
	}
	if len(l.value) > client.MaxValueBytes {
		return fmt.Errorf("the value has %d bytes, and may have 1 MiB", len(l.value))
	}
	l.key = string(fields.Key)
	return err
}
