package document

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// A kind is what a patch does at a path, and so what it leaves there.
type kind uint8

const (
	kindValue     kind = iota // anything but an object or null
	kindIncrement             // {"$inc": n}
	kindMarker                // an object with no part inside, which shows that the object exists
	kindSum                   // an increment that its origin's next may take up (R22)
	kindOffset                // how much of a sum has been replaced (R23)

	// These leave no part.
	kindObject
	kindNull
)

// A field is one member of a patch, or the whole of it.
type field struct {
	path   string // a JSON Pointer
	kind   kind
	text   []byte // of a value
	end    int    // where that ends in the patch
	amount int64  // of an increment
}

func (f field) isPart() bool { return f.kind < kindObject }

// CheckPatch returns a merge patch without its white space, or says what is wrong with it.
func CheckPatch(body []byte) ([]byte, error) {
	fields, rest, err := parsePatch(body)
	switch {
	case err != nil:
		return nil, err
	case fields[len(fields)-1].kind == kindNull:
		return nil, errNotAnObject
	case len(bytes.Trim(rest, " \t\r\n")) > 0:
		return nil, fmt.Errorf("%w: something follows the object", ErrBadPatch)
	}
	text := jsontext.Value(bytes.Clone(body))
	err = text.Compact() // which spells numbers and strings as they were
	return text, err
}

// PatchOf returns the patch in an edit's decoded value, or nil if the edit is a delete.
func PatchOf(value []byte) ([]byte, error) {
	text, err := jsontext.NewDecoder(bytes.NewBuffer(value)).ReadValue()
	switch {
	case err != nil || text.Kind() == 'n':
		return nil, err
	case text.Kind() != '{':
		return nil, errNotAnObject
	}
	return bytes.Clone(text), nil
}

var errNotAnObject = fmt.Errorf("%w: it must be a JSON object", ErrBadPatch)

// parsePatch returns the fields of the patch that text starts with, each object
// after those inside it. A null in place of the patch removes every field.
func parsePatch(text []byte) (fields []field, rest []byte, err error) {
	p := patchParser{text: text, dec: jsontext.NewDecoder(bytes.NewBuffer(text)), fields: make([]field, 0, 8)}
	if kind := p.dec.PeekKind(); kind != '{' && kind != 'n' {
		return nil, nil, errNotAnObject
	}
	if _, err = p.value(""); err == nil {
		return p.fields, text[p.dec.InputOffset():], nil
	}
	if _, syntactic := errors.AsType[*jsontext.SyntacticError](err); syntactic || err == io.EOF {
		err = fmt.Errorf("%w: %.300s", ErrBadPatch, strings.TrimPrefix(err.Error(), "jsontext: "))
	}
	return nil, nil, err
}

type patchParser struct {
	text   []byte
	dec    *jsontext.Decoder
	fields []field
}

// value reads the next value, and reports whether it leaves any part.
func (p *patchParser) value(path string) (hasPart bool, err error) {
	f := field{path: path}
	switch p.dec.PeekKind() {
	case '{':
		err = p.object(&f)
	case 'n':
		f.kind, err = kindNull, p.dec.SkipValue()
	default:
		f.text, err = p.leaf()
		f.end = int(p.dec.InputOffset())
	}
	if p.fields = append(p.fields, f); err == nil && len(p.fields) > FieldsMax+1 {
		err = fmt.Errorf("%w: a patch may have at most %d fields", ErrTooLarge, FieldsMax)
	}
	return f.kind != kindNull, err
}

// token reads one, within the limit on depth.
func (p *patchParser) token() (jsontext.Token, error) {
	t, err := p.dec.ReadToken()
	if err == nil && p.dec.StackDepth() > DepthMax {
		err = fmt.Errorf("%w: it is nested more than %d deep", ErrBadPatch, DepthMax)
	}
	return t, err
}

// leaf returns the text of a value that is one field, however much is inside it.
func (p *patchParser) leaf() ([]byte, error) {
	start, depth := p.dec.InputOffset(), p.dec.StackDepth()
	for {
		if _, err := p.token(); err != nil {
			return nil, err
		} else if p.dec.StackDepth() == depth {
			return bytes.TrimLeft(p.text[start:p.dec.InputOffset()], ": \t\r\n"), nil
		}
	}
}

var pointerEscaper = strings.NewReplacer("~", "~0", "/", "~1")

func (p *patchParser) object(f *field) error {
	if _, err := p.token(); err != nil {
		return err
	}
	f.kind = kindMarker
	for first := true; ; first = false {
		t, err := p.token()
		if err != nil || t.Kind() == '}' {
			return err
		}
		name := t.String()
		if name == "$inc" && first && f.path != "" {
			return p.increment(f)
		} else if strings.HasPrefix(name, "$") {
			return fmt.Errorf(`%w: %.100q in %q: the only name that may begin with $ is that in {"field": {"$inc": 1}}, alone in its object`, ErrBadPatch, name, f.path)
		}
		path := f.path + "/" + pointerEscaper.Replace(name)
		if len(path) > PathBytesMax {
			return fmt.Errorf("%w: the path %.100q... is over %d bytes", ErrTooLarge, path, PathBytesMax)
		}
		if hasPart, err := p.value(path); err != nil {
			return err
		} else if hasPart {
			f.kind = kindObject
		}
	}
}

func (p *patchParser) increment(f *field) error {
	text, err := p.leaf()
	if err != nil {
		return err
	}
	var ok bool
	if f.amount, ok = integer(text); !ok {
		return fmt.Errorf("%w: the $inc of %q must be a 64-bit integer, and is %.40s", ErrBadPatch, f.path, text)
	}
	f.kind = kindIncrement
	if t, err := p.token(); err != nil || t.Kind() == '}' {
		return err
	}
	return fmt.Errorf("%w: the $inc of %q must be alone in its object", ErrBadPatch, f.path)
}

// integer reads a JSON value that is a 64-bit integer, spelled without a point or an exponent.
func integer(text []byte) (int64, bool) {
	if len(text) > len("-9223372036854775808") {
		return 0, false
	}
	n, err := strconv.ParseInt(string(text), 10, 64)
	return n, err == nil
}
