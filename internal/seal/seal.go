// Package seal keeps what was signed. It does no I/O.
//
// A seal is one ordinary batch of two edits. One patches the document with a mark, which is the hash of its content.
// The other puts that content under the same key in a space of its own. That put has no context, and nothing else writes
// there, so a key's seals are siblings which no edit ever replaces.
//
// A seal does not change how documents merge. An edit that the signer had not seen still applies, and a read then finds
// that the document is amended: its content no longer has the hash that it bears. See journal/seals.md.
package seal

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/document"
)

// Prefix starts the stored key of a document's seals. The client's key follows.
const Prefix = "\x03"

// ErrUnsealable refuses to seal a document as it is.
var ErrUnsealable = errors.New("the document cannot be sealed")

// IsKey reports whether a stored key is that of some seals.
func IsKey(stored string) bool { return strings.HasPrefix(stored, Prefix) }

// KeyOf returns the stored key of a document's seals, given the document's.
func KeyOf(stored string) string { return Prefix + strings.TrimPrefix(stored, document.Prefix) }

// A Seal is what was signed, and where and when. Its version names the signer. A salvage keeps that name, but gives the
// version a new member and a new time, so those are here.
type Seal struct {
	Member string         `json:"member"`
	Time   int64          `json:"time"` // in Unix milliseconds
	Doc    jsontext.Value `json:"doc"`  // as Content gives it
}

// Encode returns the value that keeps s.
func (s Seal) Encode() ([]byte, error) {
	value, err := json.Marshal(s)
	if err == nil && len(value) > document.BytesMax {
		err = fmt.Errorf("%w: a seal, with the whole document as JSON, may have %d bytes", document.ErrTooLarge, document.BytesMax)
	}
	return value, err
}

// Parse reads what Encode wrote.
func Parse(value []byte) (s Seal, err error) {
	if err = json.Unmarshal(value, &s); err == nil && s.Doc.Kind() != '{' {
		err = errors.New("a seal has no document")
	}
	return s, err
}

// TimeOf returns the Time of an encoded seal, or zero. It does not read the document.
func TimeOf(value []byte) (ms int64) {
	for name, member := range document.Members(value) {
		if name == "time" {
			ms, _ = strconv.ParseInt(string(member), 10, 64)
			break
		}
	}
	return ms
}

// Content returns a JSON object without any mark, spelled so that equal documents are equal bytes.
func Content(doc []byte) []byte {
	content, _ := split(doc)
	return content
}

// split is Content, and also returns the mark that it has left out, or "".
func split(doc []byte) (content []byte, mark string) {
	content = append(make([]byte, 0, len(doc)), '{')
	for name, value := range document.Members(doc) {
		if name == document.MarkField {
			if text, isMark := document.ParseMark(value); isMark {
				mark = text
				continue
			}
		}
		if len(content) > 1 {
			content = append(content, ',')
		}
		content, _ = jsontext.AppendQuote(content, name) // it has been parsed as UTF-8
		content = append(append(content, ':'), value...)
	}
	return []byte(document.Canonical(append(content, '}'))), mark
}

// Mark returns that of some content.
func Mark(content []byte) string {
	sum := sha256.Sum256(content)
	return document.MarkPrefix + hex.EncodeToString(sum[:])
}

// Marked returns a patch from [document.CheckPatch] that also writes the mark of some content.
func Marked(patch, content []byte) []byte {
	others := string(patch[1 : len(patch)-1])
	if others != "" {
		others += ","
	}
	return fmt.Appendf(nil, "{%s%q:%q}", others, document.MarkField, Mark(content))
}

// NamesMark reports whether a JSON object has a member where a mark would go.
func NamesMark(object []byte) bool {
	for name := range document.Members(object) {
		if name == document.MarkField {
			return true
		}
	}
	return false
}
