package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/records"
)

// A space makes the calls that differ between a run of values and a run of documents.
type space struct {
	*client.Client
	catalog records.Catalog
}

func (s space) documents() bool { return s.catalog.Values == records.Documents }

// A record is what a read found, and the writes that made it.
type record struct {
	key     records.Key
	context client.Context
	writes  []records.ID
	wrong   error // if no writes could have made it
}

func (s space) ofItem(item client.Item) record {
	r := record{context: item.Context}
	if r.key, r.wrong = records.ParseKey(item.Key); r.wrong == nil {
		r.writes, r.wrong = Identify(s.catalog, r.key, item)
	}
	return r
}

func (s space) ofDocument(doc client.Document) record {
	r := record{context: doc.Context}
	if r.key, r.wrong = records.ParseKey(doc.Key); r.wrong != nil || !doc.Exists() {
		return r
	}
	var agreed map[string]json.RawMessage
	err := json.Unmarshal(doc.Doc, &agreed)
	fields := make(map[string][]json.RawMessage, len(agreed))
	for name, value := range agreed {
		fields[name] = []json.RawMessage{value}
	}
	for _, c := range doc.Conflicts {
		for _, v := range c.Values {
			fields[c.Path[1:]] = append(fields[c.Path[1:]], v.Value)
		}
	}
	if len(fields[records.Counter]) > 1 {
		err = fmt.Errorf("the increments of %s are in conflict", r.key)
	}
	r.writes, r.wrong = s.catalog.IdentifyFields(r.key, fields)
	r.wrong = errors.Join(err, r.wrong)
	return r
}

func (s space) get(ctx context.Context, key records.Key) (r record, err error) {
	if s.documents() {
		var doc client.Document
		doc, err = s.GetDoc(ctx, key.String())
		r = s.ofDocument(doc)
	} else {
		var item client.Item
		item, err = s.Get(ctx, key.String())
		r = s.ofItem(item)
	}
	return r.asked(key), err
}

// asked returns the record as the answer about a key.
func (r record) asked(key records.Key) record {
	if r.key != key {
		r.wrong = fmt.Errorf("asked for %s, and was given %s", key, r.key)
	}
	return r
}

// getMany is get for several keys in one call.
func (s space) getMany(ctx context.Context, keys []records.Key) (found []record, _ error) {
	var names []string
	for _, key := range keys {
		names = append(names, key.String())
	}
	wanted := client.Keys{Values: names}
	if s.documents() {
		wanted = client.Keys{Docs: names}
	}
	answer, err := s.Read(ctx, wanted)
	if err != nil {
		return nil, err
	} else if got := len(answer.Docs) + len(answer.Values); got != len(keys) {
		return nil, fmt.Errorf("asked for %d records, and was given %d", len(keys), got)
	}
	for i, doc := range answer.Docs {
		found = append(found, s.ofDocument(doc).asked(keys[i]))
	}
	for i, item := range answer.Values {
		found = append(found, s.ofItem(item).asked(keys[i]))
	}
	return found, nil
}

// save makes an edit in place of what was read.
func (s space) save(ctx context.Context, e Edit, seen client.Context) (err error) {
	key := e.Key.String()
	switch value := s.catalog.AppendValue; {
	case e.Delete && s.documents():
		_, err = s.DeleteDoc(ctx, key, seen)
	case e.Delete:
		_, err = s.Delete(ctx, key, seen)
	case !s.documents():
		_, err = s.Put(ctx, key, value(make([]byte, 0, 320), e.Key, e.ID), seen)
	case len(e.Read) == 0:
		_, err = s.Patch(ctx, key, json.RawMessage(value(nil, e.Key, e.ID)), seen)
	default:
		_, err = s.Patch(ctx, key, s.catalog.Patch(e.Key, e.ID), seen)
	}
	return err
}

func (s space) scan(ctx context.Context, q client.Query) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		if s.documents() {
			s.ScanDocs(ctx, q)(func(doc client.Document, err error) bool { return yield(s.ofDocument(doc), err) })
		} else {
			s.Scan(ctx, q)(func(item client.Item, err error) bool { return yield(s.ofItem(item), err) })
		}
	}
}

func (s space) watch(ctx context.Context, prefix, lastID string) iter.Seq2[client.Event, error] {
	if s.documents() {
		return s.WatchDocs(ctx, prefix, lastID)
	}
	return s.WatchFrom(ctx, prefix, lastID)
}

func (s space) ofChange(e client.Event) record {
	if s.documents() {
		return s.ofDocument(e.Document)
	}
	return s.ofItem(e.Item)
}

// Identify returns the writes that made an item's values, or an error if the
// item is not one that key could hold.
func Identify(catalog records.Catalog, key records.Key, item client.Item) ([]records.ID, error) {
	ids := make([]records.ID, 0, len(item.Siblings))
	for _, sibling := range item.Siblings {
		id, err := catalog.Identify(key, sibling.Value)
		if err != nil {
			return nil, err
		}
		if slices.Contains(ids, id) {
			return nil, fmt.Errorf("%s shows write %s twice", key, id)
		}
		ids = append(ids, id)
	}
	return ids, nil
}
