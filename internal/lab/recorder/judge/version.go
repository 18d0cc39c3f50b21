package judge

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// A write is all the attempts under one idempotency key.
type write struct {
	ops      []record.Op
	first    *record.Entry // the first attempt that may have made it; nil if all were refused
	acked    *record.Entry
	any      *record.Entry
	makers   []*record.Entry // every attempt that may have made it
	versions []*version
	removes  []sight
	relayed  bool // an edge took it, so the member that makes it gives it its dot
}

// mayBeBy says whether an attempt that may have made the write went to that member with that author's token.
func (w *write) mayBeBy(by record.Writer) bool {
	return slices.ContainsFunc(w.makers, func(e *record.Entry) bool { return (w.relayed || e.Member == by.Member) && e.Author == by.Author })
}

// A version is one value of a key or of a field, or one write to a counter.
type version struct {
	name, key, field string // key as storeKey spells it
	write            *write
	removers         []remover
	dot              string
	outlived         int64         // the last give-up of its key after which a survey showed it, since it had been waiting at an edge
	held             map[int]int64 // when each life was first seen to have it
}

// A remover is a write whose context saw a version, and what it left in that place, if anything.
type remover struct {
	write *write
	by    *version
}

// A sight is a version that a context saw. It is doubtful if it was part of a total that could not be read.
type sight struct {
	*version
	doubtful bool
}

// sights gives what the context in an entry's answer had seen of a record.
func (j *Judge) sights(id int, key string) (seen []sight) {
	if id == 0 {
		return nil
	}
	e := j.entry(id)
	if e.Kind == record.KindRead {
		s := j.decode(key, e.Items[0], nil)
		for v := range s.versions {
			seen = append(seen, sight{version: v})
		}
		for _, field := range s.unread {
			for _, v := range j.fields[key+"\x00"+field] {
				if v.write.any.Start < e.End {
					seen = append(seen, sight{version: v, doubtful: true})
				}
			}
		}
		return seen
	}
	for _, v := range j.writes[e.Write].versions {
		if v.key == key {
			seen = append(seen, sight{version: v})
		}
	}
	for _, op := range e.Ops {
		if op.Docs && record.StoreKey(true, op.Key) == key {
			seen = append(seen, j.sights(op.Context, key)...)
		}
	}
	return seen
}

// link finds what each write removes.
func (j *Judge) link() {
	for _, number := range slices.Sorted(maps.Keys(j.writes)) {
		w := j.writes[number]
		for _, op := range w.ops {
			if w.first == nil {
				break
			}
			key := record.StoreKey(op.Docs, op.Key)
			if op.Keep != "" {
				j.linkExtremes(w, op, key)
			}
			for _, s := range j.sights(op.Context, key) {
				name, sets := op.Set[s.field]
				if sets || slices.ContainsFunc(op.Remove, func(path string) bool {
					return path == "" || path == s.field || strings.HasPrefix(s.field, path+"/")
				}) {
					s.removers = append(s.removers, remover{w, j.versions[key+"\x00"+s.field+"\x00"+name]})
					w.removes = append(w.removes, s)
				}
			}
		}
	}
}

// linkExtremes has a $max or a $min remove every value that it beats, whichever was written first.
func (j *Judge) linkExtremes(w *write, op record.Op, key string) {
	j.Counts["check writes with $max or $min"]++
	for field, name := range op.Set {
		winner := j.versions[key+"\x00"+field+"\x00"+name]
		for _, v := range j.fields[key+"\x00"+field] {
			if v != winner && (v.name < name) == (op.Keep == "$max") {
				v.removers = append(v.removers, remover{w, winner})
				w.removes = append(w.removes, sight{version: v, doubtful: j.wasGivenUp(winner, math.MaxInt64)})
			}
		}
	}
}

// eachAncestor visits what a version's write removed from its place, and so on back, while visit returns true.
func eachAncestor(v *version, visit func(*version) bool) {
	for _, s := range v.write.removes {
		if !s.doubtful && s.key == v.key && s.field == v.field && visit(s.version) {
			eachAncestor(s.version, visit)
		}
	}
}

// accounted says whether a chain of writes, each of which saw the one before and was sent in time,
// leads from a version to one that is shown, or to a removal.
func (j *Judge) accounted(v *version, s showing, by int64, tried map[*version]bool) bool {
	tried[v] = true
	for _, r := range v.removers {
		if r.write.first.Start < by && (r.by == nil || s.versions[r.by] || !tried[r.by] && j.accounted(r.by, s, by, tried)) {
			return true
		}
	}
	return false
}

func place(key, field string) string {
	if doc, is := strings.CutPrefix(key, "\x01"); is {
		return fmt.Sprintf("field %s of document %q", field, doc)
	}
	return fmt.Sprintf("key %q", key)
}

func (v *version) String() string { return fmt.Sprintf("%s in %s", v.name, place(v.key, v.field)) }
