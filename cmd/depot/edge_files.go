package main

import (
	"encoding/hex"
	"errors"
	"io"
	"os"

	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/filecmd"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/storage/vfs"
)

// An outboxFile is what an export says of a file that a write saves.
type outboxFile struct {
	ID     string `json:"id"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	Type   string `json:"type"`
}

// newOutboxFile returns nil for a value that is no file's record.
func newOutboxFile(record []byte) *outboxFile {
	ref, err := fileref.Parse(record)
	if err != nil {
		return nil
	}
	return &outboxFile{ref.ID.String(), ref.Size, hex.EncodeToString(ref.SHA256[:]), ref.Type}
}

// exportFiles counts the files whose only copies may be at the edge. Beside an export that is a plain file, it saves
// them in a folder, with those that no record shows, since their writes may have been lost or set aside.
func (c *edgeOutboxCmd) exportFiles(t *terminal.Terminal) (failed error) {
	info, err := os.Lstat(c.Export)
	saving, dir := err == nil && info.Mode().IsRegular() && c.Export != "-", c.Export+".files"
	store, found := shelf.Inspect(vfs.Default, c.Dir.Data()), map[shelf.Shelf]int{}
	for _, on := range []shelf.Shelf{shelf.Unsent, shelf.Deleted} {
		failed = errors.Join(failed, store.Each(on, func(l shelf.Label, bytes io.Reader) error {
			if found[on]++; !saving {
				return nil
			}
			return filecmd.AddToBackup(t, dir, l.SHA256, bytes)
		}))
	}
	if unsent := found[shelf.Unsent]; unsent > 0 {
		t.Notef("%s not yet at the keepers", display.Count(unsent, "file"))
	}
	if len(found) > 0 && saving {
		t.Notef("the bytes of files are in %s, each under its sha256", dir)
	} else if found[shelf.Unsent] > 0 {
		t.Notef("--export FILE saves their bytes too")
	}
	return failed
}
