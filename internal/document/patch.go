package document

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// A kind is what a patch does at a path, and so what it leaves there.
type kind uint8

const (
	kindValue  kind = iota // anything but an object or null
	kindMarker             // an object with no part or increment inside, which shows that the object exists
	kindMax                // {"$max": v}
	kindMin                // {"$min": v}

	// These leave no part.
	kindIncrement // {"$inc": n}
	kindObject
	kindNull
)

// A field is one member of a patch, or the whole of it.
type field struct {
	path   string // a JSON Pointer
	kind   kind
	text   []byte // of a value, or of the operand of $max or $min
	amount int64  // of an increment
}

func (f field) isPart() bool { return f.kind < kindIncrement }

// CheckPatch returns a merge patch without its white space, or says what is wrong with it.
func CheckPatch(body []byte) ([]byte, error) {
	if walkFlat(body, nil) {
		return bytes.Clone(body), nil
	}
	p := patchParsers.Get().(*patchParser)
	defer p.release()
	rest, err := p.parseAny(body)
	switch {
	case err != nil:
		return nil, err
	case p.fields[len(p.fields)-1].kind == kindNull:
		return nil, errNotAnObject
	case len(bytes.Trim(rest, " \t\r\n")) > 0:
		return nil, errTrailing
	case !p.spaced:
		return bytes.Clone(p.text), nil
	}
	text := jsontext.Value(bytes.Clone(body))
	err = text.Compact() // which spells numbers and strings as they were
	return text, err
}

// Fits reports whether patches that replace nothing can all be written to a new document at one replica.
func Fits[T ~[]byte](patches []T) bool {
	paths, size := map[string]bool{}, 0
	for _, patch := range patches {
		fields, _, err := parsePatch(patch)
		if err != nil || len(patch) > BytesMax {
			return false
		}
		for _, f := range fields {
			if size += len(f.text); f.path != "" && !paths[f.path] {
				paths[f.path], size = true, size+len(f.path)-len(parent(f.path))
			}
		}
	}
	return len(paths) <= DocumentFieldsMax && size <= BytesMax
}

var (
	errNotAnObject = fmt.Errorf("%w: it must be a JSON object", ErrBadPatch)
	errTrailing    = fmt.Errorf("%w: something follows the object", ErrBadPatch)
)

// parsePatch returns the fields of the patch that text starts with, each object
// after those inside it. A null in place of the patch removes every field.
func parsePatch(text []byte) (fields []field, rest []byte, err error) {
	p := patchParsers.Get().(*patchParser)
	defer p.release()
	rest, err = p.parse(text)
	return slices.Clone(p.fields), rest, err
}

// fieldsOf is parsePatch for a text that may be known to be one well-formed patch and no more.
func fieldsOf(text []byte, checked bool) (fields []field, err error) {
	if !checked {
		fields, _, err = parsePatch(text)
		return fields, err
	}
	p := patchParsers.Get().(*patchParser)
	defer p.release()
	p.text = text
	_, err = p.value("", 0)
	return slices.Clone(p.fields), err
}

// A patchParser has the JSON library check a patch whole, and then finds the fields in what it knows to be
// well formed. Every read parses every patch, and taking them a token at a time was several times slower.
type patchParser struct {
	fields []field
	text   []byte // the patch, and no more
	at     int
	spaced bool            // it has passed white space
	paths  strings.Builder // of which the fields' are parts

	input   bytes.Buffer
	checker jsontext.Decoder
}

var patchParsers = sync.Pool{New: func() any { return new(patchParser) }}

// release ends the life of p.fields. A parser that has grown large is left to the collector.
func (p *patchParser) release() {
	if len(p.text) > 0 && len(p.text) <= 4<<10 {
		clear(p.fields)
		p.fields, p.text, p.at, p.spaced, p.input = p.fields[:0], nil, 0, false, bytes.Buffer{}
		p.checker.Reset(&p.input)
		patchParsers.Put(p)
	}
}

func (p *patchParser) parse(text []byte) (rest []byte, err error) {
	if p.parseFlat(text) {
		p.text = text
		return nil, nil
	}
	clear(p.fields)
	p.fields = p.fields[:0]
	return p.parseAny(text)
}

func (p *patchParser) parseAny(text []byte) (rest []byte, err error) {
	p.input = *bytes.NewBuffer(text)
	p.checker.Reset(&p.input)
	if kind := p.checker.PeekKind(); kind != '{' && kind != 'n' {
		return nil, errNotAnObject
	} else if _, err := p.checker.ReadValue(); err != nil {
		return nil, fmt.Errorf("%w: %.300s", ErrBadPatch, strings.TrimPrefix(err.Error(), "jsontext: "))
	}
	p.text = text[:p.checker.InputOffset()]
	_, err = p.value("", 0)
	return text[len(p.text):], err
}

// peek moves to the next token, and returns its first byte.
func (p *patchParser) peek() byte {
	for c := p.text[p.at]; c <= ' ' || c == ',' || c == ':'; c = p.text[p.at] {
		p.at, p.spaced = p.at+1, p.spaced || c <= ' '
	}
	return p.text[p.at]
}

var errTooDeep = fmt.Errorf("%w: it is nested more than %d deep", ErrBadPatch, DepthMax)

