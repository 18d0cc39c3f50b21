package sheet

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/document"
)

// Begins reports whether a file's text, after any byte-order mark, starts as a sheet of documents does.
// It needs BeginsBytes of that, unless the file is shorter.
func Begins(text []byte) bool {
	return followsKeyHeading(text, ",/", "\n", "\r\n")
}

// HasOtherDelimiter is like Begins, for a sheet that a spreadsheet has saved again with semicolons or tabs.
func HasOtherDelimiter(text []byte) bool {
	return followsKeyHeading(text, ";/", "\t/")
}

func followsKeyHeading(text []byte, choices ...string) bool {
	rest, isKey := strings.CutPrefix(strings.ReplaceAll(string(text), `"`, ""), keyHeading)
	return isKey && slices.ContainsFunc(choices, func(next string) bool { return strings.HasPrefix(rest, next) })
}

// BeginsBytes is the most that Begins looks at: a program may save each heading in quotes, and one may be JSON.
const BeginsBytes = len(`"key","""/`)

// A Reader turns the rows of a sheet of documents back into documents. It may be used by several goroutines.
type Reader struct {
	paths []jsontext.Pointer
	root  branch
}

// A branch is an object on the way to some columns, or the field of one.
type branch struct {
	name     string
	column   int // of the paths, if it has no children
	children []*branch
}

// NewReader takes the cells of the header.
func NewReader(header []string) (*Reader, error) {
	r := new(Reader)
	for i, heading := range header[1:] {
		path, isText := textOf(heading)
		if !isText || !strings.HasPrefix(path, "/") || !jsontext.Pointer(path).IsValid() {
			return nil, fmt.Errorf("column %d is headed %.100q, and needs a path such as /status", i+2, heading)
		}
		for _, other := range r.paths {
			if document.Within(path, string(other)) || document.Within(string(other), path) {
				return nil, fmt.Errorf("the columns %.100q and %.100q overlap: remove one", other, path)
			}
		}
		at := &r.root
		for name := range jsontext.Pointer(path).Tokens() {
			at = at.child(name)
		}
		at.column, r.paths = i, append(r.paths, jsontext.Pointer(path))
	}
	return r, nil
}

func (b *branch) child(name string) *branch {
	if i := slices.IndexFunc(b.children, func(c *branch) bool { return c.name == name }); i >= 0 {
		return b.children[i]
	}
	b.children = append(b.children, &branch{name: name})
	return b.children[len(b.children)-1]
}

// textOf returns the string that a cell stands for, and whether it stands for one.
func textOf(cell string) (string, bool) {
	if cell == "" {
		return "", false
	}
	text, err := jsontext.AppendUnquote(nil, valueOf(cell))
	return string(text), err == nil
}

// Row returns a row's key, and patches that together make its document: one for the fields that are in no conflict,
// and then one for each side of each conflict. The cells must be UTF-8.
func (r *Reader) Row(cells []string) (key string, patches [][]byte, _ error) {
	if len(cells) != 1+len(r.paths) {
		return "", nil, fmt.Errorf("the header has %d columns, and this row has %d", 1+len(r.paths), len(cells))
	} else if len(cells) > 1 && strings.TrimPrefix(cells[0], byteOrderMark) == keyHeading && cells[1] == textCell(string(r.paths[0])) {
		return "", nil, errors.New("the row repeats the header, as when files are joined")
	}
	key, isText := textOf(cells[0])
	if !isText { // a spreadsheet may have dropped the apostrophe before a number
		key = cells[0]
	}
	values := make([][]byte, len(r.paths))
	patches = [][]byte{nil}
	for i, cell := range cells[1:] {
		sides, conflicted := strings.CutPrefix(cell, conflictMark)
		switch {
		case cell == partialMark:
			return "", nil, errors.New("its document was too large to be read whole")
		case hasThousands(cell):
			return "", nil, fmt.Errorf("in the column %.100q, write %.100s without commas, or after an apostrophe if it is text", r.paths[i], cell)
		case !conflicted && cell != "":
			values[i] = valueOf(cell)
		case !conflicted:
		case !strings.HasPrefix(sides, "[") || !jsontext.Value(sides).IsValid():
			return "", nil, fmt.Errorf("in the column %.100q, a JSON array must follow %s", r.paths[i], strings.TrimSpace(conflictMark))
		default:
			for _, side := range document.Members([]byte(sides)) {
				if side[0] == 'n' { // an import would show the estimate beside it as certain
					return "", nil, fmt.Errorf("the counter %.100q has no known total", r.paths[i])
				}
				patches = append(patches, nested(r.paths[i], side))
			}
		}
	}
	if patches[0] = r.root.appendObject(nil, values); patches[0] == nil {
		patches[0] = []byte("{}")
	}
	return key, patches, nil
}

// appendObject appends the object that has some columns' values, or nothing if none of those is inside b.
func (b *branch) appendObject(object []byte, values [][]byte) []byte {
	separator := byte('{')
	for _, c := range b.children {
		named, _ := jsontext.AppendQuote(append(object, separator), c.name) // it is UTF-8
		named = append(named, ':')
		var filled []byte
		if len(c.children) == 0 {
			filled = append(named, values[c.column]...)
		} else {
			filled = c.appendObject(named, values)
		}
		if len(filled) > len(named) {
			object, separator = filled, ','
		}
	}
	if separator == ',' {
		object = append(object, '}')
	}
	return object
}
