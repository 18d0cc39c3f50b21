package recorder

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

const (
	// fileCopies is the fewest that lets a disk be lost. The members cache nothing, so there are no more.
	fileCopies = 2
	// liveFilesMax keeps a survey short, and small disks from filling.
	liveFilesMax = 40
	// fileRounds is how long settled members get to move a file's bytes, or to collect them.
	fileRounds = 300
	fileGap    = 4 * rig.Round // between the calls at one member
)

// A file is one save, under a key of its own. Its bytes follow from its number.
type file struct {
	number, size int
	author       *rig.Member
	// owed says that it was acknowledged, and has since been neither deleted nor excusably lost.
	owed bool
	// copies is what its answer claimed, and holders are the members that had its bytes at the last survey, if it is that old.
	copies  int
	holders []string
	context string
}

func (f *file) key() string { return "f/" + strconv.Itoa(f.number) }

func (f *file) bytes() []byte {
	b := make([]byte, f.size)
	_, _ = rand.NewChaCha8([32]byte{byte(f.number), byte(f.number >> 8), byte(f.number >> 16)}).Read(b) // which never fails
	return b
}

// A fileLoad saves, reads and deletes files at every member, and judges them. Its calls are not recorded.
type fileLoad struct {
	*run
	keepers []string // as last declared

	mu    sync.Mutex
	files []*file
}

// declare makes every staying member a keeper, unless the cluster has yet to be raised. It reports whether that is news.
func (l *fileLoad) declare() (changed bool) {
	var names []string
	for _, m := range l.c.Staying() {
		names = append(names, m.Name)
	}
	p := l.c.Staying()[0].Process.Load()
	if slices.Equal(names, l.keepers) && l.c.Call(p, "GET", "/v1/keepers/all", nil, nil).Status == 200 {
		return false
	}
	body, _ := json.Marshal(map[string]any{"prefix": "f/", "members": names, "copies": fileCopies, "keep_deleted": "2s"})
	if l.c.Call(p, "PUT", "/v1/keepers/all", body, nil).Status == 200 {
		l.keepers = names
	}
	return true
}

// work is the load of one phase.
func (l *fileLoad) work(stopped func() bool) {
	if l.keepers == nil {
		return
	}
	l.atEachMember(fileStream, fileGap, stopped, func(m *rig.Member, rng *rand.Rand) {
		switch f, crowded := l.pick(rng); {
		case f != nil && rng.IntN(2) == 0:
			l.read(m, f, rng.IntN(max(f.size, 1))*rng.IntN(2))
		case crowded:
			l.delete(m, f)
		default:
			l.save(m, rng)
		}
	})
}

// pick returns a file that is owed, if there is one, and whether there are enough of those.
func (l *fileLoad) pick(rng *rand.Rand) (_ *file, crowded bool) {
	owed := l.owed()
	if len(owed) == 0 {
		return nil, false
	}
	return owed[rng.IntN(len(owed))], len(owed) >= liveFilesMax
}

func (l *fileLoad) owed() []*file {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.files), func(f *file) bool { return !f.owed })
}

