//go:build linux

package clients_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

// A goDriver makes the suite's calls through the Go client.
type goDriver struct {
	*client.Client
	ctx   context.Context
	event func() (client.Event, error, bool)
}

func goClient(t *testing.T, _ *stage) driver {
	d := &goDriver{ctx: t.Context()}
	return func(q request) answer {
		a, err := d.answer(t, q)
		problem, answered := errors.AsType[*client.Error](err)
		switch {
		case errors.Is(err, client.ErrOutcomeUnknown):
			return answer{Error: "outcome_unknown"}
		case errors.Is(err, client.ErrUnseenConflict):
			return answer{Error: "unseen_conflict"}
		case errors.Is(err, client.ErrPartial):
			return answer{Error: "partial"}
		case errors.Is(err, client.ErrBadRequest):
			return answer{Error: "bad_request"}
		case answered && problem.Declare != nil:
			return answer{Error: string(problem.Code), Kind: problem.Declare.Name}
		case answered:
			return answer{Error: string(problem.Code), Next: problem.Resume, Key: problem.Key, Path: problem.Path}
		}
		return withError(a, err)
	}
}

func (d *goDriver) answer(t *testing.T, q request) (a answer, err error) {
	switch q.Call {
	case "connect":
		d.Client, err = client.New(q.URL, client.Options{Token: q.Token, NewToken: inTurn(q.Tokens), AttemptTimeout: time.Duration(q.TimeoutSeconds * float64(time.Second)),
			RetryFor: time.Duration(q.RetrySeconds * float64(time.Second))})
	case "declare", "undeclare", "validate", "block", "unblock":
		return d.access(q)
	case "keep_files", "put_file", "attach_file", "get_file", "stat_file", "delete_file", "scan_files":
		return d.files(q)
	case "set_session":
		d.SetSession(q.After)
	case "state":
		_, a.Behind = d.Behind()
		a.Session = d.Session()
	case "get":
		item, err := d.Get(d.ctx, q.Key)
		return ofItem(item), err
	case "get_doc":
		doc, err := d.GetDoc(d.ctx, q.Key)
		return ofDocument(doc), err
	case "read":
		records, err := d.Read(d.ctx, client.Keys{Docs: q.Keys, Values: q.Keys})
		for _, doc := range records.Docs {
			a.Records = append(a.Records, ofDocument(doc))
		}
		for _, item := range records.Values {
			a.Records = append(a.Records, ofItem(item))
		}
		return a, err
	case "scan", "scan_keys":
		query := client.Query{Until: q.Until, Reverse: q.Reverse, KeysOnly: q.Call == "scan_keys", Prefix: q.Key, PageSize: 2, ConflictsOnly: q.Conflicts, NoContexts: q.NoContexts}
		if q.Docs {
			return keysOf(d.ScanDocs(d.ctx, query), ofDocument)
		}
		return keysOf(d.Scan(d.ctx, query), ofItem)
	case "query":
		return keysOf(d.Query(d.ctx, q.search(t)), ofDocument)
	case "count":
		n, err := d.Count(d.ctx, q.search(t))
		return answer{Count: int(n)}, err
	case "groups":
		groups, err := d.Groups(d.ctx, q.search(t), q.Fields[0])
		a.Groups, _ = json.Marshal(groups)
		return a, err
	case "sum":
		total, err := d.Sum(d.ctx, q.search(t), q.Fields[0])
		return answer{Keys: []string{fmt.Sprintf("%d %s %d", total.Count, total.Sum, total.Skipped)}}, err
	case "sums":
		totals, err := d.Sums(d.ctx, q.search(t), q.Fields[0], q.Fields[1])
		for _, g := range totals {
			a.Keys = append(a.Keys, fmt.Sprintf("%s %d %s %d", g.Value, g.Count, g.Sum, g.Skipped))
		}
		return a, err
	case "csv":
		report := client.Report{}
		if q.Scan {
			report.Sum, report.Group, q.Fields = q.Fields[0], q.Fields[1], nil
		}
		file, err := d.CSV(d.ctx, q.search(t), report)
		return answer{Kind: string(file)}, err
	case "create_index":
		_, err = d.CreateIndex(d.ctx, client.IndexSpec{Name: q.Index, Prefix: q.Key, Fields: q.Fields})
	case "delete_index":
		err = d.DeleteIndex(d.ctx, q.Index)
	case "indexes":
		indexes, err := d.Indexes(d.ctx)
		for _, index := range indexes {
			a.Keys = append(a.Keys, index.Name+" "+index.State)
		}
		return a, err
	case "changes":
		page, err := d.Changes(d.ctx, q.After, q.Key, 0)
		for _, e := range page.Edits {
			a.Keys = append(a.Keys, e.Key)
		}
		a.Next = page.Next
		return a, err
	case "await_changes":
		page, err := d.Changes(d.ctx, q.After, q.Key, 0, client.Wait(30*time.Second), client.IncludeDocs())
		for _, e := range page.Edits {
			a.Records = append(a.Records, answer{Key: e.Key, Kind: e.Batch, Doc: e.Doc})
		}
		return a, err
	case "watch":
		var opts []client.WatchOption
		if q.NoContexts {
			opts = append(opts, client.NoContexts())
		}
		events := d.WatchFrom(d.ctx, q.Key, q.After, opts...)
		if q.Docs {
			events = d.WatchDocs(d.ctx, q.Key, q.After, opts...)
		}
		var stop func()
		d.event, stop = iter.Pull2(events)
		t.Cleanup(stop)
		fallthrough
	case "next":
		event, err, _ := d.event()
		a = ofItem(event.Item)
		a.Kind, a.Next, a.Doc = string(event.Kind), event.ID, event.Document.Doc
		return a, err
	default:
		return d.write(q)
	}
	return a, err
}

