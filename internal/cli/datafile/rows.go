package datafile

import (
	"encoding/csv"
	"io"
	"iter"
)

// A Row is one of a CSV's, with no Object. Its cells are good only until the next.
type Row struct {
	Record
	Cells []string
}

// Rows is [CSV] for a caller that knows what the cells mean. It yields the header too, and takes only commas.
func Rows(text io.Reader, bytesMax int) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		r := csvReader{tape: newTape(text, bytesMax), columns: []column{}}
		r.rows = csv.NewReader(r.tape)
		r.rows.FieldsPerRecord, r.rows.ReuseRecord = -1, true
		for {
			record, cells, err := r.row()
			if err == io.EOF || !yield(Row{record, cells}, err) || err != nil {
				return
			}
		}
	}
}
