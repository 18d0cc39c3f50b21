package erase_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/erase"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/system/declared"
	"depotledger.example/depot/internal/view/index"
)

// secret is short enough to be one of a dictionary's phrases. It is written only under the prefix of staff.
const secret = "Raghunathan"

var staff = erase.Scope{Prefix: "staff/"}

// A yard is a cluster, and someone who searches its disks and has kept every dictionary.
type yard struct {
	*sim.Cluster
	dictionaries map[envelope.ID]*envelope.Dictionary
}

func play(t *testing.T, config sim.Config, story func(y yard)) {
	config.SampleBytes = 16 << 10
	sim.Run(t, config, func(c *sim.Cluster) { story(yard{c, map[envelope.ID]*envelope.Dictionary{}}) })
}

func (y yard) check(holds bool, format string, args ...any) {
	if y.T.Helper(); !holds {
		y.T.Fatalf(format+"\n%s", append(args, y.Cluster)...)
	}
}

func prose(i int) string {
	return string(sim.AppendProse(nil, rand.New(rand.NewPCG(1, uint64(i))), 1, 30))
}

// fill puts the secret in every place that a member has: values, documents, a seal, an index, a file, a dictionary and
// the archives. It also writes records that are to stay.
func (y yard) fill(m *sim.Member, archives ...string) {
	ctx, n := y.T.Context(), m.Node()
	y.Must(n.DeclareIndex(ctx, replica.Session{}, index.Declaration{Name: "names", Fields: []string{"/name"}}))
	m.Patch("staff/early", `{"name":"`+secret+`"}`, causal.Context{}) // for the archives' bases
	m.Patch("wagon/1", `{"name":"Puffer"}`, causal.Context{})
	y.Converge()
	if len(archives) > 0 {
		_, err := n.DeclareArchives(ctx, replica.Session{}, archives, keyset.Of(""), 24*time.Hour, "admin")
		y.Must(err)
		y.Rounds(5)
	}
	for round := 0; n.Replica().Dictionaries().InUse() == nil; round++ {
		y.check(round < 30, "there is no dictionary")
		for i := range 60 {
			key := fmt.Sprint("staff/exam/", i)
			m.Put(key, prose(i)+secret, m.Get(key).Context)
		}
		y.Rounds(1)
	}
	y.check(bytes.Contains(n.Replica().Dictionaries().InUse().Record, []byte(secret[1:10])), "the dictionary has not learnt it")
	for i := range 100 {
		m.Put(fmt.Sprint("wagon/note/", i), prose(i), causal.Context{})
	}
	m.Put("staffroom", "stays", causal.Context{})
	patch := kv.Op{Key: document.Prefix + "staff/signed", Blind: true, If: &kv.Precondition{}}
	y.Must(patch.SetPatch([]byte(`{"name":"` + secret + `"}`)))
	m.Write(kv.SealOps(patch, kv.Sealing{Member: m.Name, Time: 1})...)

	d := keepers.Declaration{Copies: 2, KeepDeleted: "720h", Members: []string{"a", "b"}}
	d.Succeed(declared.Entry{})
	value, _ := json.Marshal(d)
	_, err := n.Declare(ctx, replica.Session{}, declared.Change{Kind: declared.Keepers, Name: "all", Value: value})
	y.Must(err)
	y.saveFile(m, "staff/photo", secret)
	y.saveFile(m, "wagon/photo", "a worn axle")
	y.Converge()
	y.Rounds(40) // for the indexes and the archives to be saved
}

func (y yard) saveFile(m *sim.Member, key, text string) {
	site := m.Node().Files()
	draft, err := site.Store.NewDraft(int64(len(text)))
	y.Must(err)
	defer draft.Close()
	_, err = draft.ReadFrom(strings.NewReader(text))
	y.Must(err)
	ref := draft.Sum()
	ref.Type = "text/plain"
	save, err := site.Begin(key, ref, draft)
	y.Must(err)
	save.Made(y.T.Context(), m.Write(kv.Op{Key: fileref.Prefix + key, Value: save.Ref.Append(nil)})[0].Dot)
}

func (y yard) service(m *sim.Member) *erase.Service {
	y.T.Helper()
	y.Await(m.Name+" to be ready", 60, m.Node().Ready)
	s, err := m.Node().Erasures(replica.Session{})
	y.Must(err)
	return s
}

