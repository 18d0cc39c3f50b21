package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/exit"
	"depotledger.example/depot/internal/cli/target"
	"depotledger.example/depot/internal/cli/terminal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/storage/vfs"
)

type edgeOutboxCmd struct {
	Dir    target.MemberDir `env:"DEPOT_DIR" required:"" placeholder:"DIR/NAME" predictor:"dir" help:"The edge's folder."`
	Export string           `placeholder:"FILE" predictor:"file" help:"Save every write, with its value, as JSON lines, and unsent files in FILE.files."`
	// Unblock ends a wait that would otherwise last for ever. It is off since the awaited write usually comes. Give it when
	// another edge's disk has died with its home's. There is no gain to measure; see journal/edge-process.md.
	Unblock bool `help:"Let the writes that are here now go, though they wait for another edge's that have been lost."`
	// Remake is off since a write in doubt may have been made and replaced already. Give it once you have checked their keys.
	// There is no gain to measure; see journal/writes-in-doubt.md.
	Remake bool `xor:"doubt" help:"Unblock, and write those in doubt again, even if they have since been replaced or deleted. Check their keys first."`
	// SetAside is off since a write in doubt may never have been made, and someone must then enter it by hand. Give it when some are.
	// There is no gain to measure; see journal/writes-in-doubt.md.
	SetAside bool `xor:"doubt" help:"Keep the writes that are in doubt here for --export, without making them, so that later ones can go. Also accept the loss of any that are damaged."`
	// JSON is for scripts to parse, and is off since people read the plain form. The gain was not measured, and there is no journal entry.
	JSON bool `help:"Print JSON, one object a line."`
}

func (*edgeOutboxCmd) Help() string {
	return display.Help("Reads the edge's folder, whether or not the edge is running. A write is pending until the edge has seen it made, "+
		"and is then kept until every member has it. depot status says why writes are waiting.",
		"depot edge outbox --dir ./hollin/quarry",
		"depot edge outbox --dir ./hollin/quarry --export unsent.jsonl")
}

// An outboxWrite is one write of an operation. Op and what follows are spelled as in a batch.
type outboxWrite struct {
	Label  string    `json:"label"`
	State  string    `json:"state"` // "pending", "made", "set_aside" or "orphan"
	Home   string    `json:"home"`
	Time   time.Time `json:"time"`
	Author string    `json:"author"`

	Op     string          `json:"op"`
	Key    string          `json:"key"`
	Value  *string         `json:"value,omitempty"`
	Binary []byte          `json:"value_base64,omitempty"`
	Patch  json.RawMessage `json:"patch,omitempty"`
	Sums   json.RawMessage `json:"sums,omitempty"`
	File   *outboxFile     `json:"file,omitempty"`
}

func newOutboxWrite(entry edge.Entry, w wire.Write) outboxWrite {
	out := outboxWrite{Label: entry.Label.String(), State: "made", Home: entry.Home, Time: entry.Time.UTC(), Author: entry.Author}
	if out.Key = wire.ClientKey(w.Key); entry.Pending {
		out.State = "pending"
	} else if entry.SetAside {
		out.State = "set_aside"
	}
	switch isDocument := document.IsKey(w.Key); {
	case isDocument && w.Delete:
		out.Op = "delete_doc"
	case isDocument:
		out.Op, out.Patch = "patch", w.Value
	case fileref.IsKey(w.Key) && w.Delete:
		out.Op = "delete_file"
	case fileref.IsKey(w.Key):
		out.Op, out.File = "put_file", newOutboxFile(w.Value)
	case w.Delete:
		out.Op = "delete"
	case utf8.Valid(w.Value):
		out.Op, out.Value = "put", new(string(w.Value))
	default:
		out.Op, out.Binary = "put", w.Value
	}
	return out
}

