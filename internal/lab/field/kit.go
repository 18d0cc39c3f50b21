// Package field runs several members on each of many machines, each with its own
// load on a core of its own.
//
// It logs in to no machine. Whoever has the machines copies a Kit to each, runs one command on each, cuts their links
// as the Schedule says, and gathers the results for package report. The machines tell each other what they must through
// records of the cluster itself. internal/lab/README.md has the recipe.
package field

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/lab/bench"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
)

// What a kit's folder holds.
const (
	settingsFile  = "kit.json"
	clusterFolder = "cluster"
	depotProgram  = "depot"
	labProgram    = "depot-lab"
	seedProgram   = "depot-seed"
)

// Each member has four ports, so that any number of members or machines can share an address.
const (
	peerPort = iota
	apiPort
	pprofPort
	edgePort
	portsEach
)

// A Kit is a folder with all that a machine needs for a run: the programs, every member's identity, and these settings.
type Kit struct {
	Hosts   []string // of the machines, in order
	Each    int      // members on each machine
	Port    int      // the first of those that the run uses
	Catalog records.Catalog
	bench.Extras
	Schedule
	Aged float64 // see seed.Past
	// OtherVersion says that the members are of another release than the lab, so they have a seeder of their own,
	// and may be at a lower level.
	OtherVersion bool

	dir string
}

// Programs are the paths of those that go into a kit.
type Programs struct {
	Depot string
	Lab   string // makes the load
	// Seeder is a depot-lab of Depot's own version, since the records are written in its format.
	Seeder string
}

// Found makes the kit in a new folder.
func (k Kit) Found(ctx context.Context, dir string, programs Programs) error {
	if k.Each < 1 || k.Members() < 2 || k.Port < 1 || k.echoPort(len(k.Hosts)) > 1<<16 {
		return errors.New("a run needs at least 2 members, and four ports for each")
	} else if err := errors.Join(k.Check(k.Members(), k.Catalog.Values), k.checkSchedule(),
		seed.Past{Aged: k.Aged}.Check(k.Catalog)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	k.dir, k.OtherVersion = dir, programs.Seeder != programs.Lab
	var list strings.Builder
	for place := range k.Members() {
		fmt.Fprintln(&list, nameOf(place), net.JoinHostPort(k.Hosts[place%len(k.Hosts)], strconv.Itoa(k.port(place, peerPort))))
	}
	settings, err := json.MarshalIndent(k, "", "  ")
	err = errors.Join(err,
		os.WriteFile(k.path(settingsFile), settings, 0o644),
		os.WriteFile(k.path("members.txt"), []byte(list.String()), 0o644),
		copyProgram(programs.Depot, k.path(depotProgram)),
		copyProgram(programs.Lab, k.path(labProgram)))
	if err == nil && k.OtherVersion {
		err = copyProgram(programs.Seeder, k.path(seedProgram))
	}
	if err != nil {
		return err
	}
	if _, err := k.depot(ctx, "cluster", "init", k.path(clusterFolder), "--members", k.path("members.txt")); err != nil {
		return err
	}
	return k.issueEdges(ctx)
}

// depot runs the kit's depot program, and returns its output.
func (k Kit) depot(ctx context.Context, args ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, k.path(depotProgram), args...).Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("depot %s: %w: %s", strings.Join(args, " "), err, failed.Stderr)
	}
	return out, err
}

// Open reads the kit in a folder.
func Open(dir string) (k Kit, err error) {
	k.dir = dir
	settings, err := os.ReadFile(k.path(settingsFile))
	if err == nil {
		err = json.Unmarshal(settings, &k)
	}
	if err != nil {
		return Kit{}, fmt.Errorf("%s is not a kit: %w", dir, err)
	}
	return k, nil
}

// Members returns the size of the cluster.
func (k Kit) Members() int { return len(k.Hosts) * k.Each }

// port returns one of a member's ports.
func (k Kit) port(place, which int) int { return k.Port + place*portsEach + which }

func (k Kit) path(names ...string) string {
	path, _ := filepath.Abs(filepath.Join(append([]string{k.dir}, names...)...)) // fails only with no working folder
	return path
}

// token returns the admin's.
func (k Kit) token() (string, error) {
	token, err := os.ReadFile(k.path(clusterFolder, "admin", "token"))
	return strings.TrimSpace(string(token)), err
}

func nameOf(place int) string { return fmt.Sprintf("d%03d", place) }

func copyProgram(from, to string) error {
	program, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, program, 0o755)
}
