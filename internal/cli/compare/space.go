package compare

import (
	"context"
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

func ofItem(item client.Item) record {
	r := record{key: item.Key, dots: []string{}}
	var contents []byte
	for _, s := range item.Siblings {
		r.dots, contents = append(r.dots, s.Dot), fmt.Appendf(contents, "%s %d %s", s.Dot, len(s.Value), s.Value)
	}
	r.contents = string(contents)
	return r
}

func ofDocument(doc client.Document) record {
	r := record{key: doc.Key, dots: []string{}}
	if doc.Exists() {
		r.contents = fmt.Sprintf("%s %q", doc.Doc, doc.Conflicts)
	}
	return r
}

// A space is the keys of values, or those of documents, and how to read them.
type space struct {
	documents bool
	digest    func(c *client.Client, ctx context.Context, after, until string, limit int) (client.Digest, error)
}

var (
	values    = space{digest: (*client.Client).Digest}
	documents = space{digest: (*client.Client).DigestDocs, documents: true}
)

func (s space) get(ctx context.Context, depot *client.Client, key string) (record, error) {
	if s.documents {
		doc, err := depot.GetDoc(ctx, key)
		return ofDocument(doc), err
	}
	item, err := depot.Get(ctx, key)
	return ofItem(item), err
}

func (s space) scan(ctx context.Context, depot *client.Client, q client.Query) iter.Seq2[record, error] {
	if s.documents {
		return records(depot.ScanDocs(ctx, q), ofDocument)
	}
	return records(depot.Scan(ctx, q), ofItem)
}

func records[T any](scan iter.Seq2[T, error], of func(T) record) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		scan(func(found T, err error) bool { return yield(of(found), err) })
	}
}