func (c *edgeOutboxCmd) Run(t *terminal.Terminal) error {
	outbox, err := edge.ReadOutbox(vfs.Default, c.Dir.Data())
	if err != nil {
		return &exit.Failure{Err: err, Code: exit.Failed, Try: "--dir DIR/NAME, the folder that depot edge serve is given"}
	}
	defer outbox.Close()
	var tally outboxTally
	switch {
	case c.Export != "":
		err = t.Save(c.Export, func(w io.Writer) error { return tally.export(outbox, w) })
	case c.JSON:
		err = tally.export(outbox, t.Out)
	default:
		err = tally.print(outbox, t)
	}
	if err != nil {
		return err
	}
	t.Notef("%s pending, and %d more sent but not yet known to be at every member", display.Count(tally.pending, "write"), tally.made)
	if spares := outbox.Spares(); spares > 0 {
		t.Notef("%s kept in case every member is restored", display.Count(spares, "earlier request"))
	}
	if tally.aside > 0 {
		t.Notef("%s set aside", display.Count(tally.aside, "write"))
	}
	if tally.orphans > 0 {
		t.Notef("%s kept that the members no longer have", display.Count(tally.orphans, "write"))
	}
	if err := c.exportFiles(t); err != nil {
		tally.unreadable = append(tally.unreadable, err)
	}
	if c.SetAside {
		if err := outbox.SetAside(); err != nil {
			return fmt.Errorf("set aside: %w", err)
		}
		t.Notef("those that are in doubt will be set aside; once none is pending, export them and check their keys")
	}
	if c.Unblock {
		if err := outbox.Unblock(); err != nil {
			return fmt.Errorf("unblock: %w", err)
		}
		t.Notef("they no longer wait for any other edge's")
	}
	if c.Remake {
		if err := outbox.Remake(); err != nil {
			return fmt.Errorf("remake: %w", err)
		}
		t.Notef("those that are in doubt will be written again")
	}
	if len(tally.unreadable) > 0 {
		return fmt.Errorf("some writes may be left out:\n%w", errors.Join(tally.unreadable...))
	}
	return nil
}

// An outboxTally goes through an outbox, and counts its writes.
type outboxTally struct {
	pending, made, aside, orphans int
	unreadable                    []error
}

func (n *outboxTally) each(outbox *edge.Outbox, visit func(outboxWrite) error) error {
	for entry, err := range outbox.Entries() {
		if err != nil {
			n.unreadable = append(n.unreadable, err)
			continue
		} else if entry.Pending {
			n.pending += len(entry.Writes)
		} else if entry.SetAside {
			n.aside += len(entry.Writes)
		} else {
			n.made += len(entry.Writes)
		}
		for _, w := range entry.Writes {
			if err := visit(newOutboxWrite(entry, w)); err != nil {
				return err
			}
		}
	}
	return outbox.EachOrphan(func(o edge.Orphan) error {
		n.orphans++
		w := newOutboxWrite(edge.Entry{Op: wire.Op{Author: o.Author}, Label: o.Name, Time: o.Time}, o.Write)
		if w.State = "orphan"; o.Sums {
			w.Op, w.Sums, w.Patch = "sums", w.Patch, nil
		}
		return visit(w)
	})
}

func (n *outboxTally) export(outbox *edge.Outbox, to io.Writer) error {
	lines := json.NewEncoder(to)
	lines.SetEscapeHTML(false)
	return n.each(outbox, func(w outboxWrite) error { return lines.Encode(w) })
}

// print shows only the oldest writes, which are those that hold up the rest.
func (n *outboxTally) print(outbox *edge.Outbox, t *terminal.Terminal) error {
	const rowsMax = 100
	table, rows := t.Table(), 0
	err := n.each(outbox, func(w outboxWrite) error {
		if rows++; rows == 1 {
			fmt.Fprintln(table, "LABEL\tSTATE\tHOME\tWRITTEN\tAUTHOR\tOP\tKEY")
		}
		if rows <= rowsMax {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", w.Label, w.State, w.Home, display.Timestamp(w.Time), w.Author, w.Op, w.Key)
		}
		return nil
	})
	if err = errors.Join(err, table.Flush()); rows > rowsMax {
		t.Notef("those are the oldest %d; --json lists all", rowsMax)
	}
	return err
}
