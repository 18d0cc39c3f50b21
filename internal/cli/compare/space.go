package compare

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"

	"depotledger.example/depot/client"
)

// A record is what is compared of a key's values, or of its document.
type record struct {
	key      string
	dots     []string
	contents string // empty if it has none
}

// dotsMax bounds the dots that are shown of one key.
const dotsMax = 1024

// valueRecords yields the keys of a scan. It keeps a hash of each one's siblings, and none of them.
func valueRecords(values iter.Seq2[client.Value, error]) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		var r record
		for v, err := range values {
			if err != nil {
				yield(record{}, err)
				return
			}
			if v.Key != r.key {
				if r.key != "" && !yield(r, nil) {
					return
				}
				r = record{key: v.Key}
			}
			if len(r.dots) < dotsMax {
				r.dots = append(r.dots, v.Sibling.Dot)
			}
			r.contents = fmt.Sprintf("%x", sha256.Sum256(append([]byte(r.contents+v.Sibling.Dot+" "), v.Sibling.Value...)))
		}
		if r.key != "" {
			yield(r, nil)
		}
	}
}

func ofDocument(doc client.Document) record {
	r := record{key: doc.Key, dots: []string{}}
	if !doc.Exists() {
		return r
	}
	contents := fmt.Appendf(nil, "%s %t", doc.Doc, doc.Partial)
	for _, c := range doc.Conflicts {
		for _, v := range c.Values { // without its member's name, which a replica knows only from its roster
			contents = fmt.Appendf(contents, " %q %q %q %d", c.Path, v.Value, v.Author, v.Time.UnixNano())
		}
	}
	r.contents = string(contents)
	return r
}

func ofFile(item client.FileItem) record {
	r := record{key: item.Key, dots: []string{}}
	for _, f := range item.Siblings {
		r.dots, r.contents = append(r.dots, f.Dot), fmt.Sprintln(r.contents, f.Dot, f.ID, f.Size, f.SHA256, f.Type)
	}
	return r
}

func ofSeals(item client.SealItem) record {
	r := record{key: item.Key, dots: []string{}}
	for _, s := range item.Seals {
		signed := sha256.Sum256(fmt.Appendln(nil, r.contents, s.Dot, s.Member, s.Author, s.Time.UnixNano(), string(s.Doc)))
		r.dots, r.contents = append(r.dots, s.Dot), fmt.Sprintf("%x", signed)
	}
	return r
}

// A space is the keys of values, documents, files' records or seals, and how to read them.
type space struct {
	documents, files, seals bool
	digest                  func(c *client.Client, ctx context.Context, after, until string, limit int) (client.Digest, error)
}

var (
	values    = space{digest: (*client.Client).Digest}
	documents = space{digest: (*client.Client).DigestDocs, documents: true}
	files     = space{digest: (*client.Client).DigestFiles, files: true}
	seals     = space{digest: (*client.Client).DigestSeals, seals: true}
)

func (s space) get(ctx context.Context, depot *client.Client, key string) (record, error) {
	if s.documents {
		doc, err := depot.GetDoc(ctx, key)
		return ofDocument(doc), err
	} else if s.files {
		item, err := depot.StatFile(ctx, key)
		return ofFile(item), err
	} else if s.seals {
		seals, err := depot.Seals(ctx, key)
		return ofSeals(client.SealItem{Key: key, Seals: seals}), err
	}
	for r, err := range valueRecords(depot.GetValues(ctx, key)) {
		return r, err
	}
	return record{key: key, dots: []string{}}, nil
}

func (s space) scan(ctx context.Context, depot *client.Client, q client.Query) iter.Seq2[record, error] {
	if s.documents {
		return recordsOf(depot.ScanDocs(ctx, q), ofDocument)
	} else if s.files {
		return recordsOf(depot.ScanFiles(ctx, q), ofFile)
	} else if s.seals {
		q.NoContexts = false // seals have none
		return recordsOf(depot.ScanSeals(ctx, q), ofSeals)
	}
	return valueRecords(depot.ScanValues(ctx, q))
}

func recordsOf[T any](scan iter.Seq2[T, error], of func(T) record) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		scan(func(item T, err error) bool { return yield(of(item), err) })
	}
}
