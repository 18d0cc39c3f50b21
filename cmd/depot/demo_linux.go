package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"

	"depotledger.example/depot/internal/cli/demo"
	"depotledger.example/depot/internal/cli/display"
	"depotledger.example/depot/internal/cli/terminal"
)

func (c *demoCmd) Run(ctx context.Context, t *terminal.Terminal) error {
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP) // Closing the window cleans up too.
	defer stop()
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	t.Notef("Starting %d depots with %s…", c.Depots, display.Count(c.Records, "record"))
	d, err := demo.Start(ctx, demo.Config{Binary: binary, Depots: c.Depots, Records: c.Records, EditsPerSecond: c.Rate, Port: c.Port})
	if err != nil {
		return err
	}
	if err = c.welcome(t, d, binary); err == nil {
		<-ctx.Done()
		t.Notef("\nStopping, and deleting %s", d.Dir())
	}
	return errors.Join(err, d.Close())
}

func (c *demoCmd) welcome(t *terminal.Terminal, d *demo.Demo, binary string) error {
	depots := d.Depots()
	here, there := depots[0], depots[1]
	console := here.URL + "/#token=" + d.Token()
	edgeConsole := d.Edge().URL + "/#token=" + d.EdgeToken()
	mistake := d.MistakeBegan().UTC().Format("2006-01-02T15:04:05.000Z")
	if c.JSON {
		return t.JSON(map[string]any{"console": console, "token": d.Token(), "dir": d.Dir(), "depots": depots,
			"edge_console": edgeConsole, "undo_since": mistake})
	}
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	line("")
	for _, depot := range depots {
		line("  %-10s %s", depot.Name, depot.URL)
	}
	line("\nThe console, where you can also cut a depot's link:\n\n  %s", console)
	line("\nThat of %s, an edge of %s that holds a few of the wagons:\n\n  %s", d.Edge().Name, here.Name, edgeConsole)
	line("\nOr, in another terminal:\n")
	if _, err := exec.LookPath("depot"); err != nil { // as under go run
		line("  alias depot=%s", display.ShellWord(binary))
	}
	line("  export DEPOT_URL=%s DEPOT_TOKEN=$(cat %s/admin/token)\n", here.URL, display.ShellWord(d.Dir()))
	line("  depot status")
	line(`  depot patch %s '{"brake_pads":"new","inspections":{"$inc":1}}'`, demo.SampleKey)
	line("  depot get %s --url %s   # saved at %s, read at %s", demo.SampleKey, there.URL, here.Name, there.Name)
	line("  depot history %s", demo.SampleKey)
	line("  depot seals %s   # and try depot seal %s", demo.SealedKey, demo.OpenKey)
	if !d.MistakeBegan().IsZero() {
		line("  depot undo --author %s --prefix wagon/ --since %s   # a bad script; add --apply", demo.Importer, mistake)
	}
	line("  depot query --prefix wagon/ --group /status")
	line("  depot file get %s wheel.png", demo.SampleFileKey)
	line("  depot conflicts")
	line("  depot resolve %s", demo.ConflictKey)
	line("  depot watch")
	line("\nCtrl-C stops the depots and deletes them.")
	t.Printf("%s", b.String())
	return nil
}
