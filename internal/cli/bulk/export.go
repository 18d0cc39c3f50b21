// Package bulk moves records between a replica and a stream of JSON lines, one
// {"key", "value"} for each sibling and {"key", "doc"} for each document, in bounded memory.
// It also imports the rows of a CSV, or any JSON objects, as documents.
//
// An import replaces nothing and keeps no state of its own: it writes only the
// values that the replica lacks, so running it again finishes the job.
package bulk

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"

	"depotledger.example/depot/client"
)

const (
	exportPage  = 5000
	bufferBytes = 256 << 10
)

// These are the lines of an export.
type (
	valueLine struct {
		Key string `json:"key"`
		client.JSONValue
	}
	documentLine struct {
		Key        string          `json:"key"`
		Doc        json.RawMessage `json:"doc"`
		Increments string          `json:"increments,omitempty"`
	}
)

// Export writes every value under prefix to w, then every document, and returns how many lines that took.
// It leaves out each document that an import would not bring back, and ends with an error that names it.
// That also names each conflict that is past the member's limits, but those are written, since another member may have room.
// It writes a sealed document without its mark, and tells the observers of every document that it reads.
func Export(
	ctx context.Context, depot *client.Client, prefix string, w io.Writer, observers ...func(client.Document),
) (values int64, err error) {
	buffered := bufio.NewWriterSize(w, bufferBytes)
	encoder := json.NewEncoder(buffered)
	encoder.SetEscapeHTML(false)
	crowds := newCrowds(ctx, depot)
	for v, err := range depot.ScanValues(ctx, client.Query{Prefix: prefix, PageSize: exportPage}) {
		if err == nil {
			err = cmp.Or(encoder.Encode(valueLine{v.Key, client.NewJSONValue(v.Sibling.Value)}), crowds.addValue(v.Key, v.Sibling.Value))
		}
		if err != nil {
			return values, err
		}
		values++
	}
	var refused omissions
	for doc, err := range depot.ScanDocs(ctx, client.Query{Prefix: prefix, PageSize: exportPage, Increments: true}) {
		for _, observe := range observers {
			observe(doc)
		}
		if err == nil {
			err = cmp.Or(crowds.addDocument(doc), exportDocument(encoder, doc, &values))
		}
		if errors.As(err, new(unfit)) {
			refused.add(err)
		} else if err != nil {
			return values, err
		}
	}
	return values, errors.Join(buffered.Flush(), refused.err("documents"), crowds.err())
}
