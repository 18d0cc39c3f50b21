package workload

import (
	"bufio"
	"context"
	"encoding/json"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// A Follower mirrors one member's busy records through watches, and reads its feed, both as docs/api.md says to.
type Follower struct {
	c    *rig.Cluster
	load *Load
	m    *rig.Member

	mu      sync.Mutex
	mirrors [2]map[string]record.Item     // values and documents; nil while a scan is owed
	streams [2]struct{ number, life int } // each is used only by its own watch

	feedMu   sync.Mutex
	position string
	since    int64
	changes  []record.Change
}

// Follow returns a member's follower, which the first call starts.
func (l *Load) Follow(m *rig.Member) *Follower {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := l.followers[m]
	if f == nil {
		f = &Follower{c: l.c, load: l, m: m}
		l.followers[m] = f
		go f.watch(0)
		go f.watch(1)
		go func() {
			for ; !m.Gone.Load() && !m.IsEdge(); time.Sleep(2 * rig.Round) {
				f.feedMu.Lock()
				f.drain()
				f.feedMu.Unlock()
			}
		}()
	}
	return f
}

var watched = [2]string{"v/", ""}

func (f *Follower) watch(kind int) {
	for id := ""; !f.m.Gone.Load(); time.Sleep(rig.Round) {
		if p := f.m.Process.Load(); p != nil {
			id = f.stream(p, kind, id)
		}
	}
}

// stream follows one connection, and returns the id to resume from.
func (f *Follower) stream(p *rig.Process, kind int, id string) string {
	header := map[string]string{}
	if id != "" {
		header["Last-Event-ID"] = id
	}
	resp, err := f.c.Open(context.Background(), p, "GET", []string{"/v1/watch?prefix=v/", "/v1/watch?docs=true"}[kind], nil, header)
	if err != nil {
		return id
	}
	defer resp.Body.Close()
	lines := bufio.NewScanner(resp.Body)
	lines.Buffer(nil, 16<<20)
	for event := map[string]string{}; resp.StatusCode == 200 && lines.Scan(); {
		if name, value, _ := strings.Cut(lines.Text(), ": "); lines.Text() != "" {
			event[name] = value
			continue
		}
		if event["event"] == "reset" || event["event"] == "ready" && id == "" {
			if f.streams[kind].life = 0; !f.scan(p, kind) {
				return ""
			}
		} else if event["event"] == "change" {
			var w Listed
			rig.Must(Decode([]byte(event["data"]), &w))
			if !JudgesItself(w.Key) {
				f.change(p, kind, w.item())
			}
		}
		if event["id"] != "" {
			id = event["id"]
		}
		clear(event)
	}
	return id
}

// change records a watch's event, and applies it to the mirror.
func (f *Follower) change(p *rig.Process, kind int, it record.Item) {
	stream := &f.streams[kind]
	if stream.life != p.Life {
		stream.number, stream.life = int(f.load.streams.Add(1)), p.Life
	}
	f.c.Record.Add(&record.Entry{
		Kind: record.KindEvent, Member: f.m.Name, Life: p.Life, Stream: stream.number,
		Docs: kind == 1, Key: it.Key, Items: []record.Item{it},
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.mirrors[kind][it.Key] = it
}

func (f *Follower) scan(p *rig.Process, kind int) bool {
	f.mu.Lock()
	f.mirrors[kind] = nil
	f.mu.Unlock()
	cl, mirror := f.load.NewClient("watcher", 0, nil), map[string]record.Item{}
	for after, more := AboveBulk, true; more; {
		e := cl.Page(p, kind == 1, watched[kind], after, 1000)
		if f.c.Record.Add(e); e.Code != "" {
			return false
		}
		for _, it := range e.Items {
			mirror[it.Key] = it
		}
		after, more = e.Until, e.Until != ""
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.mirrors[kind] = mirror
	return true
}

// drain reads the feed to its end, and says whether it got there.
func (f *Follower) drain() bool {
	for {
		after := f.position
		if after == "" {
			after = "now"
		}
		a := f.c.Call(f.m.Process.Load(), "GET", "/v1/changes?limit=1000&after="+url.QueryEscape(after), nil, nil)
		var page struct {
			Changes []struct {
				record.Change
				Value any
			}
			Next string
			More bool
		}
		if a.Status == 410 {
			f.position = ""
			f.recordFeed(0)
		}
		if a.Status != 200 || json.Unmarshal(a.Body, &page) != nil {
			return false
		}
		if f.position == "" {
			f.since = f.c.Record.Now()
		}
		for _, change := range page.Changes {
			if c, recorded := Recorded(change.Change, change.Value); recorded {
				f.changes = append(f.changes, c)
			}
		}
		if f.position = page.Next; !page.More {
			return true
		}
	}
}

// Recorded returns a change with the name of its value, and reports whether the writes of its key are in the record.
func Recorded(c record.Change, value any) (_ record.Change, recorded bool) {
	if value, ok := value.(string); ok {
		c.Name = nameOf(value)
	}
	return c, !strings.HasPrefix(c.Key, BulkPrefix) && !strings.HasPrefix(c.Key, fillerPrefix) && !JudgesItself(c.Key)
}

// Report records the mirrors and the feed beside a survey, once the mirrors have had time to match it.
func (f *Follower) Report(survey int, pages []*record.Entry) {
	if slices.ContainsFunc(pages, func(e *record.Entry) bool { return e.Code != "" }) {
		return
	}
	for kind := range 2 {
		var e *record.Entry
		rig.Within(10*time.Second, func() bool {
			f.mu.Lock()
			defer f.mu.Unlock()
			e = nil
			if f.mirrors[kind] == nil {
				return false
			}
			e = &record.Entry{Kind: record.KindMirror, Member: f.m.Name, Life: int(f.m.Life.Load()), Survey: survey, Docs: kind == 1, Key: watched[kind]}
			for _, key := range slices.Sorted(maps.Keys(f.mirrors[kind])) {
				e.Items = append(e.Items, f.mirrors[kind][key])
			}
			return record.Differ(record.Spell(pages, e.Docs, e.Key), record.Spell([]*record.Entry{e}, e.Docs, e.Key)) == ""
		})
		if e != nil {
			f.c.Record.Add(e)
		}
	}
	f.feedMu.Lock()
	defer f.feedMu.Unlock()
	if f.drain() {
		f.recordFeed(survey)
	}
}

// recordFeed records what the feed has listed since the last call. With a survey, the list claims to be whole.
func (f *Follower) recordFeed(survey int) {
	f.c.Record.Add(&record.Entry{
		Kind: record.KindFeed, Member: f.m.Name, Life: int(f.m.Life.Load()),
		Survey: survey, Start: f.since, Changes: f.changes,
	})
	f.since, f.changes = f.c.Record.Now(), nil
}
