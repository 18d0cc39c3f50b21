package field

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
)

// freshMark is a file in a member's folder that has been filled, and has not yet run.
const freshMark = "fresh"

// A Machine is one machine's part of a kit. Of n machines, machine i has the members i, n+i, 2n+i and so on.
type Machine struct {
	Kit
	index int
	sites []*site
}

// A site is one member, and the core that it shares with its load.
type site struct {
	*cluster.Member
	api  netip.AddrPort
	core int
}

// Machine returns the part of the machine at index, which keeps its members' folders in data.
func (k Kit) Machine(index int, data string) (*Machine, error) {
	if index < 0 || index >= len(k.Hosts) {
		return nil, fmt.Errorf("the machines are numbered from 0 to %d", len(k.Hosts)-1)
	}
	cores, err := process.Cores()
	if err != nil {
		return nil, err
	}
	m := &Machine{Kit: k, index: index}
	for i := range k.Each {
		place := i*len(k.Hosts) + index
		at := func(ip string, which int) netip.AddrPort {
			return netip.AddrPortFrom(netip.MustParseAddr(ip), uint16(k.port(place, which)))
		}
		s := &site{api: at("127.0.0.1", apiPort), core: cores[i%len(cores)]}
		s.Member = cluster.NewMember(k.path(depotProgram), filepath.Join(data, nameOf(place)), s.api, at("0.0.0.0", peerPort))
		s.Index, s.Pprof, s.Cores = place, at("127.0.0.1", pprofPort), []int{s.core}
		m.sites = append(m.sites, s)
	}
	return m, nil
}

// Fill gives each of the machine's members a new folder with the kit's records. Each is
// filled on its own core, so the time that this takes is a measure of the machine.
func (m *Machine) Fill(ctx context.Context, log io.Writer) error {
	began := time.Now()
	if err := m.each(func(s *site) error { return m.fill(ctx, s) }); err != nil {
		return err
	}
	fmt.Fprintf(log, "filled %d members with %d records in %.0f s, on %s\n", m.Each, m.Catalog.Records, time.Since(began).Seconds(), process.Machine())
	return nil
}

func (m *Machine) fill(ctx context.Context, s *site) error {
	if err := os.RemoveAll(s.Dir); err != nil {
		return err
	}
	if err := os.MkdirAll(s.Dir, 0o700); err != nil { // the copies of its keys are readable by all who can reach them
		return err
	}
	if err := os.CopyFS(s.Dir, os.DirFS(m.path(clusterFolder, s.Name))); err != nil {
		return err
	}
	args := []string{"seed", "--dir", s.Dir, "--records", fmt.Sprint(m.Catalog.Records), "--seed", fmt.Sprint(m.Catalog.Seed)}
	if m.Catalog.Values != records.Generated { // older seeders make no others
		args = append(args, "--values", string(m.Catalog.Values))
	}
	if err := s.run(exec.CommandContext(ctx, m.path(seedProgram), args...), filepath.Join(s.Dir, "seed.log")); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(s.Dir, freshMark), nil, 0o644)
}

// each calls do for all the machine's members at once. One's failure does not stop the others.
func (m *Machine) each(do func(*site) error) error {
	errs := make([]error, len(m.sites))
	var group sync.WaitGroup
	for i, s := range m.sites {
		group.Go(func() {
			if err := do(s); err != nil {
				errs[i] = fmt.Errorf("%s: %w", s.Name, err)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

// run runs a program on the site's core, with its output in a file. It wakes lazily,
// since each waking takes the core from the member.
func (s *site) run(cmd *exec.Cmd, logPath string) error {
	log, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	p, err := process.StartLazy(cmd, s.Cores)
	if err == nil {
		err = p.Wait()
	}
	if err != nil {
		said, _ := os.ReadFile(logPath) // the error stands without it
		return fmt.Errorf("%s %s: %w: %s", filepath.Base(cmd.Path), cmd.Args[1], err, said)
	}
	return nil
}
