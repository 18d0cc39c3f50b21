package fault

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/lab/recorder/record"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// logLoss damages both copies of two writes that have reached nobody. The first has one bit flipped in each, which must cost nothing.
// The second is beyond mending, and its member's other writes must outlive a salvage.
func logLoss(h *hand, m *rig.Member) {
	if !h.mayDestroy(m) || !h.first("log"+m.Name) {
		return
	}
	defer h.note("logloss", m, "")()
	defer h.isolate(m)()
	key := h.writeAndKill(m)
	if h.triedLogLoss.Store(true); key == "" {
		return
	}
	had := h.c.Record.Add(&record.Entry{Kind: record.KindBackup, What: "logflip", Member: m.Name, Life: int(m.Life.Load())})
	h.damaged("logflip", m, 0, fmt.Sprint("in logs: ", flipInLogs(m, key, 1)))
	h.c.NewLife(m, "logflip", had)
	h.c.Start(m)

	if key = h.writeAndKill(m); key == "" {
		return
	}
	had = h.c.Record.Add(&record.Entry{
		Kind: record.KindBackup, What: "logloss", Member: m.Name, Life: int(m.Life.Load()),
		Ranges: []record.Range{{From: key, To: key + "\x00"}},
	})
	copies := flipInLogs(m, key, 2)
	if copies >= 2 {
		h.madeLogLoss.Store(true)
	}
	h.damaged("logloss", m, 0, fmt.Sprint("in logs: ", copies))
	h.c.NewLife(m, "logloss", 0)
	h.lostLogs.Store(m.Life.Load(), had)
	h.c.Start(m)
}

// CheckSetup fails a run in which every logloss missed, as one does at a member that takes no writes.
func (in *Injector) CheckSetup() error {
	if in.triedLogLoss.Load() && !in.madeLogLoss.Load() {
		return errors.New("the setup failed: no logloss damaged both copies of a write, so try a longer run")
	}
	return nil
}

// writeAndKill kills a member, and returns a new key whose write is in both its logs and can be damaged alone.
// If it gets none in a few starts, it returns "" and leaves the member running.
func (h *hand) writeAndKill(m *rig.Member) (key string) {
	const starts = 4
	for range starts {
		keys := h.writeProbes(m)
		h.c.Kill(m)
		// Damage to the last write would look like a torn one.
		if i := slices.IndexFunc(keys[:max(len(keys)-1, 0)], readLogs(m.Data()).canLose); i >= 0 {
			return keys[i]
		}
		h.c.Start(m)
	}
	return ""
}

// writeProbes puts a run of new keys at a member, and returns those that it took.
// Some will share a sync with a client's write, and a small log's window keeps only the latest.
func (h *hand) writeProbes(m *rig.Member) (keys []string) {
	cl, wanted := h.scripted("probe"), 4+h.rng.IntN(12)
	rig.Within(5*time.Second, func() bool { // it may only just have been started
		w := cl.NewRequest()
		// The log packs a key's digits and its folders, and keeps as it is a last part that has no digits.
		key := "z/lost/=" + strings.Map(func(digit rune) rune { return digit - '0' + 'G' }, fmt.Sprint(w.Number)) + "=lost="
		w.Put(key)
		w.MarkFirst() // or a member that was damaged would not make it
		if e, _ := cl.Write(m, w); e != nil && e.Code == "" {
			keys = append(keys, key)
		}
		return len(keys) == wanted
	})
	return keys
}

// logFiles has the contents of a member's log files, by their paths.
type logFiles map[string][]byte

func readLogs(data string) logFiles {
	logs := logFiles{}
	paths, _ := filepath.Glob(filepath.Join(data, "log", "*", "*.log"))
	sidecars, _ := filepath.Glob(filepath.Join(data, "log", "*.log"))
	for _, path := range append(paths, sidecars...) {
		logs[path], _ = os.ReadFile(path)
	}
	return logs
}

// canLose reports whether each stream has a key in a block by itself. Damage to a shared block takes the rest too:
// the record could not say which own writes had gone, and a member that has lost a peer's edit takes no more writes.
func (logs logFiles) canLose(key string) bool {
	key, streams := filepath.Base(key), map[string]bool{}
	for path, log := range logs {
		if folder := filepath.Base(filepath.Dir(path)); !bytes.Contains(log, []byte(key)) {
			continue
		} else if folder == "log" { // a slow disk's sidecar has a third copy, beside a peer's edits
			return false
		} else if !sharesBlock(log, key) {
			streams[folder] = true
		}
	}
	return streams["own"] && streams["window"]
}

// flipInLogs flips so many bits of a key in each log file that has it, and counts those files.
func flipInLogs(m *rig.Member, key string, bits int) (flipped int) {
	for path, log := range readLogs(m.Data()) {
		at := bytes.Index(log, []byte(filepath.Base(key)))
		done := at >= 0
		for i := range bits {
			done = done && flipAt(path, int64(at+i))
		}
		if done {
			flipped++
		}
	}
	return flipped
}

// A log's file is a run of blocks. Each header begins with blockMagic, and counts the block's entries at blockEntriesAt.
// The count's top bits say how they are coded.
const blockMagic, blockEntriesAt, codingBits = "DLG\x03", 16, 3 << 30

// sharesBlock reports whether a log's file has a key in a block with other entries, which a flipped bit would take too.
// Writes that share a sync share a block.
func sharesBlock(log []byte, key string) bool {
	before, _, found := bytes.Cut(log, []byte(key))
	header := bytes.LastIndex(before, []byte(blockMagic))
	return found && header >= 0 && binary.BigEndian.Uint32(log[header+blockEntriesAt:])&^codingBits != 1
}
