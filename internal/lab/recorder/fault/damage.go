package fault

import (
	"fmt"
	"os"
	"path/filepath"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

const flippedBit = 4

func flipAt(path string, offset int64) bool {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	b := make([]byte, 1)
	if _, err := f.ReadAt(b, offset); err != nil {
		return false
	}
	b[0] ^= flippedBit
	_, err = f.WriteAt(b, offset)
	return err == nil && f.Sync() == nil
}

// flipAny flips a bit in one of the files that match.
func (h *hand) flipAny(pattern string) string {
	files, _ := filepath.Glob(pattern)
	for _, i := range h.rng.Perm(len(files)) {
		if info, err := os.Stat(files[i]); err == nil && !info.IsDir() && info.Size() > 0 && flipAt(files[i], h.rng.Int64N(info.Size())) {
			return filepath.Base(files[i])
		}
	}
	return ""
}

// flipTag damages, in each table, the first block of records that holds a key with this tag.
func flipTag(m *rig.Member, tag string) (flipped int) {
	files, _ := filepath.Glob(filepath.Join(m.Data(), "store", "*.sst"))
	for _, file := range files {
		table, _ := os.ReadFile(file)
		at, err := findTag(table, tag)
		if rig.Must(err); at >= 0 && flipAt(file, int64(at)) {
			flipped++
		}
	}
	return flipped
}

func (h *hand) damaged(what string, m *rig.Member, start int64, text string) {
	e := &record.Entry{Kind: record.KindDamage, What: what, Start: start, Text: text}
	if m != nil {
		e.Member = m.Name
	}
	h.c.Record.Add(e)
	h.EverDamaged.Store(true)
	h.Flipped.Store(true)
	h.c.Say("%s %s %s", what, e.Member, text)
}

func loseDictionary(m *rig.Member) int {
	files, _ := filepath.Glob(filepath.Join(m.Data(), "dictionaries", "*"))
	for _, file := range files {
		os.Remove(file)
	}
	return flipTag(m, "~dictionary/")
}

func flip(h *hand, m *rig.Member) {
	// One flip for each store, and only at a minority, so that all has a good copy.
	if !h.first("flip"+m.Name) || !h.first("flip") && !h.first("flip again") {
		return
	}
	start := h.c.Record.Now()
	if h.oneIn(4) {
		defer h.note("kill", m, "to lose its dictionary")()
		h.c.Kill(m)
		h.damaged("flip", m, start, fmt.Sprint("dictionary, in tables: ", loseDictionary(m)))
		h.c.Start(m)
		return
	}
	h.damaged("flip", m, start, h.flipAny(filepath.Join(m.Data(), "store", "*.sst")))
	if h.oneIn(2) {
		h.c.Call(m.Process.Load(), "POST", "/v1/scrub", nil, nil)
	}
}

// fileFlip may make a disk count as an old one, so it begins a life. That life owes all that the last one had.
func fileFlip(h *hand, m *rig.Member) {
	if !h.mayDestroy(m) {
		return
	}
	defer h.note("fileflip", m, "")()
	h.c.Kill(m)
	had := h.c.Record.Add(&record.Entry{Kind: record.KindBackup, What: "fileflip", Member: m.Name, Life: int(m.Life.Load())})
	h.damaged("fileflip", m, 0, h.flipAny(filepath.Join(m.Data(), "*")))
	h.c.NewLife(m, "fileflip", had)
	h.c.Start(m)
}

// killAlone kills a member, at times after a spell in which its writes reach nobody. The function that it returns ends the cut.
func (h *hand) killAlone(m *rig.Member) (heal func()) {
	heal = func() {}
	if h.oneIn(2) {
		heal = h.isolate(m)
		h.sleep(200, 1000)
	}
	h.c.Kill(m)
	return heal
}

// logFlip may take edits of other members from the log, so it begins a life. That life owes all that the last one had.
func logFlip(h *hand, m *rig.Member) {
	if !h.mayDestroy(m) || !h.first("log"+m.Name) { // or it could hit the other copy
		return
	}
	defer h.note("logflip", m, "")()
	defer h.killAlone(m)()
	had := h.c.Record.Add(&record.Entry{Kind: record.KindBackup, What: "logflip", Member: m.Name, Life: int(m.Life.Load())})
	h.damaged("logflip", m, 0, h.flipAny(filepath.Join(m.Data(), "log", "*", "*.log")))
	h.c.NewLife(m, "logflip", had)
	h.c.Start(m)
}

// manifests has a member set its store aside. It counts as a lost disk.
func manifests(h *hand, m *rig.Member) {
	if !h.mayDestroy(m) {
		return
	}
	defer h.note("manifests", m, "")()
	defer h.killAlone(m)()
	store := filepath.Join(m.Data(), "store")
	h.damaged("manifests", m, 0, h.flipAny(filepath.Join(store, "MANIFEST"))+" "+h.flipAny(filepath.Join(store, "MANIFEST.copy")))
	h.c.NewLife(m, "manifests", 0)
	h.c.Start(m)
}
