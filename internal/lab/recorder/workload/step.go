package workload

import (
	"fmt"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// skewed favours low numbers.
func (cl *Client) skewed(n int) int {
	x := cl.Rng.Float64()
	return int(x * x * x * float64(cl.held(n)))
}

// held gives how many of n numbered keys the client can use.
func (cl *Client) held(n int) int {
	if cl.edge() != nil {
		return heldKeys
	}
	return n
}

func (cl *Client) anyMember() *rig.Member {
	if edge := cl.edge(); edge != nil {
		return edge
	}
	members := cl.c.Members()
	return members[cl.Rng.IntN(len(members))]
}

// context is fresh from here, fresh from elsewhere, or of any age.
func (cl *Client) context(m *rig.Member, docs bool, key string) Context {
	switch n := cl.Rng.IntN(10); {
	case n < 6:
		return cl.Get(m, docs, key)
	case n < 8:
		return cl.Get(cl.anyMember(), docs, key)
	}
	return cl.recall(cl.Rng, shelf{cl.edge(), docs, key})
}

func (cl *Client) editValue(r *Request, key string, c Context) {
	if c.text != "" && cl.Rng.IntN(8) == 0 {
		r.add(record.Op{Key: key, Remove: []string{""}}, c)
	} else {
		r.add(record.Op{Key: key, Set: map[string]string{"": r.fresh("")}}, c)
	}
}

// AddEntry writes a key that nothing will overwrite, so that its loss cannot be excused.
func (cl *Client) AddEntry(r *Request) {
	key := fmt.Sprintf("l/%02d/%d.%d", cl.Rng.IntN(cl.held(100)), r.Number, len(r.ops))
	r.Put(key)
}

func (cl *Client) editDoc(r *Request, key string, c Context) {
	op := record.Op{Docs: true, Key: key, Set: map[string]string{}}
	fields := []string{"f0", "f1", "f2", "f3", "o/a", "o/b"}
	switch n := cl.Rng.IntN(40); {
	case c.text == "" || n < 5:
		element := "s/" + r.fresh("")
		op.Set[element] = r.fresh("s")
	case n < 12:
		op.Remove = []string{fields[cl.Rng.IntN(len(fields))]}
		for field := range c.Item.Fields {
			if field[0] == 's' && cl.Rng.IntN(2) == 0 {
				op.Remove = append(op.Remove, field)
			}
		}
	case n < 13:
		op.Remove = []string{"o"}
	case n < 14:
		op.Remove = []string{""}
	default:
		for range 1 + cl.Rng.IntN(3) {
			field := fields[cl.Rng.IntN(len(fields))]
			op.Set[field] = r.fresh(field)
		}
	}
	r.add(op, c)
}

func (cl *Client) increment(r *Request, key string) {
	field, amount := cl.digit(key)
	r.add(record.Op{Docs: true, Key: key, Inc: map[string]string{field: amount}}, Context{})
}

func (cl *Client) setCounter(r *Request, key string, c Context) {
	if c.text == "" {
		cl.increment(r, key)
		return
	}
	field, amount := cl.digit(key)
	switch n := cl.Rng.IntN(20); {
	case n < 1:
		r.add(record.Op{Docs: true, Key: key, Remove: []string{""}}, c)
	case n < 4:
		r.add(record.Op{Docs: true, Key: key, Remove: []string{field}}, c)
	default:
		r.add(record.Op{Docs: true, Key: key, Set: map[string]string{field: amount}}, c)
	}
}

// Step makes one piece of work.
func (cl *Client) Step() {
	m := cl.home
	if m == nil {
		m = cl.anyMember()
	}
	p := m.Process.Load()
	if p == nil || m.Idle.Load() {
		return
	}
	value, doc := KeyOf("v", cl.skewed(HotValues)), KeyOf("d", cl.skewed(HotDocs))
	counter := KeyOf("c", min(cl.Rng.IntN(cl.held(CounterDocs)), cl.Rng.IntN(CounterDocs)))
	r := cl.NewRequest()
	switch n := cl.Rng.IntN(100); {
	case n < 8:
		cl.Get(m, false, value)
	case n < 13:
		cl.Get(m, true, doc)
	case n < 21:
		cl.Get(m, true, counter)
	case n < 24:
		cl.browse(p, false)
	case n < 26:
		cl.repeat()
	case n < 44:
		cl.editValue(r, value, cl.context(m, false, value))
	case n < 46:
		cl.editValue(r, value, Context{})
	case n < 54:
		cl.AddEntry(r)
	case n < 70:
		cl.editDoc(r, doc, cl.context(m, true, doc))
	case n < 88:
		cl.increment(r, counter)
	case n < 91:
		cl.setCounter(r, counter, cl.context(m, true, counter))
	default:
		cl.editValue(r, value, cl.context(m, false, value))
		cl.AddEntry(r)
		cl.editDoc(r, doc, cl.context(m, true, doc))
		cl.increment(r, counter)
		cl.AddEntry(r)
		cl.lastBatch.Store(&r.ops)
	}
	if len(r.ops) > 0 {
		cl.submit(m, r)
	}
}

// SearchStep makes one piece of work with the calls that read many records, or with the writes that those look for.
func (cl *Client) SearchStep() {
	p := cl.home.Process.Load()
	if p == nil || cl.home.Idle.Load() {
		return
	}
	switch n := cl.Rng.IntN(10); {
	case n < 1:
		cl.browse(p, true)
	case n < 3:
		cl.keepExtreme()
	case n < 5 || cl.edge() != nil:
		cl.readMany(p)
	case n < 7:
		cl.addDocument()
	default:
		cl.c.Record.Add(cl.anyQuery(p))
	}
}

// extremesPerDoc bounds the writes to one document of $max and $min, since the judge compares each pair.
const extremesPerDoc = 24

// keepExtreme sends a $max or a $min of a random string, and reads the document.
func (cl *Client) keepExtreme() {
	r, key := cl.NewRequest(), KeyOf("x", int(cl.extremes.Add(1)/extremesPerDoc))
	field := []string{"max", "min"}[cl.Rng.IntN(2)]
	value := fmt.Sprintf("%03d%s", cl.Rng.IntN(1000), r.fresh(field))
	r.add(record.Op{Docs: true, Key: key, Keep: "$" + field, Set: map[string]string{field: value}}, Context{})
	cl.Write(cl.home, r)
	cl.Get(cl.home, true, key)
}

// browse reads one short page. One that goes backwards may have a lower bound too.
func (cl *Client) browse(p *rig.Process, reverse bool) {
	i := cl.Rng.IntN(4)
	prefix := []string{"v/", "d/", "c/", fmt.Sprintf("l/%02d/", cl.Rng.IntN(cl.held(100)))}[i]
	e := &record.Entry{Docs: i == 1 || i == 2, Key: prefix, Reverse: reverse}
	if i < 3 && cl.Rng.IntN(2) == 0 {
		e.After = KeyOf(prefix[:1], cl.Rng.IntN(CounterDocs))
	}
	if reverse && i < 3 && cl.Rng.IntN(2) == 0 {
		e.Until = KeyOf(prefix[:1], cl.Rng.IntN(heldKeys))
	}
	e.Limit = 5 + cl.Rng.IntN(30)
	cl.c.Record.Add(cl.page(p, e))
}

// repeat sends again a write that has been answered.
func (cl *Client) repeat() {
	if len(cl.past) > 0 {
		i := cl.Rng.IntN(len(cl.past))
		if old := cl.past[i]; time.Since(old.first) < 9*time.Minute {
			cl.Attempt(old)
		}
		cl.past = append(cl.past[:i], cl.past[i+1:]...)
	}
}

// submit makes a write, and at times reads it back or writes again.
func (cl *Client) submit(m *rig.Member, r *Request) {
	if cl.home == nil && strings.HasSuffix(cl.name, "4") && cl.Rng.IntN(10) == 0 {
		r.Copies = []int{2, 3, len(cl.c.Members())}[cl.Rng.IntN(3)]
	}
	e, c := cl.Write(m, r)
	switch op := r.ops[0]; {
	case e == nil || e.Code != "":
	case r.Copies > 0:
		for _, at := range cl.c.Members() {
			cl.Get(at, op.Docs, op.Key)
		}
	case cl.Rng.IntN(4) == 0:
		cl.Get(m, op.Docs, op.Key)
	case c.text != "" && cl.Rng.IntN(4) == 0: // go on without reading, perhaps at the next depot
		if r = cl.NewRequest(); op.Docs {
			cl.editDoc(r, op.Key, c)
		} else {
			cl.editValue(r, op.Key, c)
		}
		if cl.home == nil {
			m = cl.anyMember()
		}
		cl.Write(m, r)
	}
}
