//go:build linux

package demo

import (
	"context"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/client"
)

// Importer is the author of a bad script, which has wiped two fields of a few wagons for the user to undo.
const Importer = "importer"

const spoiledWagons = 5

// MistakeBegan returns a time just before the importer's edits.
func (d *Demo) MistakeBegan() time.Time { return d.mistakeBegan }

func (d *Demo) makeMistake(ctx context.Context, fleet int) error {
	if fleet == 0 {
		return nil
	} else if err := d.awaitArchives(ctx); err != nil {
		return err
	}
	token, err := d.cluster.Depot(ctx, "token", "create", "--cluster", d.Dir(),
		"--name", Importer, "--rights", "read,write")
	if err != nil {
		return err
	}
	script, err := client.New(d.cluster.Members()[0].URL, client.Options{Token: strings.TrimSpace(string(token))})
	if err != nil {
		return err
	}
	defer script.Close()
	d.mistakeBegan = time.Now()
	var ops []client.Op
	for i := max(0, fleet-spoiledWagons); i < fleet; i++ {
		wagon, err := script.GetDoc(ctx, fleetKey(i))
		if err != nil {
			return err
		}
		ops = append(ops, client.Op{
			Doc: true, Key: wagon.Key, Context: wagon.Context, Value: []byte(`{"brake_pads":null,"inspections":0}`)})
	}
	_, err = script.Batch(ctx, ops)
	return err
}

// awaitArchives waits until none is starting, since an undo cannot go back before they began.
func (d *Demo) awaitArchives(ctx context.Context) error {
	starting := func(s client.ArchiveStatus) bool { return s.State == "starting" }
	for ; ; time.Sleep(arrivalPoll) {
		archives, err := d.clients[0].Archives(ctx)
		if err != nil || !slices.ContainsFunc(archives.Statuses, starting) {
			return err
		}
	}
}
