//go:build linux

package clients_test

import (
	"bytes"
	"compress/zlib"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/causaltest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
	"depotledger.example/depot/internal/edge/wire"
)

// The tablet has its own merge, hash, encodings and refusals. This holds them to Go's, on generated histories of one record.
func TestATabletAgreesWithGo(t *testing.T) {
	t.Parallel()
	var vectors struct {
		Histories [][]vector
		Patches   map[string]string // each one's refusal, if any
		Copies    [][2]string       // a lost dot, and the label of its copy
	}
	for top := range causal.Origin(16) {
		lost := causal.Dot{Origin: top<<60 | 0xabc, Counter: 5}
		spell := func(d causal.Dot) string { return fmt.Sprintf("%016x-%d", uint64(d.Origin), d.Counter) }
		vectors.Copies = append(vectors.Copies, [2]string{spell(lost), spell(causal.CopyLabel(lost))})
	}
	for seed := range uint64(400) {
		h := &recordHistory{t: t, Rand: rand.New(rand.NewPCG(seed, 0)), key: "wagon/é😀", counters: causal.Clock{}}
		if seed%8 > 0 {
			h.key = document.Prefix + h.key
		}
		vectors.Histories = append(vectors.Histories, h.play(30))
	}
	vectors.Patches = map[string]string{}
	for _, patch := range patchesAtTheLimits() {
		_, err := document.CheckPatch([]byte(patch))
		vectors.Patches[patch] = codeOf(t, err)
	}
	text, err := json.Marshal(vectors)
	must(t, err)
	project := installPackage(t)
	must(t, os.WriteFile(filepath.Join(project, "vectors.json"), text, 0o644))
	run(t, ".", "cp", "testdata/tablet/vectors.mjs", project)
	run(t, project, "node", "vectors.mjs")
}

// A vector is a step of a history, and the record after it.
type vector struct {
	Frames []byte       // of a pull's answer, inflated
	Write  *vectorWrite // or else a write at the tablet

	Hash      string
	Doc       string
	Conflicts []string // "path value dot" for each value
}

type vectorWrite struct {
	Key, Text, Stream, Refusal string
	Number                     uint64
	Time                       int64
	Blind                      bool // otherwise it has the context of a read
	Push                       []byte
}

type recordHistory struct {
	t *testing.T
	*rand.Rand
	key      string
	record   causal.Record
	counters causal.Clock
}

var (
	ownStream    = wire.NewStream("van", 7)
	otherOrigins = []causal.Origin{causal.NewOrigin(1, 9), causal.NewOrigin(2, 0xffffffffff), document.FoldOrigin(3)}
)

func (h *recordHistory) play(steps int) (vectors []vector) {
	var answer bytes.Buffer
	w, sent := wire.NewWriter(&answer), 0
	for range steps {
		var v vector
		if h.IntN(2) == 0 {
			v.Write = h.write()
		} else {
			change := h.change()
			w.Change(&change)
			must(h.t, w.Flush())
			r, err := zlib.NewReader(bytes.NewReader(answer.Bytes()))
			must(h.t, err)
			inflated, _ := io.ReadAll(r) // an answer has no end
			v.Frames, sent, h.record = inflated[sent:], len(inflated), change.Apply(h.record)
		}
		if v.Hash = fmt.Sprintf("%016x", wire.Hash(h.key, h.record)); document.IsKey(h.key) {
			view := documenttest.Merge(h.record).View()
			v.Doc = string(view.JSON)
			for _, c := range view.Conflicts {
				for _, value := range c.Values {
					v.Conflicts = append(v.Conflicts, fmt.Sprintf("%s %s %s", c.Path, value.JSON, value.From.Dot))
				}
			}
		}
		vectors = append(vectors, v)
	}
	return vectors
}

// text returns a patch, which serves as a plain value too, or nothing for a delete.
func (h *recordHistory) text() string {
	// JavaScript would reorder these names, or sort them otherwise, and would round these numbers.
	names := []string{`"10"`, `"9"`, `"a/b"`, `"~1"`, `"😀"`, `"\uffff"`, `"__proto__"`, `""`, `"n"`}
	values := []string{
		`1.0`, `1`, `-0`, `1e400`, `9223372036854775807`, `"\u0061"`, `"a"`, `[{"b":1,"constructor":2.0}]`, `[{"constructor":2.0,"b":1}]`, `"\\\""`, `null`,
		`{"$inc":9223372036854775807}`, `{"$inc":-9223372036854775808}`, `{"$max":9007199254740993}`, `{"$max":9007199254740992.5}`,
		`{"$max":10e-1}`, `{"$min":-0.05e2}`, `{"$min":0.0}`, `{"$max":"😀"}`, `{"$max":"\uffff"}`,
	}
	switch mark := fmt.Sprint(h.IntN(3)); h.IntN(12) {
	case 0:
		return ""
	case 1:
		return documenttest.CounterPatch(h.IntN)
	case 2:
		return documenttest.MarkerPatch(h.IntN, mark)
	case 3, 4:
		return documenttest.ExtremePatch(h.IntN, mark)
	case 5, 6, 7:
		return documenttest.Patch(h.IntN, mark, true)
	}
	var members []string
	for _, i := range h.Perm(len(names))[:1+h.IntN(3)*h.IntN(5)] {
		members = append(members, names[i]+":"+values[h.IntN(len(values))])
	}
	return "{" + strings.Join(members, ",") + "}"
}

