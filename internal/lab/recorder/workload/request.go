package workload

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/url"
	"strconv"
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
	attempts     int
	reuses       int // the write whose idempotency key it takes, if not its own
	condition    *record.Condition
	tag          string // for If-Match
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
		} else if op.Keep != "" {
			put(field, map[string]any{op.Keep: value})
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
		wire := map[string]any{"key": op.Key, "op": op.Verb()}
		switch op.Verb() {
		case "delete", "delete_doc":
			r.method = "DELETE"
		case "patch":
			wire["patch"], r.method = patchOf(op), "PATCH"
			r.body, _ = json.Marshal(wire["patch"])
		default:
			wire["value"], r.method = valueOf(op.Set[""]), "PUT"
			r.body = []byte(valueOf(op.Set[""]))
		}
		if r.contexts[i] != "" {
			wire["context"] = r.contexts[i]
		}
		if c := r.condition; c != nil && c.Op == i && c.Absent {
			wire["if_none_match"] = "*"
		} else if c != nil && c.Op == i {
			wire["if_match"] = r.tag
		}
		r.path = PathOf(op.Docs) + "/" + url.PathEscape(op.Key)
		batch = append(batch, wire)
	}
	if len(batch) > 1 {
		r.method, r.path = "POST", "/v1/batch"
		r.body, _ = json.Marshal(map[string]any{"ops": batch})
	}
}

// header gives the headers of the next attempt, but for its token and session.
func (r *Request) header() map[string]string {
	header := map[string]string{"Idempotency-Key": fmt.Sprintf("write-%d", cmp.Or(r.reuses, r.Number))}
	if r.marked {
		header["Idempotency-First-Attempt"] = "true"
	}
	if len(r.ops) == 1 && r.contexts[0] != "" {
		header["Depot-Context"] = r.contexts[0]
	}
	if r.Copies > 0 {
		header["Depot-Copies"] = strconv.Itoa(r.Copies)
	}
	switch {
	case r.condition == nil || len(r.ops) > 1:
	case r.condition.Absent:
		header["If-None-Match"] = "*"
	default:
		header["If-Match"] = r.tag
	}
	return header
}

// Put adds a new value for a key, with no context.
func (r *Request) Put(key string) { r.Replace(key, Context{}) }

// Replace adds a new value in place of those that a context saw.
func (r *Request) Replace(key string, c Context) {
	r.add(record.Op{Key: key, Set: map[string]string{"": r.fresh("")}}, c)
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

// MarkFirst has the next attempt say that it is the first.
func (r *Request) MarkFirst() { r.marked = true }