func (d *goDriver) write(q request) (a answer, err error) {
	opts := []client.WriteOption{client.IdempotencyKey(q.Options.IdempotencyKey), client.Copies(max(q.Options.Copies, 1), &a.Copies)}
	if q.Options.IfMatch != "" {
		opts = append(opts, client.IfMatch(q.Options.IfMatch))
	} else if q.Options.IfAbsent {
		opts = append(opts, client.IfAbsent())
	}
	var result client.Result
	switch q.Call {
	case "put":
		result, err = d.Put(d.ctx, q.Key, q.Value, q.Context, opts...)
	case "delete":
		result, err = d.Delete(d.ctx, q.Key, q.Context, opts...)
	case "patch":
		result, err = d.Patch(&pausing{Context: d.ctx, pause: time.Duration(q.PauseSeconds * float64(time.Second))}, q.Key, q.Patch, q.Context, opts...)
	case "delete_doc":
		result, err = d.DeleteDoc(d.ctx, q.Key, q.Context, opts...)
	case "update":
		result, err = client.UpdateDoc(d.ctx, d.Client, q.Key, q.change, opts...)
	case "batch":
		var ops []client.Op
		for _, op := range q.Ops {
			made := client.Op{Doc: op.Call == "patch", Key: op.Key, Value: append(op.Value, op.Patch...)}
			if op.Options.IfMatch != "" {
				made = made.IfMatch(op.Options.IfMatch)
			} else if op.Options.IfAbsent {
				made = made.IfAbsent()
			}
			ops = append(ops, made)
		}
		results, err := d.Batch(d.ctx, ops)
		return answer{Keys: make([]string, len(results))}, err
	}
	a.Context, a.Siblings = result.Context, result.Siblings
	return a, err
}

func (q request) search(t *testing.T) client.Search {
	s := client.Search{Prefix: q.Key, Fields: q.Fields, Reverse: q.Reverse, Scan: q.Scan, PageSize: 2}
	must(t, json.Unmarshal(q.Where, &s.Where))
	return s
}

// change makes an update's assignments. It passes the elements of an array through a type that rounds them.
func (q request) change(doc *map[string]lossy) error {
	for name, element := range q.Append {
		(*doc)[name] = lossy{append((*doc)[name].value.([]any), element)}
	}
	if q.Patch == nil {
		return nil
	}
	return json.Unmarshal(q.Patch, doc)
}

// A lossy value has a float64 for each element of an array that fits one.
type lossy struct{ value any }

func (l lossy) MarshalJSON() ([]byte, error) { return json.Marshal(l.value) }

func (l *lossy) UnmarshalJSON(text []byte) error {
	var elements []json.RawMessage
	if l.value = raw(string(text)); json.Unmarshal(text, &elements) != nil {
		return nil
	}
	rounded := make([]any, len(elements))
	for i, element := range elements {
		if json.Unmarshal(element, &rounded[i]) != nil {
			rounded[i] = element
		}
	}
	l.value = rounded
	return nil
}

// A pausing context stops its caller in the wait before a retry. A call asks for Err as it begins, and again before each wait.
type pausing struct {
	context.Context
	pause time.Duration
	asked atomic.Int32
}

func (p *pausing) Err() error {
	p.asked.Add(1)
	return p.Context.Err()
}

func (p *pausing) Done() <-chan struct{} {
	if p.asked.CompareAndSwap(2, 3) {
		time.Sleep(p.pause)
	}
	return p.Context.Done()
}

func ofItem(item client.Item) answer {
	a := answer{Key: item.Key, Context: item.Context, ETag: item.ETag, Partial: item.Partial, Values: item.Values()}
	for _, s := range item.Siblings {
		a.Authors = append(a.Authors, s.Author)
	}
	return a
}

func ofDocument(doc client.Document) answer {
	a := answer{Key: doc.Key, Context: doc.Context, ETag: doc.ETag, Partial: doc.Partial, Doc: doc.Doc, Conflicts: map[string][]string{}}
	for _, c := range doc.Conflicts {
		for _, v := range c.Values {
			var text string
			_ = json.Unmarshal(v.Value, &text) // the suite's are all strings
			a.Conflicts[c.Path] = append(a.Conflicts[c.Path], text)
		}
	}
	return a
}

func keysOf[T any](records iter.Seq2[T, error], of func(T) answer) (a answer, _ error) {
	for record, err := range records {
		if err != nil {
			return a, err
		}
		a.Keys, a.Context = append(a.Keys, of(record).Key), a.Context+of(record).Context
		a.ETag += of(record).ETag
	}
	return a, nil
}
