package sim

import (
	"bytes"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/wide"
)

// A Decoder returns the value in an envelope.
type Decoder func(stored []byte) ([]byte, error)

// Remains returns the files that hold some text, as someone who had the disk would find it. It searches every file's
// bytes, and each value of each table once decode has opened that, whether or not a reader could still see the value.
func (d *Disk) Remains(text string, decode Decoder) (paths []string) {
	defer d.Look()()
	for _, f := range d.Files("") {
		data, _ := disk.ReadFile(d.FS(), f.Path) // it may have just been removed
		if bytes.Contains(data, []byte(text)) || strings.HasSuffix(f.Path, disk.TableSuffix) && d.tableHolds(f.Path, text, decode) {
			paths = append(paths, f.Path)
		}
	}
	return paths
}

func (d *Disk) tableHolds(path, text string, decode Decoder) bool {
	table, err := sstable.Open(d.FS(), path)
	if err != nil { // it is being written
		return false
	}
	defer table.Close()
	holds := func(v causal.Version) bool { return valueHolds(v.Value, text, decode) }
	var c sstable.Cursor
	c.Reset(table)
	for found := c.Seek(nil); found; found = c.Next() {
		e := c.Entry()
		change, _ := new(causal.Parser).Change(e.Value) // which only a record's entry is
		if bytes.Contains(e.Value, []byte(text)) || slices.ContainsFunc(change.Adds, holds) {
			return true
		} else if !e.Long {
			continue
		}
		for r := wide.NewReader([]wide.Operand{{Long: true, Stored: c.Long()}}); r.Next(); {
			if slices.ContainsFunc(r.Load().Adds, holds) {
				return true
			}
		}
	}
	return false
}

func valueHolds(stored []byte, text string, decode Decoder) bool {
	value, _ := decode(stored)
	return bytes.Contains(value, []byte(text))
}

// Remains is its disk's, and also searches the decoded values of its log. With no decoder it uses the member's own.
func (m *Member) Remains(text string, decode Decoder) []string {
	r := m.Node().Replica()
	if decode == nil {
		decode = r.KV().Decode
	}
	paths := m.Disk.Remains(text, decode)
	for entry, err := range r.Log().After(0) {
		m.cluster.Must(err)
		b, _ := causal.ParseBatch(entry.Batch) // a hole has no edits
		if slices.ContainsFunc(b.Edits, func(e causal.Edit) bool { return valueHolds(e.Value, text, decode) }) {
			return append(paths, "the log")
		}
	}
	return paths
}