// change returns what a parent sends for another writer's edit, which has seen some of the record.
func (h *recordHistory) change() wire.Change {
	text, origin := h.text(), otherOrigins[h.IntN(len(otherOrigins))]
	h.counters[origin] += 1 + h.Uint64N(200)
	dot, now := causal.Dot{Origin: origin, Counter: h.counters[origin]}, 1.8e12+h.Int64N(4)
	w := wire.Write{Key: h.key, Value: []byte(text), Delete: text == ""}
	for _, v := range h.record.Versions {
		if h.IntN(2) == 0 {
			w.Replaces = append(w.Replaces, v.Name())
		}
	}
	w.Offsets = h.record.Sums.Keep(func(c causal.Count) bool { return (c.Dot.Counter+dot.Counter)%2 == 0 })
	effect, err := w.Effect()
	must(h.t, err)
	c := wire.Change{Key: h.key}
	for _, v := range h.record.Versions {
		cut, err := effect.Cut(v, h.record.Bans, func() ([]byte, error) { return v.Value, nil })
		if must(h.t, err); cut == causal.CutAll && h.IntN(2) == 0 {
			c.Removes = append(c.Removes, v.Dot)
		} else if cut != "" {
			c.Cuts = append(c.Cuts, causal.VersionCut{Dot: v.Dot, Cut: cut})
		}
	}
	by := causal.Byline{Name: "fitter", Label: dot}
	if h.IntN(3) == 0 {
		by.Edge, by.Remade, by.Label.Origin = "quarry", h.IntN(2) == 0, wire.NewStream("quarry", uint64(origin))
	}
	if c.Sums, c.Offsets = effect.Counts(&h.record.Header, by, now); !effect.Tombstone() {
		var ancestry causal.Ancestry
		for _, origin := range otherOrigins[:h.IntN(3)] {
			ancestry.Known = append(ancestry.Known, causal.UpTo(causal.Dot{Origin: origin, Counter: 1 + h.counters[origin]}))
		}
		c.Adds = []causal.Version{{Dot: dot, Time: now, Author: by.EncodeWith(ancestry), Value: w.Value}}
	}
	switch h.IntN(12) {
	case 0, 3:
		c.Bans = causal.Bans{h.ban()}
	case 1, 2: // a comparison, after the parent has trimmed the bans
		c = wire.Change{Key: h.key, Whole: true, Change: c.Apply(h.record).Change()}
		c.Bans = nil
		for v := range c.Record().All() { // a parent has no hearsay
			v.Author = causal.ParseByline(v.Author).EncodeWith(causal.Ancestry{Known: v.Ancestry().Known})
		}
	}
	return c
}

func (h *recordHistory) ban() causal.Ban {
	ban, origin := causal.Ban{Scope: causal.Everything}, otherOrigins[h.IntN(len(otherOrigins))]
	if document.IsKey(h.key) {
		ban.Scope = causal.Scope{Path: []string{"", "/a", "/n"}[h.IntN(3)], Inside: h.IntN(2) == 0}
	}
	stream := wire.NewStream("quarry", uint64(origin))
	switch h.IntN(4) {
	case 0:
		ban.Until = []causal.Deadline{{Origin: origin, Stamp: 1.8e12 + 1}}
	case 1:
		ban.Firsts = []causal.First{{Label: causal.Dot{Origin: stream, Counter: h.counters[origin] + 150}, Dot: causal.Dot{Origin: origin, Counter: 1}}}
	case 2:
		ban.Dots = causal.DotSet{{Origin: stream, After: h.counters[origin] / 2, Through: h.counters[origin] + 150}}
	default:
		ban.Dots = causal.DotSet{{Origin: origin, After: h.counters[origin] / 2, Through: h.counters[origin] + 150}}
	}
	return ban
}