func (y yard) erase(at *sim.Member, scope erase.Scope) erase.Outcome {
	y.T.Helper()
	y.keepDictionaries()
	o, err := y.service(at).Erase(y.T.Context(), erase.Request{Scope: scope, AtMost: erase.RecordsMax, Author: "admin"})
	y.Must(err)
	return o
}

func (y yard) keepDictionaries() {
	for _, m := range y.Up() {
		if d := m.Node().Replica().Dictionaries().InUse(); d != nil {
			y.dictionaries[d.ID] = d
		}
	}
}

// remains returns the places on a member's disk that have the secret, or the part of it that a dictionary learns.
func (y yard) remains(m *sim.Member) []string {
	y.keepDictionaries()
	text := secret[1:10]
	codec := envelope.NewCodec(func(id envelope.ID) (*envelope.Dictionary, error) {
		if d := y.dictionaries[id]; d != nil {
			return d, nil
		}
		return m.Node().Replica().Dictionaries().Find(id)
	})
	places := m.Remains(text, codec.Decode)
	for _, f := range m.Disk.Files("") {
		if archiveHolds(m, f.Path, text) || strings.Contains(f.Path, "/indexes/") && indexHolds(m, f.Path, text) {
			places = append(places, f.Path)
		}
	}
	return places
}

func archiveHolds(m *sim.Member, path, text string) bool {
	if !strings.HasPrefix(path, "/archive/") {
		return false
	}
	data, _ := disk.ReadFile(m.Disk.FS(), path)
	unpacker := table.NewUnpacker()
	defer unpacker.Close()
	t, err := table.Open(bytes.NewReader(data), int64(len(data)), unpacker)
	if err != nil { // it is no table
		return false
	}
	c := t.Cursor()
	for row := c.Seek(table.Position{}); row != nil; row = c.Next() {
		if bytes.Contains(slices.Concat(row.Value, row.Fold, row.Extras), []byte(text)) {
			return true
		}
	}
	return false
}

func indexHolds(m *sim.Member, path, text string) bool {
	t, err := sstable.Open(m.Disk.FS(), path)
	if err != nil { // it is no table
		return false
	}
	defer t.Close()
	var c sstable.Cursor
	c.Reset(t)
	for found := c.Seek(nil); found; found = c.Next() {
		if bytes.Contains(c.Entry().Key, []byte(text)) {
			return true
		}
	}
	return false
}

// report asks about an erasure. Once that says it is done, no disk may have the secret.
func (y yard) report(at *sim.Member, scope erase.Scope) erase.Report {
	y.T.Helper()
	r, err := y.service(at).Report(y.T.Context(), scope)
	y.Must(err)
	for _, site := range r.Sites {
		if site.State == erase.Clear && len(r.Later) == 0 && y.Member(site.Name).Up() {
			left := y.remains(y.Member(site.Name))
			y.check(len(left) == 0, "%s is said to be clear, and has it in %v", site.Name, left)
		}
	}
	return r
}

// await asks until nothing is left that will pass by itself.
func (y yard) await(at *sim.Member, scope erase.Scope) erase.Report {
	y.T.Helper()
	r := y.report(at, scope)
	for rounds := 0; r.Passing; rounds += 2 {
		y.check(rounds < 300, "the erasure does not end: %+v", r.Sites)
		y.Rounds(2)
		r = y.report(at, scope)
	}
	return r
}

func (y yard) awaitDone(at *sim.Member, scope erase.Scope) erase.Report {
	y.T.Helper()
	r := y.await(at, scope)
	y.check(r.Done, "the erasure is not done: %+v", r.Sites)
	return r
}

// says reports whether a site has a finding about some place.
func says(r erase.Report, name, place string) bool {
	return slices.ContainsFunc(r.Sites, func(s erase.Site) bool {
		return s.Name == name && s.State != erase.Clear &&
			slices.ContainsFunc(s.Findings, func(f erase.Finding) bool { return f.Place == place })
	})
}

// wantTheRest checks that all which fill wrote outside the prefix is there.
func (y yard) wantTheRest() {
	y.T.Helper()
	for _, m := range y.Members {
		m.Want("staffroom", "stays")
		m.WantDoc("wagon/1", `{"name":"Puffer"}`)
		for i := range 100 {
			m.Want(fmt.Sprint("wagon/note/", i), prose(i))
		}
	}
	y.check(slices.ContainsFunc(y.Members, func(m *sim.Member) bool {
		return len(m.Disk.Remains("a worn axle", m.Node().Replica().KV().Decode)) > 0
	}),
		"the other file has gone")
}
