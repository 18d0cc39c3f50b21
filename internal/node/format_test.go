package node_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

func TestAFolderOfALaterFormatIsRefusedAndLeftUntouched(t *testing.T) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put("wagon/7", "x", causal.Context{})
		c.Must(a.Stop())
		marker := fmt.Sprint(sim.DataDir, "/format-in-use-", format.Current+1)
		c.Must(disk.WriteFile(a.Disk.FS(), marker, nil))
		before := a.Disk.Files("")
		if err := a.TryStart(); !errors.Is(err, format.ErrUnreadable) || !slices.Equal(a.Disk.Files(""), before) {
			c.T.Fatalf("the start gave %v, or changed the folder", err)
		}
		c.Must(disk.RemoveAll(a.Disk.FS(), marker))
		a.Start()
		a.Want("wagon/7", "x")
	})
}

func TestABackupOfALaterFormatOrOfNoneIsRefused(t *testing.T) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Wipe()
		for second, advice := range map[string]string{fmt.Sprint("format/", format.Current+1): "later release", "store/MANIFEST": "depot export"} {
			var backup bytes.Buffer
			archive := tar.NewWriter(&backup)
			for _, name := range []string{"cluster/" + a.Options.Identity.Cluster(), second} {
				c.Must(archive.WriteHeader(&tar.Header{Name: name}))
			}
			c.Must(archive.Close())
			err := datadir.Restore(a.Disk.FS(), sim.DataDir, a.Options.Identity, &backup, nil)
			if !errors.Is(err, format.ErrUnreadable) || !strings.Contains(err.Error(), advice) || len(a.Disk.Files("")) > 0 {
				c.T.Errorf("with %s the restore gave %v, or wrote something", second, err)
			}
		}
	})
}
