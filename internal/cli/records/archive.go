package records

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
)

// ArchiveCmd is depot archive.
type ArchiveCmd struct {
	Set    archiveSetCmd    `cmd:"" help:"Choose the members that keep every edit."`
	Status archiveStatusCmd `cmd:"" help:"Show how far back each archive goes, and what it lacks."`
	Delete archiveDeleteCmd `cmd:"" help:"Stop keeping history."`
}

type archiveSetCmd struct {
	Members []string `arg:"" name:"member" sep:"none" help:"The archives. Two outlast the loss of a disk."`
	Prefix  []string `sep:"none" help:"Only keys that start with this; may be repeated. Without it, the present prefixes stay, or else every key is kept."`
	Keep    string   `placeholder:"90d" help:"How long an edit is kept. Without it, the present time stays, or else 90d."`
	target.Remote
}

func (*archiveSetCmd) Help() string {
	return display.Help("Makes some members the cluster's archives, in place of any others. History begins now, "+
		"and a new archive copies all that the others have. A shorter --keep deletes older history.",
		"depot archive set hq1 hq2",
		"depot archive set hq1 hq2 --prefix wagon/ --prefix order/ --keep 365d")
}

func (c *archiveSetCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	wanted := client.Archives{Members: c.Members, Prefixes: c.Prefix, Keep: c.Keep}
	if len(c.Prefix) == 0 || c.Keep == "" { // a default must not trim years of history
		present, err := depot.Archives(ctx)
		if err != nil {
			return err
		}
		if len(c.Prefix) == 0 && len(present.Prefixes) > 0 {
			wanted.Prefixes = present.Prefixes
		}
		if c.Keep == "" {
			wanted.Keep = present.Keep
		}
	}
	archives, err := depot.SetArchives(ctx, wanted)
	if err != nil {
		return err
	} else if len(archives.Members) == 1 {
		t.Notef("with one archive, the loss of its disk loses the history")
	}
	return showArchives(t, archives, c.JSON)
}

type archiveStatusCmd struct{ target.Remote }

func (*archiveStatusCmd) Help() string {
	return display.Help("Asks each archive how it stands.", "depot archive status")
}

func (c *archiveStatusCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	archives, err := depot.Archives(ctx)
	if err != nil {
		return err
	}
	return showArchives(t, archives, c.JSON)
}

func showArchives(t *terminal.Terminal, archives client.Archives, asJSON bool) error {
	if asJSON {
		return t.JSON(archives)
	} else if len(archives.Members) == 0 {
		t.Notef("no archives")
		return nil
	}
	keys := "every key"
	if archives.Prefixes[0] != "" {
		quoted := make([]string, len(archives.Prefixes))
		for i, prefix := range archives.Prefixes {
			quoted[i] = strconv.Quote(prefix)
		}
		keys = "the keys under " + strings.Join(quoted, ", ")
	}
	t.Printf("edits of %s are kept for %s\n", keys, archives.Keep)
	table := t.Table()
	fmt.Fprintln(table, "ARCHIVE\tBEGINS\tSIZE\tLACKS\tSTATE")
	for _, s := range archives.Statuses {
		state := s.State
		if s.Problem != "" {
			state += ": " + s.Problem
		}
		if s.Begins == nil {
			fmt.Fprintf(table, "%s\t-\t-\t-\t%s\n", s.Member, state)
			continue
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", s.Member, spellMoment(*s.Begins),
			display.Size(s.Bytes), display.Count(int64(s.GapEdits), "edit"), state)
	}
	return table.Flush()
}

type archiveDeleteCmd struct{ target.Remote }

func (*archiveDeleteCmd) Help() string {
	return display.Help("Ends the archives. Each one's files stay in its folder archive until you delete that, "+
		"and serve again if it is declared again.", "depot archive delete")
}

func (c *archiveDeleteCmd) Run(ctx context.Context, t *terminal.Terminal, depot *client.Client) error {
	if err := depot.DeleteArchives(ctx); err != nil {
		return err
	} else if c.JSON {
		return t.JSON(map[string]bool{"deleted": true})
	}
	t.Printf("no member keeps history now; each former archive has its files until you delete its folder archive\n")
	return nil
}