// write makes one at the tablet, unless a member would refuse it.
func (h *recordHistory) write() *vectorWrite {
	label := causal.Dot{Origin: ownStream, Counter: h.counters[ownStream] + 1}
	v := &vectorWrite{Key: h.key, Text: h.text(), Stream: fmt.Sprintf("%016x", uint64(ownStream)), Number: label.Counter, Time: 1.8e12 + h.Int64N(4)}
	w := wire.Write{Key: h.key, Delete: v.Text == ""}
	if !w.Delete {
		w.Value, v.Blind = []byte(v.Text), h.IntN(3) == 0
	}
	if !v.Blind {
		for _, version := range h.record.Versions {
			w.Replaces = append(w.Replaces, version.Name())
		}
		w.Ancestry = causal.AncestryOf(h.record.Versions, nil)
	}
	if document.IsKey(h.key) {
		at := causaltest.NewDepot(9)
		drafted, err := documenttest.Merge(h.record).Prepare(document.Write{
			Patch: w.Value, Blind: v.Blind, ValuesMax: 1024, Origin: at.Origin, Frontier: at.Frontier(), AtEdge: true,
		})
		if v.Refusal = codeOf(h.t, err); err != nil {
			return v
		}
		if drafted.Edit.Versionless && strings.Count(v.Text, "{") == 1+strings.Count(v.Text, "$inc") { // no object inside replaces a value
			w.Replaces, w.Ancestry = nil, causal.Ancestry{}
		}
		for _, thin := range drafted.Thinned {
			i := slices.IndexFunc(h.record.Versions, func(v causal.Version) bool { return v.Dot == thin.Dot })
			w.Thins = append(w.Thins, causal.VersionCut{Dot: h.record.Versions[i].Name(), Cut: thin.Cut})
		}
		if patch, _ := document.Relay(w.Value); !v.Blind {
			w.Offsets = patch.Offsets(h.record.Sums.Join(h.record.Offsets))
		}
	}
	w = w.Continuing(h.record.Sums, label)
	var err error
	h.record, err = w.Over(h.record, causal.Byline{Name: "j.patel", Edge: "van", Label: label}, v.Time)
	must(h.t, err)
	w.Replaces = slices.DeleteFunc(w.Replaces, func(name causal.Dot) bool { // as an edge does, so that its home waits for no more
		return len(h.record.Bans) == 0 && slices.ContainsFunc(h.record.Versions, func(v causal.Version) bool { return v.Name() == name && v.Cut == "" })
	})
	h.counters.Raise(label)
	op := wire.Op{Author: "j.patel", After: []causal.Dot{label}, Writes: []wire.Write{w}}
	v.Push = wire.Push{Stream: ownStream, Home: 300, Disk: 9, Clock: causal.Clock{ownStream: 1 << 40}, First: label.Counter, Ops: []wire.Op{op}}.Encode()
	return v
}

func codeOf(t *testing.T, err error) string {
	for kind, code := range map[error]string{
		nil: "", document.ErrBadPatch: "bad_request", document.ErrTooLarge: "too_large", document.ErrContextRequired: "context_required",
		document.ErrNotACounter: "not_a_counter", document.ErrNotComparable: "not_comparable",
	} {
		if errors.Is(err, kind) {
			return code
		}
	}
	t.Fatal(err)
	return ""
}

// patchesAtTheLimits returns some on each side of every limit. One that only the tablet took would block its stream for good.
func patchesAtTheLimits() []string {
	patches := []string{`{"$inc":1}`, `{"a":{"$set":1}}`, `{"a":{"b":1,"$max":1}}`, `{"a":{"$min":1,"b":1}}`, `{"a":[{"$b":1}]}`, `{"a":{"\u0024inc":1}}`}
	for _, operand := range []string{`1.0`, `1e2`, `-0`, `9223372036854775808`, `"1"`, `null`, `true`, `[1]`, `{}`, `1e999999999`, `1E-1000000000`} {
		patches = append(patches, `{"a":{"$inc":`+operand+`}}`, `{"a":{"$max":`+operand+`}}`)
	}
	for over := range 2 {
		depth := document.DepthMax + over
		var fields []string
		for i := range document.FieldsMax + over {
			fields = append(fields, fmt.Sprintf(`"%d":null`, i))
		}
		patches = slices.Concat(patches, []string{
			strings.Repeat(`{"a":`, depth) + "1" + strings.Repeat("}", depth),
			strings.Repeat(`{"a":`, depth-1) + `{"$inc":1` + strings.Repeat("}", depth),
			`{"a":` + strings.Repeat("[", depth-1) + strings.Repeat("]", depth-1) + "}",
			`{"é/` + strings.Repeat("x", document.PathBytesMax-5+over) + `":1}`,
			`{"a":{"$min":"é` + strings.Repeat("x", document.OperandBytesMax-4+over) + `"}}`,
			"{" + strings.Join(fields, ",") + "}",
		})
	}
	return patches
}
