package field

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
)

// A Machine is one machine's part of a kit. Of n machines, machine i has the members i, n+i, 2n+i and so on.
type Machine struct {
	Kit
	// ShareTables lets a machine's members share their first tables by hard links, which takes a third of the disk. It
	// is off since they then share cached pages too, which flatters reads. Turn it on if copies do not fit. See
	// journal/one-fill-for-a-run.md.
	ShareTables bool

	index int
	data  string
	cores []int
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

	// These are set during a run.
	client    *client.Client
	placement load.Placement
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
	m := &Machine{Kit: k, index: index, data: data, cores: cores}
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
			s.edge.Index, s.edge.Env, s.edge.Cores = place, []string{"GOMAXPROCS=1"}, cores
		}
		m.sites = append(m.sites, s)
	}
	return m, nil
}

func (m *Machine) places() (places []int) {
	for _, s := range m.sites {
		places = append(places, s.Index)
	}
	return places
}

// client returns a new one of a member, with every right.
func (m *Machine) client(s *site) (*client.Client, error) {
	token, err := m.token()
	if err != nil {
		return nil, err
	}
	return client.New(s.URL, client.Options{Token: token, NoSession: true})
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
