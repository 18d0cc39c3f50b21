// Package bulk moves records between a replica and a stream of JSON lines, one
// {"key", "value"} for each sibling, in bounded memory.
//
// An import replaces nothing and keeps no state of its own: it writes only the
// values that the replica lacks, so running it again finishes the job.
package bulk

import (
	"bufio"
	"context"
	"encoding/json"
	"io"

	"depotledger.example/depot/client"
)

const (
	exportPage  = 5000
	bufferBytes = 256 << 10
)

// Export writes every value under prefix to w, and returns how many there were.
func Export(ctx context.Context, depot *client.Client, prefix string, w io.Writer) (values int64, err error) {
	type line struct {
		Key string `json:"key"`
		client.JSONValue
	}
	buffered := bufio.NewWriterSize(w, bufferBytes)
	encoder := json.NewEncoder(buffered)
	encoder.SetEscapeHTML(false)
	for item, err := range depot.Scan(ctx, client.Query{Prefix: prefix, PageSize: exportPage}) {
		if err != nil {
			return values, err
		}
		for _, value := range item.Values() {
			if err := encoder.Encode(line{item.Key, client.NewJSONValue(value)}); err != nil {
				return values, err
			}
			values++
		}
	}
	return values, buffered.Flush()
}