// value reads the next value, which is inside so many objects, and reports whether it leaves any part.
func (p *patchParser) value(path string, depth int) (hasPart bool, err error) {
	f := field{path: path}
	switch p.peek() {
	case '{':
		err = p.object(&f, depth+1)
	case 'n':
		f.kind, p.at = kindNull, p.at+len("null")
	default:
		f.text, err = p.leaf(depth)
	}
	if p.fields = append(p.fields, f); err == nil && len(p.fields) > FieldsMax+1 {
		err = fmt.Errorf("%w: a patch may have at most %d fields", ErrTooLarge, FieldsMax)
	}
	return f.kind != kindNull, err
}

// leaf returns the text of a value that is one field, however much is inside it.
func (p *patchParser) leaf(depth int) ([]byte, error) {
	p.peek()
	for start, open := p.at, 0; ; {
		switch p.peek() {
		case '"':
			p.quoted()
		case '{', '[':
			if open, p.at = open+1, p.at+1; depth+open > DepthMax {
				return nil, errTooDeep
			}
		case '}', ']':
			open, p.at = open-1, p.at+1
		default:
			for c := p.text[p.at]; c > ' ' && c != ',' && c != '}' && c != ']'; c = p.text[p.at] {
				p.at++
			}
		}
		if open == 0 {
			return p.text[start:p.at], nil
		}
	}
}

// quoted returns the string that comes next, as it is spelled.
func (p *patchParser) quoted() []byte {
	start := p.at
	for escaped := true; escaped; {
		p.at += 1 + bytes.IndexByte(p.text[p.at+1:], '"')
		escaped = p.text[p.at-1] == '\\' && (p.at-len(bytes.TrimRight(p.text[:p.at], `\`)))%2 == 1
	}
	p.at++
	return p.text[start:p.at]
}

// name returns the name that comes next.
func (p *patchParser) name() []byte {
	name := p.quoted()
	if bytes.IndexByte(name, '\\') < 0 {
		return name[1 : len(name)-1]
	}
	name, _ = jsontext.AppendUnquote(nil, name) // it has been checked
	return name
}

var pointerEscaper = strings.NewReplacer("~", "~0", "/", "~1")

// pathOf returns the path of a member of an object. A few at a time share their memory.
func (p *patchParser) pathOf(object string, name []byte) string {
	const bytesAtOnce = 256
	if bytes.IndexByte(name, '/') >= 0 || bytes.IndexByte(name, '~') >= 0 {
		name = []byte(pointerEscaper.Replace(string(name)))
	}
	if size := len(object) + 1 + len(name); size > p.paths.Cap()-p.paths.Len() {
		p.paths.Reset()
		p.paths.Grow(max(size, bytesAtOnce))
	}
	start := p.paths.Len()
	p.paths.WriteString(object)
	p.paths.WriteByte('/')
	p.paths.Write(name)
	return p.paths.String()[start:]
}

func (p *patchParser) object(f *field, depth int) error {
	if depth > DepthMax {
		return errTooDeep
	}
	f.kind, p.at = kindMarker, p.at+1
	for first := true; p.peek() != '}'; first = false {
		name := p.name()
		if len(name) > 0 && name[0] == '$' {
			return p.operator(f, name, first, depth)
		}
		path := p.pathOf(f.path, name)
		if len(path) > PathBytesMax {
			return fmt.Errorf("%w: the path %.100q... is over %d bytes", ErrTooLarge, path, PathBytesMax)
		}
		if hasPart, err := p.value(path, depth); err != nil {
			return err
		} else if hasPart {
			f.kind = kindObject
		}
	}
	p.at++
	return nil
}

var operators = map[string]kind{"$inc": kindIncrement, "$max": kindMax, "$min": kindMin}

// operator reads the rest of an object that has a name which begins with $.
func (p *patchParser) operator(f *field, name []byte, first bool, depth int) error {
	var known bool
	if f.kind, known = operators[string(name)]; !known || !first || f.path == "" {
		return fmt.Errorf(`%w: %.100q in %q: only $inc, $max and $min may begin with $, each alone in a field's object, as in {"field": {"$inc": 1}}`,
			ErrBadPatch, name, f.path)
	} else if f.kind == kindIncrement {
		return p.increment(f, depth)
	}
	return p.extreme(f, depth)
}

func (p *patchParser) increment(f *field, depth int) error {
	text, err := p.leaf(depth)
	if err != nil {
		return err
	}
	var ok bool
	if f.amount, ok = integer(text); !ok {
		return fmt.Errorf("%w: the $inc of %q must be a 64-bit integer, and is %.40s", ErrBadPatch, f.path, text)
	} else if p.peek() != '}' {
		return fmt.Errorf("%w: the $inc of %q must be alone in its object", ErrBadPatch, f.path)
	}
	f.kind, p.at = kindIncrement, p.at+1
	return nil
}

// integer reads a JSON value that is a 64-bit integer, spelled without a point or an exponent.
func integer(text []byte) (int64, bool) {
	if len(text) > len("-9223372036854775808") {
		return 0, false
	}
	n, err := strconv.ParseInt(string(text), 10, 64)
	return n, err == nil
}
