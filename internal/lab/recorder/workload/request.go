package workload

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/url"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// A Request is a write, which may be attempted several times.
type Request struct {
	Number       int
	ops          []record.Op
	contexts     []string
	Copies       int
	method, path string
	body         []byte
	member       *rig.Member
	life         int
	marked       bool // the next attempt says that it is the first
	first        time.Time
}

// NewClient makes a client, which roams if it has no home.
func (l *Load) NewClient(name string, seed uint64, home *rig.Member) *Client {
	h := fnv.New64a()
	h.Write([]byte(name))
	return &Client{Load: l, name: name, Rng: rand.New(rand.NewPCG(seed, h.Sum64())), home: home, Stopped: func() bool { return false }}
}

// NewRequest begins a write.
func (cl *Client) NewRequest() *Request { return &Request{Number: int(cl.writes.Add(1))} }

func (r *Request) add(op record.Op, c Context) {
	op.Context = c.Entry
	r.ops, r.contexts = append(r.ops, op), append(r.contexts, c.text)
}

// fresh names a value that nothing else has.
func (r *Request) fresh(field string) string {
	return fmt.Sprintf("w%d.%d%s", r.Number, len(r.ops), strings.ReplaceAll(field, "/", ""))
}

func patchOf(op record.Op) map[string]any {
	patch := map[string]any{}
	put := func(path string, value any) {
		if outer, inner, nested := strings.Cut(path, "/"); !nested {
			patch[path] = value
		} else if object, ok := patch[outer].(map[string]any); ok {
			object[inner] = value
		} else {
			patch[outer] = map[string]any{inner: value}
		}
	}
	for field, value := range op.Set {
		if record.IsCounter(field) {
			put(field, json.Number(value))
		} else {
			put(field, value)
		}
	}
	for field, amount := range op.Inc {
		put(field, map[string]any{"$inc": json.Number(amount)})
	}
	for _, path := range op.Remove {
		put(path, nil)
	}
	return patch
}

func (r *Request) encode() {
	var batch []map[string]any
	for i, op := range r.ops {
		wire := map[string]any{"key": op.Key}
		switch deletes := len(op.Remove) == 1 && op.Remove[0] == ""; {
		case deletes && op.Docs:
			wire["op"], r.method = "delete_doc", "DELETE"
		case deletes:
			wire["op"], r.method = "delete", "DELETE"
		case op.Docs:
			wire["op"], wire["patch"], r.method = "patch", patchOf(op), "PATCH"
			r.body, _ = json.Marshal(wire["patch"])
		default:
			wire["op"], wire["value"], r.method = "put", valueOf(op.Set[""]), "PUT"
			r.body = []byte(valueOf(op.Set[""]))
		}
		if r.contexts[i] != "" {
			wire["context"] = r.contexts[i]
		}
		r.path = PathOf(op.Docs) + "/" + url.PathEscape(op.Key)
		batch = append(batch, wire)
	}
	if len(batch) > 1 {
		r.method, r.path = "POST", "/v1/batch"
		r.body, _ = json.Marshal(map[string]any{"ops": batch})
	}
}

// Put adds a new value for a key, with no context.
func (r *Request) Put(key string) {
	r.add(record.Op{Key: key, Set: map[string]string{"": r.fresh("")}}, Context{})
}

// PutLarge is Put of a value like a photograph.
func (r *Request) PutLarge(key string) {
	r.add(record.Op{Key: key, Set: map[string]string{"": r.fresh(largeSuffix)}}, Context{})
}

// Delete adds the removal of what a context saw of a key.
func (r *Request) Delete(key string, c Context) { r.add(record.Op{Key: key, Remove: []string{""}}, c) }

// DeleteDocument is Delete for a document.
func (r *Request) DeleteDocument(key string, c Context) {
	r.add(record.Op{Docs: true, Key: key, Remove: []string{""}}, c)
}

// Increment adds an amount to some counters of a document. It must be a power of four that they have not had.
func (r *Request) Increment(key string, fields []string, amount int64) {
	r.add(record.Op{Docs: true, Key: key, Inc: toEach(fields, amount)}, Context{})
}

// SetCounters replaces what a context saw of some counters with such an amount.
func (r *Request) SetCounters(key string, fields []string, amount int64, c Context) {
	r.add(record.Op{Docs: true, Key: key, Set: toEach(fields, amount)}, c)
}

func toEach(fields []string, amount int64) map[string]string {
	amounts := map[string]string{}
	for _, field := range fields {
		amounts[field] = fmt.Sprint(amount)
	}
	return amounts
}
