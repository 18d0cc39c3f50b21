package field

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
)

// freshMark is a file in a member's folder that has been filled, and has not yet run. It holds the kit's token.
const freshMark = "fresh"

// Fill gives each of the machine's members a new folder with the kit's records and indexes. They are written
// once, on all the cores, and then copied, so that each member has files and cached pages of its own.
func (m *Machine) Fill(ctx context.Context, log io.Writer) error {
	began := time.Now()
	token, err := m.token()
	if err != nil {
		return err
	} else if err := m.each(m.found); err != nil {
		return err
	} else if err := m.seed(ctx); err != nil {
		return err
	}
	seeded := time.Now()
	if err := m.each(m.copySeed); err != nil {
		return err
	}
	syscall.Sync() // or the run would begin by writing the copies
	fmt.Fprintf(log, "filled %d members with %d records and %d indexes, %.1f GiB each: %.0f s to write and %.0f s to "+
		"copy, on %s\n",
		m.Each, m.Catalog.Records, m.Indexes, float64(m.sites[0].DataBytes())/(1<<30),
		seeded.Sub(began).Seconds(), time.Since(seeded).Seconds(), process.Machine())
	return m.each(func(s *site) error { return os.WriteFile(filepath.Join(s.Dir, freshMark), []byte(token), 0o600) })
}

// filled reports whether every member has been filled from this kit, and has not run since.
func (m *Machine) filled() bool {
	token, _ := m.token() // without it, the fill fails
	return !slices.ContainsFunc(m.sites, func(s *site) bool {
		mark, err := os.ReadFile(filepath.Join(s.Dir, freshMark))
		return err != nil || string(mark) != token
	})
}

// found gives a member, and its edge, the folders that they were founded with.
func (m *Machine) found(s *site) error {
	for _, p := range s.processes() {
		if err := os.RemoveAll(p.Dir); err != nil {
			return err
		} else if err := os.MkdirAll(p.Dir, 0o700); err != nil { // the copies of its keys are readable by all who can reach them
			return err
		} else if err := os.CopyFS(p.Dir, os.DirFS(m.path(clusterFolder, p.Name))); err != nil {
			return err
		}
	}
	return nil
}

// seed writes the records and the indexes into the first member's folder.
func (m *Machine) seed(ctx context.Context) error {
	dir := m.sites[0].Dir
	args := []string{"seed", "--dir", dir, "--records", fmt.Sprint(m.Catalog.Records), "--seed",
		fmt.Sprint(m.Catalog.Seed)}
	// An older seeder lacks these flags, so they are given only where they are needed.
	if m.Catalog.Values != records.Generated {
		args = append(args, "--values", string(m.Catalog.Values))
	}
	if m.Indexes > 0 {
		args = append(args, "--indexes", fmt.Sprint(m.Indexes))
	}
	if m.Aged > 0 {
		args = append(args, "--aged", fmt.Sprint(m.Aged))
	}
	seeder := labProgram
	if m.OtherVersion {
		seeder = seedProgram
	}
	return runOn(m.cores, exec.CommandContext(ctx, m.path(seeder), args...), filepath.Join(dir, "seed.log"))
}

// copySeed gives a member what the first has been seeded with.
func (m *Machine) copySeed(s *site) error {
	first := m.sites[0]
	if s == first {
		return nil
	}
	for _, name := range seed.Folders {
		from, to := filepath.Join(first.DataDir(), name), filepath.Join(s.DataDir(), name)
		_, err := os.Stat(from)
		switch {
		case os.IsNotExist(err): // the run has no index
			continue
		case m.ShareTables:
			err = seed.Share(from, to)
		default:
			err = os.CopyFS(to, os.DirFS(from))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
