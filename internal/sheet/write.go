// Package sheet writes documents and totals as CSV for a spreadsheet, and reads such documents back.
//
// A sheet of documents has the column "key", and then one for each JSON Pointer. A cell is one of:
//   - nothing, for a missing field;
//   - a number, a boolean, an array or an object, as JSON;
//   - a string as it is, if it begins with a letter or a slash and is no boolean or date;
//   - any other string after an apostrophe, so that it runs as no formula and 007 keeps its zeros;
//   - a string as JSON, if it has a control character, or a formula after a semicolon, a tab or a line break;
//   - #CONFLICT and a JSON array of its sides, or #PARTIAL.
//
// No two values have the same cell, so reading a sheet needs no guesses.
package sheet

import (
	"bytes"
	"encoding/csv"
	"io"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/document"
)

const (
	keyHeading = "key"
	// conflictMark begins the cell of a field that is in conflict, or has a conflict inside it. Each side that follows
	// is a patch of that field.
	conflictMark = "#CONFLICT "
	// partialMark fills the row of a document that is too large to be read whole.
	partialMark = "#PARTIAL"
	// byteOrderMark begins the file, or Excel would read it in a legacy code page.
	byteOrderMark = "\ufeff"
)

// MediaType is that of a sheet.
const MediaType = "text/csv; charset=utf-8; header=present"

// A Document is a row's content.
type Document struct {
	Key       string
	JSON      []byte // of the fields that are not in conflict
	Conflicts []Conflict
	Partial   bool
}

// A Conflict is the values, as JSON, that one field has been given concurrently.
type Conflict struct {
	Path   string
	Values [][]byte
}

// rows writes a header and then rows. It keeps its first error for Flush.
type rows struct {
	out   *csv.Writer
	cells []string
}

func newRows(w io.Writer, header []string) rows {
	r := rows{out: csv.NewWriter(w)}
	for _, heading := range header {
		r.cells = append(r.cells, textCell(heading))
	}
	if _, err := io.WriteString(w, byteOrderMark); err != nil {
		r.out = csv.NewWriter(failed{err})
	}
	_ = r.out.Write(r.cells)
	return r
}

type failed struct{ error }

func (f failed) Write([]byte) (int, error) { return 0, f.error }

// Flush must end every sheet.
func (r *rows) Flush() error {
	r.out.Flush()
	return r.out.Error()
}

// A DocumentWriter writes a row for each document.
type DocumentWriter struct {
	rows
	paths []string
	// columns has the indexes in paths of those that begin with each name.
	columns map[string][]int
	values  [][]byte
}

// NewDocumentWriter writes the header for some valid JSON Pointers, of which none is empty.
func NewDocumentWriter(w io.Writer, paths []string) *DocumentWriter {
	d := &DocumentWriter{rows: newRows(w, append([]string{keyHeading}, paths...)), paths: paths, columns: map[string][]int{}}
	for i, path := range paths {
		for name := range jsontext.Pointer(path).Tokens() {
			d.columns[name] = append(d.columns[name], i)
			break
		}
	}
	d.values = make([][]byte, len(paths))
	return d
}

// Write adds a row.
func (d *DocumentWriter) Write(doc Document) error {
	clear(d.values)
	for name, value := range document.Members(doc.JSON) {
		for _, i := range d.columns[name] {
			d.values[i] = document.Descend(value, belowFirstName(d.paths[i]))
		}
	}
	d.cells[0] = textCell(doc.Key)
	for i, path := range d.paths {
		if sides, conflicted := sidesAt(path, d.values[i], doc.Conflicts); doc.Partial {
			d.cells[i+1] = partialMark
		} else if conflicted {
			d.cells[i+1] = conflictMark + jsonCell(slices.Concat([]byte("["), bytes.Join(sides, []byte(",")), []byte("]")))
		} else {
			d.cells[i+1] = cellOf(d.values[i])
		}
	}
	return d.out.Write(d.cells)
}

func belowFirstName(path string) jsontext.Pointer {
	for i := 1; i < len(path); i++ {
		if path[i] == '/' {
			return jsontext.Pointer(path[i:])
		}
	}
	return ""
}

// sidesAt returns all that a document has at a path, given the value there that is in no conflict, and whether any of it is in one.
func sidesAt(path string, value []byte, conflicts []Conflict) (sides [][]byte, conflicted bool) {
	for _, c := range conflicts {
		for _, side := range c.Values {
			if document.Within(c.Path, path) {
				sides = append(sides, nested(jsontext.Pointer(c.Path[len(path):]), side))
			} else if !document.Within(path, c.Path) {
				break
			} else if inner := document.Descend(side, jsontext.Pointer(path[len(c.Path):])); inner != nil {
				sides = append(sides, inner)
			}
		}
	}
	if len(sides) > 0 && value != nil {
		return slices.Insert(sides, 0, value), true
	}
	return sides, len(sides) > 0
}

// nested returns the object that has only a value, at a path, or the value itself if that is empty.
func nested(path jsontext.Pointer, value []byte) (object []byte) {
	depth := 0
	for name := range path.Tokens() {
		object, _ = jsontext.AppendQuote(append(object, '{'), name) // it is valid UTF-8
		object, depth = append(object, ':'), depth+1
	}
	return append(append(object, value...), bytes.Repeat([]byte("}"), depth)...)
}

// A Total is a row of counts and sums.
type Total struct {
	Value          []byte // of its group, as JSON
	Count, Skipped int64
	Sum            string
}

// A TotalWriter writes a row for each total.
type TotalWriter struct {
	rows
	grouped, summed bool
}

// NewTotalWriter writes the header for totals, which are of groups unless that path is empty.
func NewTotalWriter(w io.Writer, group string, summed bool) *TotalWriter {
	t := &TotalWriter{grouped: group != "", summed: summed}
	t.rows = newRows(w, t.chosen([]string{group, "count", "sum", "skipped"}))
	return t
}

// chosen returns those of a group, a count, a sum and a number skipped that the sheet has.
func (t *TotalWriter) chosen(cells []string) []string {
	if !t.summed {
		cells = cells[:2]
	}
	if !t.grouped {
		cells = cells[1:]
	}
	return cells
}

// Write adds a row.
func (t *TotalWriter) Write(total Total) error {
	return t.out.Write(t.chosen([]string{cellOf(total.Value), strconv.FormatInt(total.Count, 10), total.Sum, strconv.FormatInt(total.Skipped, 10)}))
}
