package filecmd

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"mime"
	"os"
	"path/filepath"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// saving is what the commands that save a file have in common.
type saving struct {
	// Add keeps another file beside the rest. It is off since that makes a conflict. Turn it on when both are wanted.
	// See journal/switches.md.
	Add    bool `help:"Replace nothing: add the file as a sibling."`
	Copies int  `placeholder:"N" help:"Wait up to five seconds until this many disks hold the file."`
	target.Remote
}

// A source is some bytes to save.
type source struct {
	io.Reader
	size      int64 // negative if it is not known
	mediaType string
	// identity, unless it is empty, is the same whenever the bytes are. A later command then goes on with the upload.
	identity string
}

// save replaces a key's one file.
func (s *saving) save(ctx context.Context, t *terminal.Terminal, depot *client.Client, key string, from source) error {
	var old client.FileItem
	var err error
	if from.size > client.MaxFileBytes {
		return exit.Fail(exit.Usage, "splitting it", "the file is over the limit of %s", display.Size(client.MaxFileBytes))
	} else if !s.Add {
		if old, err = depot.StatFile(ctx, key); err != nil {
			return err
		} else if len(old.Siblings) > 1 {
			return hasSiblings(old)
		}
	}
	upload, err := send(ctx, t, depot, key, from)
	if err != nil {
		return err
	}
	var opts []client.WriteOption
	copies := 0
	if s.Copies != 0 {
		opts = append(opts, client.Copies(s.Copies, &copies))
	}
	results, err := depot.Batch(ctx, []client.Op{upload.Op(key, from.mediaType, old.Context)}, opts...)
	if err != nil {
		return err
	} else if copies < s.Copies {
		t.Notef("so far it is known to be on only %s", display.Count(copies, "disk"))
	}
	if s.JSON {
		return t.JSON(struct {
			Key string `json:"key"`
			client.Result
			Size     int64         `json:"size"`
			SHA256   string        `json:"sha256"`
			Copies   int           `json:"copies,omitempty"`
			Replaced []client.File `json:"replaced,omitempty"`
		}{key, results[0], upload.Size, upload.SHA256, copies, old.Siblings})
	}
	t.Printf("saved %s (%s)\n", key, display.Size(upload.Size))
	for _, f := range old.Siblings {
		t.Printf("it was %s from %s at %s, with the ID %s\n", display.Size(f.Size), f.Member, display.Timestamp(f.Time), f.ID)
	}
	return nil
}

func send(ctx context.Context, t *terminal.Terminal, depot *client.Client, key string, from source) (client.Upload, error) {
	bar := t.Progress("uploading", from.size, terminal.InBytes)
	defer bar.Finish()
	opts := client.UploadOptions{Key: key, Size: from.size, Progress: func(bytes int64) { _ = bar.Set64(bytes) }}
	if from.identity != "" {
		opts.Name = fmt.Sprintf("%x", sha256.Sum256([]byte(key+"\x00"+from.identity)))
	}
	upload, err := depot.Upload(ctx, from, opts)
	switch {
	case errors.Is(err, client.ErrUploadMismatch):
		return upload, errors.Join(exit.Fail(exit.Failed, "the same command again", "the file has changed since its upload began"),
			depot.DeleteUpload(ctx, opts.Name))
	case opts.Name != "" && (errors.Is(err, client.ErrUnreachable) || ctx.Err() != nil):
		t.Notef("the same command will go on from where this one stopped")
	}
	return upload, err
}

type putCmd struct {
	Key  string `arg:"" help:"The key. Put it under its record's, as in wagon/7/axle.jpg."`
	Path string `arg:"" name:"file" default:"-" predictor:"file" help:"The file. With - or none, standard input."`
	Type string `placeholder:"MEDIA/TYPE" help:"Its media type, if the extension does not tell."`
	saving
}

func (*putCmd) Help() string {
	return display.Help("Saves a file of up to 1 GiB in place of the key's one file. It returns once that is on this member's disk, "+
		"link or no link. If it is interrupted, the same command goes on from there.",
		"depot file put wagon/7/axle.jpg axle.jpg",
		"tar -c scans | depot file put wagon/7/scans.tar --copies 2")
}

func (c *putCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if c.Path == terminal.StandardStream && terminal.IsTerminal(t.In) {
		return exit.Fail(exit.Usage, "depot file put KEY FILE", "name the file to save")
	}
	r, size, err := t.Open(ctx, c.Path)
	if err != nil {
		return err
	}
	defer r.Close()
	from := source{Reader: r, size: size}
	from.mediaType = cmp.Or(c.Type, mime.TypeByExtension(filepath.Ext(c.Path)), mime.TypeByExtension(filepath.Ext(c.Key)))
	if _, _, err := mime.ParseMediaType(c.Type); err != nil && c.Type != "" { // before an upload that may take an hour
		return exit.Fail(exit.Usage, "a type such as image/jpeg", "--type: %w", err)
	}
	if f, isFile := r.(*os.File); isFile && size > 0 {
		if info, err := f.Stat(); err == nil {
			from.identity = fmt.Sprint(info.Name(), size, info.ModTime().UnixNano())
		}
	}
	return c.save(ctx, t, depot, c.Key, from)
}

type copyCmd struct {
	From string `arg:"" help:"The file's key."`
	To   string `arg:"" help:"The key of the copy."`
	ID   string `help:"Which of the first key's siblings, from depot file list."`
	saving
}

func (*copyCmd) Help() string {
	return display.Help("Reads a file and saves it again, as a new file with bytes of its own. To rename one, copy it and then delete it.",
		"depot file copy wagon/7/axle.jpg archive/wagon/7/axle.jpg")
}

func (c *copyCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	f, err := choose(ctx, depot, c.From, c.ID)
	if err != nil {
		return err
	}
	r, err := depot.OpenFile(ctx, c.From, client.FilePart{ID: f.ID})
	if err != nil {
		return err
	}
	defer r.Close()
	return c.save(ctx, t, depot, c.To, source{r, r.Size, r.Type, r.ID})
}
