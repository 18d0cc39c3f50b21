// Package filecmd has the commands on files, and on their keepers.
package filecmd

import (
	"context"
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// FileCmd is depot file.
type FileCmd struct {
	Put     putCmd     `cmd:"" help:"Save a file under a key."`
	Get     getCmd     `cmd:"" help:"Download a file."`
	List    listCmd    `cmd:"" help:"List files."`
	Copy    copyCmd    `cmd:"" help:"Save a file under another key too."`
	Delete  deleteCmd  `cmd:"" help:"Delete a file."`
	Backup  backupCmd  `cmd:"" help:"Add every file that a folder lacks to it."`
	Restore restoreCmd `cmd:"" help:"Bring back a deleted file, or lost bytes from a backup."`
	Held    heldCmd    `cmd:"" help:"List the copies on one member's disk."`
	Discard discardCmd `cmd:"" help:"Remove one member's copy of a deleted file now."`
}

// choose returns a key's file with an ID, or else its only one.
func choose(ctx context.Context, depot *client.Client, key, id string) (client.File, error) {
	item, err := depot.StatFile(ctx, key)
	if err != nil {
		return client.File{}, err
	}
	for _, f := range item.Siblings {
		if f.ID == id || id == "" && len(item.Siblings) == 1 {
			return f, nil
		}
	}
	switch {
	case len(item.Siblings) == 0:
		return client.File{}, exit.Fail(exit.NotFound, "depot file list", "%s has no file", key)
	case id != "":
		return client.File{}, exit.Fail(exit.NotFound, "depot file list "+display.ShellWord(key), "%s has no file with that ID", key)
	}
	return client.File{}, hasSiblings(item)
}

func hasSiblings(item client.FileItem) error {
	key := display.ShellWord(item.Key)
	return exit.Fail(exit.Siblings, fmt.Sprintf("depot file list %s, and then --id; depot file delete %[1]s --id ID removes one", key),
		"%d files were saved under %s concurrently", len(item.Siblings), item.Key)
}

type listCmd struct {
	Prefix string `arg:"" optional:"" help:"Only keys that start with this."`
	After  string `placeholder:"KEY" help:"Start after this key."`
	Limit  uint   `placeholder:"N" help:"Stop after this many keys."`
	// Conflicts is off so that nothing is left out unasked. Give it to find what needs settling.
	Conflicts bool `help:"Only keys under which several files were saved concurrently."`
	target.Remote
}

func (*listCmd) Help() string {
	return display.Help("Lists files in the order of their keys, with a row for each sibling. HERE says whether this member has the bytes.",
		"depot file list wagon/7/")
}

// tableRows is how many keys are fetched, and aligned in a table, at a time.
const tableRows = 1000

func (c *listCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	table := t.Table()
	defer table.Flush()
	var listed uint
	q := client.Query{Prefix: c.Prefix, After: c.After, ConflictsOnly: c.Conflicts, PageSize: tableRows, NoContexts: !c.JSON}
	for item, err := range depot.ScanFiles(ctx, q) {
		if err == nil && c.JSON {
			err = t.JSON(item)
		} else if err == nil && listed == 0 {
			_, err = fmt.Fprintln(table, "KEY\tSIZE\tTYPE\tHERE\tMEMBER\tTIME\tID")
		}
		for i := 0; i < len(item.Siblings) && err == nil && !c.JSON; i++ {
			f := item.Siblings[i]
			_, err = fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", display.Printable([]byte(item.Key)), display.Size(f.Size),
				f.Type, map[bool]string{true: "yes", false: "no"}[f.Here], f.Member, display.Timestamp(f.Time), f.ID)
		}
		if listed++; err != nil || listed == c.Limit {
			return err
		} else if listed%tableRows == 0 {
			table.Flush()
		}
	}
	if listed == 0 && !c.JSON {
		t.Notef("no files")
	}
	return nil
}

type deleteCmd struct {
	Key string `arg:"" help:"The file's key."`
	ID  string `help:"Which of the key's siblings, from depot file list."`
	target.Remote
}

func (*deleteCmd) Help() string {
	return display.Help("Deletes the key's one file. Its keepers hold the bytes for keep_deleted, and until then depot file restore "+
		"can bring it back. A file saved concurrently at another depot survives.",
		"depot file delete wagon/7/axle.jpg")
}

func (c *deleteCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	f, err := choose(ctx, depot, c.Key, c.ID)
	if err == nil && f.Context == "" { // its key has too many siblings for a listing to give each a context
		var r *client.FileReader
		if r, err = depot.OpenFile(ctx, c.Key, client.FilePart{ID: f.ID, Length: 1}); err == nil {
			f.Context, err = r.Context, r.Close()
		}
	}
	if err == nil {
		_, err = depot.DeleteFile(ctx, c.Key, f.Context)
	}
	return c.Confirm(t, "deleted", c.Key, err)
}

// Any reports whether a query surely chooses some file. It waits only a moment, since its answer only decides whether a note
// is printed, and an edge or a member on release 3.0 refuses it.
func Any(ctx context.Context, depot *client.Client, q client.Query) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	q.PageSize, q.KeysOnly = 1, true
	for _, err := range depot.ScanFiles(ctx, q) {
		return err == nil
	}
	return false
}

// DeleteUnder deletes the file of a key, and those whose keys start with that key and a slash. It returns how many keys it has emptied.
func DeleteUnder(ctx context.Context, depot *client.Client, key string) (deleted int, _ error) {
	const opsAtOnce = 100
	var ops []client.Op
	flush := func() error {
		if len(ops) == 0 {
			return nil
		}
		results, err := depot.Batch(ctx, ops)
		deleted, ops = deleted+len(results), nil
		return err
	}
	own, err := depot.StatFile(ctx, key)
	if len(own.Siblings) > 0 {
		ops = append(ops, client.DeleteFileOp(key, own.Context))
	}
	if err != nil || len(key) >= client.MaxKeyBytes { // which leaves no room for a key under it
		err = errors.Join(err, flush())
		return deleted, err
	}
	for item, err := range depot.ScanFiles(ctx, client.Query{Prefix: key + "/", PageSize: opsAtOnce}) {
		if err == nil {
			if ops = append(ops, client.DeleteFileOp(item.Key, item.Context)); len(ops) == opsAtOnce {
				err = flush()
			}
		}
		if err != nil {
			return deleted, err
		}
	}
	err = flush()
	return deleted, err
}
