package filecmd

import (
	"context"
	"io"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

type getCmd struct {
	Key    string `arg:"" help:"The file's key."`
	Path   string `arg:"" name:"file" default:"-" predictor:"file" help:"Where to write it. With - or none, standard output."`
	ID     string `help:"Which of the key's siblings, from depot file list."`
	Offset uint   `placeholder:"BYTES" help:"Start at this byte."`
	Length uint   `placeholder:"BYTES" help:"Read no more than this."`
	target.Remote
}

func (*getCmd) Help() string {
	return display.Help("Downloads a file, which the member fetches if it lacks the bytes. It goes on from where a connection broke. "+
		"The file appears only once it is whole, and its hash has been checked.",
		"depot file get wagon/7/axle.jpg axle.jpg",
		"depot file get wagon/7/scans.tar | tar -t")
}

func (c *getCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	f, err := choose(ctx, depot, c.Key, c.ID)
	if err != nil {
		return err
	}
	var written int64
	err = t.Save(c.Path, func(w io.Writer) error {
		if terminal.IsTerminal(w) {
			return exit.Fail(exit.Usage, "depot file get KEY FILE", "a file is not for a terminal")
		}
		r, err := depot.OpenFile(ctx, c.Key, client.FilePart{ID: f.ID, Offset: int64(c.Offset), Length: int64(c.Length)})
		if err != nil {
			return err
		}
		defer r.Close()
		total := max(r.Size-int64(c.Offset), 0)
		if c.Length > 0 {
			total = min(total, int64(c.Length))
		}
		bar := t.Progress("downloading", max(total, 1), terminal.InBytes)
		defer bar.Finish()
		written, err = io.CopyBuffer(io.MultiWriter(w, bar), r, make([]byte, copyBytes))
		return err
	})
	switch {
	case err != nil || t.IsOutput(c.Path):
		return err
	case c.JSON:
		return t.JSON(map[string]any{"file": c.Path, "bytes": written, "id": f.ID, "sha256": f.SHA256, "type": f.Type})
	}
	t.Printf("wrote %s to %s\n", display.Size(written), c.Path)
	return nil
}

const copyBytes = 64 << 10
