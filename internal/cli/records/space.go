package records

import (
	"context"
	"iter"
	"sync"

	"depotledger.example/depot/client"
)

// space is the flags of the commands that take both values and documents, whose keys are apart.
type space struct {
	// Docs and Values each narrow a command to one kind of record. They are off so that nothing is left out unasked. Give one if a key has both,
	// or only one kind matters. The gain was not measured, and there is no journal entry.
	Docs   bool `xor:"space" aliases:"doc" help:"Documents only."`
	Values bool `xor:"space" help:"Plain values only."`

	first int  // if not zero, read takes only so many siblings
	bare  bool // scan leaves out the siblings' values and contexts
}

// read returns a key's values or, if it has none, its document. It returns
// the document alone if only those are wanted, even if that is missing.
func (s space) read(ctx context.Context, depot *client.Client, key string) (item client.Item, _ *client.Document, err error) {
	if !s.Docs {
		if item, err = depot.GetFirst(ctx, key, s.first); err != nil || s.Values || len(item.Siblings) > 0 {
			return item, nil, err
		}
	}
	doc, err := depot.GetDoc(ctx, key)
	if err != nil || !s.Docs && !doc.Exists() {
		return item, nil, err
	}
	return item, &doc, nil
}

// scan yields each [client.Item] and [client.Document] that is wanted, in the order of their keys.
func (s space) scan(ctx context.Context, depot *client.Client, q client.Query) iter.Seq2[any, error] {
	return func(yield func(any, error) bool) {
		nextDoc, stop := iter.Pull2(depot.ScanDocs(ctx, q))
		defer stop()
		var doc client.Document
		var docErr error
		more := !s.Values
		if more {
			doc, docErr, more = nextDoc()
		}
		docsBefore := func(key string) bool {
			for ; more && (docErr != nil || key == "" || doc.Key != key && (doc.Key > key) == q.Reverse); doc, docErr, more = nextDoc() {
				if !yield(doc, docErr) {
					return false
				}
			}
			return true
		}
		if !s.Docs {
			for item, err := range s.items(ctx, depot, q) {
				if err == nil && !docsBefore(item.Key) || !yield(item, err) {
					return
				}
			}
		}
		docsBefore("")
	}
}

func (s space) items(ctx context.Context, depot *client.Client, q client.Query) iter.Seq2[client.Item, error] {
	if !s.bare {
		return depot.Scan(ctx, q)
	}
	return func(yield func(client.Item, error) bool) {
		var item client.Item
		for v, err := range depot.ScanValues(ctx, q) {
			if err != nil {
				yield(client.Item{}, err)
				return
			} else if v.Key != item.Key {
				if item.Key != "" && !yield(item, nil) {
					return
				}
				item = client.Item{Key: v.Key}
			}
			v.Sibling.Value = nil
			item.Siblings = append(item.Siblings, v.Sibling)
		}
		if item.Key != "" {
			yield(item, nil)
		}
	}
}

// watch yields the changes that are wanted, after one Ready for them all.
func (s space) watch(ctx context.Context, depot *client.Client, prefix string, opts ...client.WatchOption) iter.Seq2[client.Event, error] {
	type report struct {
		client.Event
		err error
	}
	return func(yield func(client.Event, error) bool) {
		var watchers sync.WaitGroup
		defer watchers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		reports, unready := make(chan report), 0
		follow := func(wanted bool, events iter.Seq2[client.Event, error]) {
			if !wanted {
				return
			}
			unready++
			watchers.Go(func() {
				for event, err := range events {
					select {
					case reports <- report{event, err}:
					case <-ctx.Done():
					}
				}
			})
		}
		follow(!s.Docs, depot.Watch(ctx, prefix, opts...))
		follow(!s.Values, depot.WatchDocs(ctx, prefix, "", opts...))
		for {
			select {
			case <-ctx.Done():
				return
			case r := <-reports:
				if r.Kind == client.Ready {
					unready--
				}
				if (r.Kind != client.Ready || unready == 0) && !yield(r.Event, r.err) {
					return
				}
			}
		}
	}
}