func (l *fileLoad) save(m *rig.Member, rng *rand.Rand) {
	f := &file{author: m, size: rng.IntN(20_000)}
	if rng.IntN(16) == 0 { // of several pieces
		f.size = 1<<20 + rng.IntN(1<<20+1<<18)
	}
	l.mu.Lock()
	f.number, l.files = len(l.files), append(l.files, f)
	l.mu.Unlock()
	p, data, header := m.Process.Load(), f.bytes(), map[string]string{}
	if rng.IntN(4) == 0 {
		header["Depot-Copies"] = strconv.Itoa(fileCopies)
	}
	var a rig.Answer
	if half := f.size / 2; half == 0 || rng.IntN(2) == 0 {
		a = l.c.Call(p, "PUT", "/v1/files/"+f.key(), data, header)
	} else {
		for _, part := range [][2]int{{0, half}, {half / 2, f.size}} {
			l.c.Call(p, "PUT", fmt.Sprint("/v1/uploads/u", f.number), data[part[0]:part[1]],
				map[string]string{"Content-Range": fmt.Sprintf("bytes %d-%d/%d", part[0], part[1]-1, f.size)})
		}
		batch := fmt.Appendf(nil, `{"ops": [{"op": "put_file", "key": %q, "upload": "u%d"}]}`, f.key(), f.number)
		a = l.c.Call(p, "POST", "/v1/batch", batch, header)
	}
	var answer struct {
		Context string
		Results []struct{ Context string }
	}
	if a.Status/100 != 2 || json.Unmarshal(a.Body, &answer) != nil {
		return
	} else if len(answer.Results) > 0 {
		answer.Context = answer.Results[0].Context
	}
	l.count("files saved")
	l.mu.Lock()
	defer l.mu.Unlock()
	f.owed, f.context = true, answer.Context
	f.copies, _ = strconv.Atoi(a.Header.Get("Depot-Copies"))
}

func (l *fileLoad) delete(m *rig.Member, f *file) {
	l.mu.Lock()
	f.owed = false
	context := f.context
	l.mu.Unlock()
	l.c.Call(m.Process.Load(), "DELETE", "/v1/files/"+f.key(), nil, map[string]string{"Depot-Context": context})
}

// read asks for a file from some byte on. Any answer but a refusal must have exactly those bytes.
func (l *fileLoad) read(m *rig.Member, f *file, from int) (a rig.Answer) {
	header := map[string]string{}
	if from > 0 {
		header["Range"] = fmt.Sprintf("bytes=%d-", from)
	}
	a = l.c.Call(m.Process.Load(), "GET", "/v1/files/"+f.key(), nil, header)
	if a.Status/100 == 2 && !bytes.Equal(a.Body, f.bytes()[from:]) {
		l.c.Problem("D75", "", "file-wrong", m, fmt.Sprintf("%s, from byte %d of %d, was read as %d other bytes", f.key(), from, f.size, len(a.Body)))
	}
	return a
}

// A listedFile is one key of a listing.
type listedFile struct {
	Key, Context string
	Siblings     []struct{ Here bool }
}

func (l *fileLoad) list(m *rig.Member) (_ []listedFile, ok bool) {
	var page struct{ Items []listedFile }
	a := l.c.Call(m.Process.Load(), "GET", "/v1/files?limit=10000", nil, nil)
	ok = a.Status == 200 && json.Unmarshal(a.Body, &page) == nil
	return page.Items, ok
}

// holders returns, by key, the staying members that have each file's bytes.
func (l *fileLoad) holders() map[string][]string {
	holders := map[string][]string{}
	for _, m := range l.c.Staying() {
		listed, _ := l.list(m)
		for _, item := range listed {
			if item.Siblings[0].Here {
				holders[item.Key] = append(holders[item.Key], m.Name)
			}
		}
	}
	return holders
}

// mayHaveLostBytes reports whether every disk that is known to have held a file has been destroyed.
// Once keepers have changed, or a new file has left its author, nothing says which disks those are.
func (f *file) mayHaveLostBytes(destroyed []string, keepersChanged bool) bool {
	survives := func(name string) bool { return !slices.Contains(destroyed, name) }
	switch {
	case f.holders != nil && !keepersChanged:
		return !slices.ContainsFunc(f.holders, survives)
	case f.holders != nil || f.copies >= fileCopies:
		return len(destroyed) >= fileCopies
	}
	return !survives(f.author.Name) || len(destroyed) >= fileCopies
}

