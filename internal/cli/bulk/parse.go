package bulk

import (
	"bytes"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/cli/datafile"
)

// Each of up to parsersMax goroutines is given about parsedAtOnce bytes of a file.
const parsersMax, parsedAtOnce = 4, 128 << 10

// A parsed record has been through all the checks that need no other record.
type parsed struct {
	datafile.Record
	line  line
	nulls []jsontext.Pointer
	fault error
}

// parseAll yields each record as parse leaves it, in order, and then any error that ended the file. It parses on several cores.
func parseAll(records iter.Seq2[datafile.Record, error], parse func(*parsed)) iter.Seq2[*parsed, error] {
	return func(yield func(*parsed, error) bool) {
		parsers := min(runtime.GOMAXPROCS(0), parsersMax)
		var group []parsed
		var text []byte // of the group, since a record's own is good only until the next
		keep := func(b []byte) []byte {
			text = append(text, b...)
			return slices.Clip(text[len(text)-len(b):])
		}
		flush := func() (more bool) {
			var all sync.WaitGroup
			for part := range slices.Chunk(group, len(group)/parsers+1) {
				all.Go(func() {
					for i := range part {
						parse(&part[i])
					}
				})
			}
			all.Wait()
			for i := range group {
				if !yield(&group[i], nil) {
					return false
				}
			}
			group, text = group[:0], text[:0]
			return true
		}
		for record, err := range records {
			if err != nil {
				_ = flush() && yield(nil, err)
				return
			}
			same := bytes.Equal(record.Text, record.Object)
			if record.Text = keep(record.Text); same {
				record.Object = record.Text
			} else {
				record.Object = keep(record.Object)
			}
			if group = append(group, parsed{Record: record}); len(text)+lineOverhead*len(group) >= parsers*parsedAtOnce && !flush() {
				return
			}
		}
		flush()
	}
}
