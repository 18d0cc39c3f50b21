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
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/replica"
)

// freshMark is a file in a member's folder that has been filled, and has not yet run.
const freshMark = "fresh"

// A Machine is one machine's part of a kit. Of n machines, machine i has the members i, n+i, 2n+i and so on.
type Machine struct {
	Kit
	index int
	sites []*site
}

// A site is one member, its core, and its load.
type site struct {
	*cluster.Member
	api  netip.AddrPort
	core int
	// loadCores are those that no member has, or its member's if the machine has none to spare.
	loadCores []int
	edge      *cluster.Edge // or nil. It runs on any of the machine's cores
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
		if s.loadCores = s.Cores; len(cores) > k.Each {
			s.loadCores = cores[k.Each:]
		}
		if place < k.Edges {
			s.edge = cluster.NewEdge(filepath.Join(data, edgeNameOf(place)), at("127.0.0.1", edgePort), s.Member)
			s.edge.Index, s.edge.Env = place, []string{"GOMAXPROCS=1"}
		}
		m.sites = append(m.sites, s)
	}
	return m, nil
}

// Fill gives each of the machine's members a new folder with the kit's records. They are written
// once, on all the members' cores, and then copied, so that each has files and cached pages of its own.
func (m *Machine) Fill(ctx context.Context, log io.Writer) error {
	began := time.Now()
	if err := m.each(m.found); err != nil {
		return err
	}
	if err := m.seed(ctx); err != nil {
		return err
	}
	err := m.each(func(s *site) error {
		if first := m.sites[0]; s != first {
			if err := os.CopyFS(s.storeDir(), os.DirFS(first.storeDir())); err != nil {
				return err
			}
		}
		return os.WriteFile(filepath.Join(s.Dir, freshMark), nil, 0o644)
	})
	if err != nil {
		return err
	}
	syscall.Sync() // or the run would begin by writing the copies
	fmt.Fprintf(log, "filled %d members with %d records in %.0f s, on %s\n", m.Each, m.Catalog.Records, time.Since(began).Seconds(), process.Machine())
	return nil
}

func (s *site) storeDir() string { return filepath.Join(s.Dir, "data", replica.StoreDir) }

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

// seed writes the records into the first member's folder.
func (m *Machine) seed(ctx context.Context) error {
	dir := m.sites[0].Dir
	args := []string{"seed", "--dir", dir, "--records", fmt.Sprint(m.Catalog.Records), "--seed", fmt.Sprint(m.Catalog.Seed)}
	if m.Catalog.Values != records.Generated { // older seeders make no others
		args = append(args, "--values", string(m.Catalog.Values))
	}
	var cores []int
	for _, s := range m.sites {
		cores = append(cores, s.core)
	}
	return runOn(cores, exec.CommandContext(ctx, m.path(seedProgram), args...), filepath.Join(dir, "seed.log"))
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

// runOn runs a program on some members' cores, with its output in a file. It wakes lazily,
// since each waking takes the core from the member.
func runOn(cores []int, cmd *exec.Cmd, logPath string) error {
	log, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	p, err := process.StartLazy(cmd, cores)
	if err == nil {
		err = p.Wait()
	}
	if err != nil {
		said, _ := os.ReadFile(logPath) // the error stands without it
		return fmt.Errorf("%s %s: %w: %s", filepath.Base(cmd.Path), cmd.Args[1], err, said)
	}
	return nil
}
