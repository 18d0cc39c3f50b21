package records

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/terminal"
)

const (
	// columnsMax keeps a row to about a screen's width, unless more fields are asked for.
	columnsMax = 8
	// tableBytesMax bounds the documents that are held to be aligned.
	tableBytesMax = 4 << 20
)

// A fieldTable prints documents with a column for each field. The first documents choose the columns.
type fieldTable struct {
	terminal *terminal.Terminal
	columns  []string // JSON Pointers
	fixed    bool     // the user has chosen the columns
	begun    bool
	held     []client.Document
	bytes    int
}

func newFieldTable(t *terminal.Terminal, search client.Search) *fieldTable {
	if len(search.Fields) > 0 {
		return &fieldTable{terminal: t, columns: search.Fields, fixed: true}
	}
	return &fieldTable{terminal: t, columns: slices.Sorted(maps.Keys(search.Where))}
}

func (f *fieldTable) add(doc client.Document) error {
	f.held, f.bytes = append(f.held, doc), f.bytes+len(doc.Doc)
	if len(f.held) < listPage && f.bytes < tableBytesMax {
		return nil
	}
	return f.flush()
}

func (f *fieldTable) flush() error {
	table := f.terminal.Table()
	row := func(first string, cell func(path string) string) {
		cells := []string{first}
		for _, path := range f.columns {
			cells = append(cells, cell(path))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	if !f.begun && len(f.held) > 0 {
		if f.begun = true; !f.fixed {
			f.chooseColumns()
		}
		row("KEY", func(path string) string { return display.Preview([]byte(path)) })
	}
	for _, doc := range f.held {
		key, fields := doc.Key, members(doc.Doc)
		if len(doc.Conflicts) > 0 {
			key += " (" + display.Count(len(doc.Conflicts), "conflict") + ")"
		}
		row(key, func(path string) string { return fieldCell(fields, doc.Conflicts, path) })
	}
	f.held, f.bytes = nil, 0
	return table.Flush()
}

// chooseColumns adds the commonest fields.
func (f *fieldTable) chooseColumns() {
	uses := map[string]int{}
	for _, doc := range f.held {
		for name := range members(doc.Doc) {
			uses[string(jsontext.Pointer("").AppendToken(name))]++
		}
		for _, c := range doc.Conflicts {
			uses[c.Path]++
		}
	}
	byUse := func(a, b string) int { return cmp.Or(uses[b]-uses[a], cmp.Compare(a, b)) }
	for _, path := range slices.SortedFunc(maps.Keys(uses), byUse) {
		if slices.Contains(f.columns, path) {
			continue
		} else if len(f.columns) >= columnsMax {
			f.terminal.Notef("some fields are not shown: choose them with --fields, or give --json")
			return
		}
		f.columns = append(f.columns, path)
	}
}

// fieldCell shows every value that a document has at a path, of which a conflict has several.
func fieldCell(fields map[string]json.RawMessage, conflicts []client.Conflict, path string) string {
	var shown []string
	show := func(value json.RawMessage) {
		if value != nil {
			shown = append(shown, display.Preview(value))
		}
	}
	show(valueAt(fields, path))
	for _, c := range conflicts {
		for _, v := range c.Values {
			if c.Path == path {
				show(v.Value)
			} else if strings.HasPrefix(path, c.Path+"/") {
				show(valueAt(members(v.Value), path[len(c.Path):]))
			}
		}
	}
	return cmp.Or(strings.Join(shown, " or "), "-")
}

func valueAt(fields map[string]json.RawMessage, path string) json.RawMessage {
	var value json.RawMessage
	for name := range jsontext.Pointer(path).Tokens() {
		if value != nil {
			fields = members(value)
		}
		if value = fields[name]; value == nil {
			break
		}
	}
	return value
}