// check demands of settled members that every file which is owed has its copies, and reads back. It then does what the
// runbook says of files that are lost, and deletes them.
func (l *fileLoad) check(lost losses) {
	if !l.opt.Files { // so no keepers are declared, and no file is saved
		return
	}
	hadKeepers := l.keepers != nil
	keepersChanged, destroyed := l.declare(), lost.disks
	if !hadKeepers {
		return
	}
	members, holders := l.c.Staying(), map[string][]string{}
	var listed []listedFile
	rig.Within(fileRounds*rig.Round, func() (ok bool) { listed, ok = l.list(members[0]); return ok })
	owed := slices.DeleteFunc(l.owed(), func(f *file) bool {
		shown := slices.ContainsFunc(listed, func(item listedFile) bool { return item.Key == f.key() })
		f.owed = shown || !lost.possible && (f.holders != nil || !lost.mayHaveTaken(f.author.Name))
		return !f.owed
	})
	rig.Within(fileRounds*rig.Round, func() bool {
		holders = l.holders()
		return !slices.ContainsFunc(owed, func(f *file) bool {
			n := len(holders[f.key()])
			return n < fileCopies && (n > 0 || !f.mayHaveLostBytes(destroyed, keepersChanged))
		})
	})
	for i, f := range owed {
		var last rig.Answer
		at, held := members[(i+l.surveys)%len(members)], holders[f.key()]
		switch {
		case len(held) == 0 && f.mayHaveLostBytes(destroyed, keepersChanged):
			f.owed = false
			l.count("files lost with their disks")
		case len(held) < fileCopies:
			f.owed = false
			l.c.Problem("D74 D76", "", "file-short", nil, fmt.Sprintf("%s, of %d bytes, saved at %s, is held by %q after %d quiet rounds; %q held it before, and %q were destroyed",
				f.key(), f.size, f.author.Name, held, fileRounds, f.holders, destroyed)+l.describe())
		case !rig.Within(fileRounds*rig.Round, func() bool { last = l.read(at, f, 0); return last.Status == 200 || last.Status == 409 }):
			f.owed = false
			l.c.Problem("D74", "", "file-unread", at, fmt.Sprintf("%s is held by %q, and a read gets %d %s", f.key(), held, last.Status, last.Problem.Code))
		default:
			f.holders = held
			l.count("files read back")
		}
	}
	l.deleteUnowed()
}

// deleteUnowed reports whether no file was left to delete.
func (l *fileLoad) deleteUnowed() (none bool) {
	m, owed := l.c.Staying()[0], l.owed()
	listed, ok := l.list(m)
	listed = slices.DeleteFunc(listed, func(item listedFile) bool {
		return slices.ContainsFunc(owed, func(f *file) bool { return f.key() == item.Key })
	})
	for _, item := range listed {
		l.c.Call(m.Process.Load(), "DELETE", "/v1/files/"+item.Key, nil, map[string]string{"Depot-Context": item.Context})
	}
	return ok && len(listed) == 0
}

// checkRoom deletes every file, and demands that their bytes then leave every disk. Only a record that was lost leaves an orphan.
func (l *fileLoad) checkRoom() bool {
	for _, f := range l.owed() {
		f.owed = false
	}
	var left []string
	if l.keepers != nil && !rig.Within(2*fileRounds*rig.Round, func() bool {
		left = nil
		for _, m := range l.c.Staying() {
			copies, _ := filepath.Glob(filepath.Join(m.Data(), "files", "*", "??", "*"))
			if orphans := l.orphans(m); len(copies) > orphans || orphans > 0 && !l.everDestroyed && !l.faults.EverDamaged.Load() {
				left = append(left, fmt.Sprintf("%s has %d orphans, and %d copies such as %s", m.Name, orphans, len(copies), copies[:min(len(copies), 3)]))
			}
		}
		return l.deleteUnowed() && left == nil
	}) {
		l.c.Problem("D77", "", "files-stay", nil, fmt.Sprintf("%d quiet rounds after every file was deleted: %q", 2*fileRounds, left)+l.describe())
		return false
	}
	return true
}

func (l *fileLoad) orphans(m *rig.Member) (n int) {
	var page struct{ Files []struct{ Orphan bool } }
	_ = json.Unmarshal(l.c.Call(m.Process.Load(), "GET", "/v1/held-files?state=deleted&limit=1000", nil, nil).Body, &page) // or there are none
	for _, f := range page.Files {
		if f.Orphan {
			n++
		}
	}
	return n
}
