package bulk

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/datafile"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/sheet"
)

// sheetColumnsMax bounds the columns that a sheet finds for itself. Every row has a cell for each, however few fields it has.
const sheetColumnsMax = 1000

// ErrTooManyColumns refuses to find the columns of documents that have too little in common.
var ErrTooManyColumns = fmt.Errorf("the documents have over %d different fields, which is too many columns", sheetColumnsMax)

// ExportSheet is [Export] as a CSV, which has only the documents. With no paths, it has a column for each of their top fields.
func ExportSheet(
	ctx context.Context, depot *client.Client, prefix string, paths []string, w io.Writer, observe func(client.Document),
) (rows int64, _ error) {
	return WriteSheet(w, paths, func(yield func(client.Document, error) bool) {
		for doc, err := range depot.ScanDocs(ctx, client.Query{Prefix: prefix, PageSize: exportPage, NoContexts: true}) {
			if observe(doc); !yield(doc, err) {
				return
			}
		}
	})
}

// WriteSheet writes documents as a CSV, and returns how many. With no paths, they wait in a temporary file until all their fields are known.
func WriteSheet(w io.Writer, paths []string, docs iter.Seq2[client.Document, error]) (written int64, err error) {
	rows := rowsOf(docs)
	if len(paths) == 0 {
		spool, err := os.CreateTemp("", "depot-sheet-")
		if err != nil {
			return 0, err
		}
		defer spool.Close()
		if err := os.Remove(spool.Name()); err != nil { // so that no record is left there, however the program ends
			return 0, err
		} else if paths, err = spoolRows(spool, rows); err != nil {
			return 0, err
		}
		rows = spooledRows(spool)
	}
	buffered := bufio.NewWriterSize(w, bufferBytes)
	out := sheet.NewDocumentWriter(buffered, paths)
	for row, err := range rows {
		if err == nil {
			err = out.Write(row)
		}
		if err != nil {
			return written, err
		}
		written++
	}
	return written, cmp.Or(out.Flush(), buffered.Flush())
}

func rowsOf(docs iter.Seq2[client.Document, error]) iter.Seq2[sheet.Document, error] {
	return func(yield func(sheet.Document, error) bool) {
		for doc, err := range docs {
			row := sheet.Document{Key: doc.Key, JSON: doc.Doc, Partial: doc.Partial}
			for _, c := range doc.Conflicts {
				conflict := sheet.Conflict{Path: c.Path}
				for _, v := range c.Values {
					conflict.Values = append(conflict.Values, v.Value)
				}
				row.Conflicts = append(row.Conflicts, conflict)
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

// spoolRows fills a file, rewinds it, and returns the paths of the rows' top fields in order.
func spoolRows(spool *os.File, rows iter.Seq2[sheet.Document, error]) (paths []string, _ error) {
	names := map[string]bool{}
	buffered := bufio.NewWriterSize(spool, bufferBytes)
	encoder := gob.NewEncoder(buffered)
	for row, err := range rows {
		if err != nil {
			return nil, err
		}
		for name := range document.Members(row.JSON) {
			names[name] = true
		}
		for _, c := range row.Conflicts {
			for name := range jsontext.Pointer(c.Path).Tokens() {
				names[name] = true
				break
			}
		}
		if len(names) > sheetColumnsMax {
			return nil, ErrTooManyColumns
		} else if err := encoder.Encode(&row); err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		paths = append(paths, string(jsontext.Pointer("").AppendToken(name)))
	}
	if err := buffered.Flush(); err != nil {
		return nil, err
	}
	_, err := spool.Seek(0, io.SeekStart)
	return paths, err
}

func spooledRows(spool *os.File) iter.Seq2[sheet.Document, error] {
	return func(yield func(sheet.Document, error) bool) {
		for decoder := gob.NewDecoder(bufio.NewReaderSize(spool, bufferBytes)); ; {
			var row sheet.Document
			if err := decoder.Decode(&row); err == io.EOF || !yield(row, err) || err != nil {
				return
			}
		}
	}
}

// ErrSheetHasKeys refuses a template that would make fields of a sheet's paths, and keep its apostrophes.
var ErrSheetHasKeys = errors.New("this CSV is one that depot wrote, and has its own keys and types: leave out --key")

// ErrSheetDelimiter refuses a sheet whose numbers may have decimal commas, which would come back as text.
var ErrSheetDelimiter = errors.New("this CSV is one that depot wrote, saved again with semicolons or tabs: " +
	"save it with commas between cells and points in numbers, and import it without --key")

// sheetRecords yields the lines that a JSON export would have for the documents of a sheet.
func sheetRecords(text io.Reader) iter.Seq2[datafile.Record, error] {
	return func(yield func(datafile.Record, error) bool) {
		var reader *sheet.Reader
		for row, err := range datafile.Rows(text, maxLineBytes) {
			if err == nil && reader == nil {
				if err = row.Err; err == nil {
					reader, err = sheet.NewReader(row.Cells)
				}
				if err == nil {
					continue
				}
				err = fmt.Errorf("%v: %w", row.Place, err)
			}
			if err != nil {
				yield(datafile.Record{}, err)
				return
			} else if !yieldRow(reader, row, yield) {
				return
			}
		}
	}
}

func yieldRow(reader *sheet.Reader, row datafile.Row, yield func(datafile.Record, error) bool) (more bool) {
	var key string
	var patches [][]byte
	if row.Err == nil {
		key, patches, row.Err = reader.Row(row.Cells)
	}
	if row.Err != nil {
		return yield(row.Record, nil)
	}
	head, _ := jsontext.AppendQuote([]byte(`{"key":`), key) // the row is UTF-8
	for _, patch := range patches {
		if seal.MayMark(patch) { // no import may write a mark
			patch = seal.Content(patch)
		}
		for _, part := range split(patch) {
			if row.Object = slices.Concat(head, []byte(`,"doc":`), part, []byte("}")); !yield(row.Record, nil) {
				return false
			}
			row.Before++
		}
	}
	return true
}
