package traffic

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/lab/check/history"
)

// documentHabits are what a client of documents does, each as often as it is listed.
var documentHabits = []habit{
	(*client).read, (*client).read, (*client).read,
	(*client).update, (*client).update, (*client).update, (*client).update,
	(*client).carryContext, (*client).carryContext,
	(*client).writeStale,
	(*client).writeBlind, (*client).writeBlind,
	(*client).patchBatch,
	(*client).scan,
	(*client).repeatWrite,
}

// removable are the paths that a patch may set to null.
var removable = []string{"/brakes", "/brakes/pads", "/brakes/type", "/note", "/parts", "/status", "/stock"}

// A patch is a change to one document, as it is drawn.
type patch struct {
	client *client
	on     basis
	next   basis          // what the context in the answer will have seen
	body   map[string]any // nil for a delete of the document
	writes []history.Write
}

// newPatch deletes the document now and then. Otherwise it may remove something, and it changes up to three other fields.
func (c *client) newPatch(on basis) *patch {
	c.space.keys.writes.Add(1)
	p := &patch{client: c, on: on, next: basis{key: on.key, fields: map[string]basis{}, way: on.way, incremented: on.incremented}}
	maps.Copy(p.next.fields, on.fields)
	if c.random.IntN(15) == 0 && p.remove("") {
		return p
	}
	p.body = map[string]any{}
	removed := pick(c.random, removable)
	removes := c.random.IntN(4) == 0 && p.remove(removed)
	if removes {
		p.put(removed, nil)
	}
	wanted := 1 + c.random.IntN(3)
	for _, i := range c.random.Perm(len(fields)) {
		if f := fields[i]; len(p.writes) < wanted && (!removes || !f.within(removed)) {
			p.change(f)
		}
	}
	return p
}

// remove notes the removal of all at path, if the context allows. The context
// from an increment may be refused for that, so it removes no counter.
func (p *patch) remove(path string) bool {
	inside := slices.DeleteFunc(slices.Clone(fields), func(f field) bool { return !f.within(path) })
	if p.on.context == "" || p.on.incremented && slices.ContainsFunc(inside, func(f field) bool { return f.kind == counter }) {
		return false
	}
	for _, f := range inside {
		p.replace(f, history.Write{ID: p.client.newID(), Delete: true})
	}
	return true
}

func (p *patch) change(f field) {
	random, write, seen := p.client.random, history.Write{ID: p.client.newID()}, p.on.fields[f.path]
	switch {
	case f.kind == register && p.on.context != "":
		p.put(f.path, textOf(write.ID))
		p.replace(f, write)
	case f.kind == set && len(seen.elements) > 0 && random.IntN(2) == 0:
		write.Delete, write.Saw = true, []history.WriteID{pick(random, seen.elements)}
		p.put(f.path+"/"+strconv.FormatUint(uint64(write.Saw[0]), 10), nil)
		p.add(f, write)
	case f.kind == set:
		p.put(f.path+"/"+strconv.FormatUint(uint64(write.ID), 10), true)
		p.next.fields[f.path] = basis{saw: append(slices.Clip(seen.saw), write.ID), elements: append(slices.Clip(seen.elements), write.ID)}
		p.add(f, write)
	case f.kind == counter:
		amount, ok := p.client.traffic.api.digits.take(history.FieldKey(p.on.key, f.path), write.ID)
		if ok && p.on.context != "" && !p.on.incremented && random.IntN(5) == 0 {
			p.put(f.path, f.sign*amount)
			p.replace(f, write)
		} else if ok {
			p.put(f.path, map[string]any{"$inc": f.sign * amount})
			p.next.incremented = true
			p.add(f, write)
		}
	}
}

// replace adds a write that replaces all that the context had seen of a field.
func (p *patch) replace(f field, write history.Write) {
	write.Saw = p.on.fields[f.path].saw
	p.next.fields[f.path] = basis{saw: []history.WriteID{write.ID}}
	p.add(f, write)
}

func (p *patch) add(f field, write history.Write) {
	write.Key, write.Counter, write.Source = history.FieldKey(p.on.key, f.path), f.kind == counter, p.on.fields[f.path].source
	if len(p.writes) == 0 { // once is enough for the record
		write.Way = p.on.way
	}
	p.writes = append(p.writes, write)
}

func (p *patch) put(path string, value any) {
	names, object := strings.Split(path, "/")[1:], p.body
	for _, name := range names[:len(names)-1] {
		if object[name] == nil {
			object[name] = map[string]any{}
		}
		object = object[name].(map[string]any)
	}
	object[names[len(names)-1]] = value
}

func (c *client) patchCall(b basis) call {
	p := c.newPatch(b)
	request := call{op: history.Op{Kind: history.Delete, Documents: true, Writes: p.writes}, method: http.MethodDelete, path: c.space.path(b.key), context: b.context, next: []basis{p.next}}
	if p.body != nil {
		request.op.Kind, request.method = history.Patch, http.MethodPatch
		request.body, _ = json.Marshal(p.body) // maps, strings and numbers always encode
	}
	return request
}

// patchBatch changes a document on each shelf of a lot.
func (c *client) patchBatch(ctx context.Context) {
	request := call{op: history.Op{Kind: history.Batch, Documents: true}, method: http.MethodPost, path: "/v1/batch"}
	lot := c.space.keys.lot(c.random)
	var ops []wireOp
	for _, shelf := range shelves {
		key := history.ShelfPrefix(c.space.keys.run, shelf, lot) + pick(c.random, c.space.keys.slots)
		p := c.newPatch(append(c.call(ctx, c.member, c.space.getCall(key)).bases, basis{key: key})[0])
		op := wireOp{Op: "patch", Key: key, Context: p.on.context, Patch: p.body}
		if p.body == nil {
			op.Op = "delete_doc"
		}
		ops, request.op.Writes, request.next = append(ops, op), append(request.op.Writes, p.writes...), append(request.next, p.next)
	}
	request.body, _ = json.Marshal(map[string][]wireOp{"ops": ops}) // maps, strings and numbers always encode
	c.write(ctx, request)
}
