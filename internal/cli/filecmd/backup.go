package filecmd

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// listName is the file in a backup that names the keys, since the bytes are filed by their hashes alone.
	listName = "files.jsonl"
	// transfersAtOnce hides the round trips and the syncs between small files.
	transfersAtOnce = 4
)

// A vault is a backup's folder. It has each file's bytes once, under their SHA-256, so no key ever becomes a path.
type vault string

func (v vault) path(sum string) (string, error) {
	if b, err := hex.DecodeString(sum); err != nil || len(b) != sha256.Size {
		return "", fmt.Errorf("%.100q is not a file's hash", sum)
	}
	return filepath.Join(string(v), sum[:2], sum), nil
}

// has reports whether the vault has a file's bytes. It reads them only to verify.
func (v vault) has(f client.File, verify bool) bool {
	path, err := v.path(f.SHA256)
	if info, missing := os.Stat(path); err != nil || missing != nil || info.Size() != f.Size || !verify {
		return err == nil && missing == nil && info.Size() == f.Size
	}
	stored, err := os.Open(path)
	if err != nil {
		return false
	}
	defer stored.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, stored)
	return err == nil && hex.EncodeToString(sum.Sum(nil)) == f.SHA256
}

type backupCmd struct {
	Dir    string `arg:"" predictor:"dir" help:"The folder, which is made if it is missing."`
	Prefix string `help:"Only keys that start with this."`
	// Verify finds and mends damage to the backup's own disk. It is off since it reads the whole folder, where a plain
	// run only adds what is new. Turn it on now and then. See journal/switches.md.
	Verify bool `help:"Read what the folder has too, and replace whatever is damaged."`
	target.Remote
}

func (*backupCmd) Help() string {
	return display.Help("Adds each file that the folder lacks, under its SHA-256, and lists the keys in "+listName+". It removes nothing. "+
		"Run it at a keeper, after depot backup: that has the records, and only the files that have yet to reach their keepers.",
		"depot file backup /vault/files")
}

// A tally counts what a backup or a restore has done. It is safe for concurrent use.
type tally struct {
	mu      sync.Mutex
	Files   int64 `json:"files"`
	Bytes   int64 `json:"bytes"`
	Missing int64 `json:"missing"`
}

// add counts a file, or says why it is missing.
func (n *tally) add(t *terminal.Terminal, key string, size int64, missing error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if missing == nil {
		n.Files, n.Bytes = n.Files+1, n.Bytes+size
		return
	}
	n.Missing++
	t.Notef("%s: %v", display.Printable([]byte(key)), missing)
}

func (n *tally) report(t *terminal.Terminal, asJSON bool, did, try string) (err error) {
	if asJSON {
		err = t.JSON(n)
	} else {
		t.Printf("%s %s (%s)\n", did, display.Count(n.Files, "file"), display.Size(n.Bytes))
	}
	if n.Missing > 0 {
		return exit.Fail(exit.Unavailable, try, "%s could not be had", display.Count(n.Missing, "file"))
	}
	return err
}

func (c *backupCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if err := disk.MakeDir(vfs.Default, filepath.Clean(c.Dir)); err != nil {
		return err
	}
	var added tally
	bar := t.Progress("backing up", -1, terminal.InBytes)
	err := t.Save(filepath.Join(c.Dir, c.listName()), func(list io.Writer) error {
		defer bar.Finish()
		transfers, ctx := errgroup.WithContext(ctx)
		transfers.SetLimit(transfersAtOnce)
		for item, err := range depot.ScanFiles(ctx, client.Query{Prefix: c.Prefix, PageSize: tableRows, NoContexts: true}) {
			if err == nil {
				err = json.NewEncoder(list).Encode(item)
			}
			if err != nil {
				return cmp.Or(transfers.Wait(), err)
			}
			for _, f := range item.Siblings {
				transfers.Go(func() error { return c.add(ctx, t, depot, item.Key, f, bar, &added) })
			}
		}
		return transfers.Wait()
	})
	if err != nil {
		return err
	}
	return added.report(t, c.JSON, "added", "the same command once their holders are in reach")
}

// listName keeps the lists of several prefixes apart.
func (c *backupCmd) listName() string {
	if c.Prefix == "" {
		return listName
	}
	sum := sha256.Sum256([]byte(c.Prefix))
	return fmt.Sprintf("%x-%s", sum[:8], listName)
}

func (c *backupCmd) add(
	ctx context.Context, t *terminal.Terminal, depot *client.Client, key string, f client.File, bar io.Writer, added *tally,
) error {
	path, err := vault(c.Dir).path(f.SHA256)
	if err != nil || vault(c.Dir).has(f, c.Verify) {
		return err
	} else if err := disk.MakeDir(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	err = t.Save(path, func(w io.Writer) error {
		r, err := depot.OpenFile(ctx, key, client.FilePart{ID: f.ID})
		if err != nil {
			return err
		}
		defer r.Close()
		_, err = io.CopyBuffer(io.MultiWriter(w, bar), r, make([]byte, copyBytes))
		return err
	})
	switch {
	case errors.Is(err, client.ErrNotFound): // it has been deleted meanwhile
	case err == nil || errors.Is(err, client.ErrFileUnavailable):
		added.add(t, key, f.Size, err)
	default:
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

// supply gives the member, from a vault, the bytes of each file that it is short of.
func supply(ctx context.Context, t *terminal.Terminal, depot *client.Client, from vault, prefix string, supplied *tally) error {
	if _, err := os.ReadDir(string(from)); err != nil {
		return err
	}
	bar := t.Progress("restoring", -1, terminal.InBytes)
	defer bar.Finish()
	transfers, ctx := errgroup.WithContext(ctx)
	transfers.SetLimit(transfersAtOnce)
	for f, err := range depot.HeldFiles(ctx, "short", prefix) {
		if err != nil {
			return cmp.Or(transfers.Wait(), err)
		}
		transfers.Go(func() error {
			switch err := supplyOne(ctx, depot, from, f, bar); {
			case errors.Is(err, client.ErrNotFound): // it has been deleted meanwhile
			case err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, client.ErrUploadMismatch):
				supplied.add(t, f.Key, f.Size, err)
			default:
				return fmt.Errorf("%s: %w", f.Key, err)
			}
			return nil
		})
	}
	return transfers.Wait()
}

func supplyOne(ctx context.Context, depot *client.Client, from vault, f client.HeldFile, bar io.Writer) error {
	path, err := from.path(f.SHA256)
	if err != nil {
		return err
	}
	stored, err := os.Open(path)
	if err != nil {
		return err
	}
	defer stored.Close()
	return depot.SupplyFile(ctx, f.Key, f.ID, io.TeeReader(stored, bar))
}
