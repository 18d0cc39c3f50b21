// Package resume checks that a real depot which is resumed from a snapshot of its memory loses no write.
//
// One member, york, runs in a QEMU guest, and the other, leeds, on this machine. Each life of the snapshot makes
// a write while leeds is paused, so that only york's own clocks can tell it of the resume.
//
// It needs no root. On Debian 12:
//
//	sudo apt-get install qemu-system-x86 qemu-utils busybox-static cpio
//	apt-get download $(apt-cache depends linux-image-cloud-amd64 | awk '/Depends/ {print $2}')
//	dpkg -x linux-image-*.deb kernel
//	go run ./cmd/depot-lab resume --kernel kernel/boot/vmlinuz-* --modules kernel/lib/modules
package resume

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/qemu"
	"depotledger.example/depot/internal/timegap"
)

// Options says what to run. The working directory must lie inside this module, whose depot is built.
type Options struct {
	Kernel   string // a Linux image
	Modules  string // a folder with that kernel's modules, unless it has virtio_net built in
	Progress io.Writer
}

// drivers give the guest its network, in the order that they load. Kernels differ on the first two, so the guest tries each twice.
var drivers = []string{
	"virtio", "virtio_ring", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci", "failover", "net_failover", "virtio_net",
}

// patience bounds each wait. Software emulation is slow, and slower on a busy machine.
const patience = 3 * time.Minute

// Run plays every scene, and returns the first thing that goes wrong.
func Run(ctx context.Context, opts Options) error {
	work, err := os.MkdirTemp("", "depot-resume-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	binary := filepath.Join(work, "depot")
	build := exec.CommandContext(ctx, "go", "build", "-o", binary, "depotledger.example/depot/cmd/depot")
	build.Env = append(os.Environ(), "CGO_ENABLED=0") // the guest has no C library
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build depot: %w: %s", err, out)
	}
	for _, scene := range []struct {
		name  string
		flags []string
		play  func(*stage) error
	}{
		{"QEMU's defaults", nil, (*stage).resumeWithClocks},
		{"-rtc clock=vm", []string{"-rtc", "clock=vm"}, (*stage).resumeSilently},
		{"-rtc clock=vm, with a context from leeds", []string{"-rtc", "clock=vm"}, (*stage).carryContext},
		{"-rtc clock=vm, with a context of a lost life at leeds", []string{"-rtc", "clock=vm"}, (*stage).carryLostContext},
	} {
		fmt.Fprintln(opts.Progress, scene.name)
		s := &stage{ctx: ctx, opts: opts, flags: scene.flags}
		if err := s.run(binary, work, scene.play); err != nil {
			return fmt.Errorf("%s: %w", scene.name, err)
		}
	}
	return nil
}

// resumeWithClocks goes back to one snapshot in both ways, and wants every write under a dot of its own.
func (s *stage) resumeWithClocks() error {
	loadvm := func() error { return s.guest.Monitor("loadvm common") }
	goOn := func() error { return nil }
	for i, life := range []struct {
		how    string
		resume func() error
	}{{"going on", goOn}, {"loadvm", loadvm}, {"loadvm", loadvm}, {"a new QEMU", s.restartQEMU}, {"a new QEMU", s.restartQEMU}} {
		dot, err := s.live(fmt.Sprint("life/", i+1), life.how, life.resume)
		if err != nil {
			return err
		} else if slices.Contains(s.dots[:len(s.dots)-1], dot) {
			return fmt.Errorf("the dot %s is used twice", dot)
		} else if err := s.awaitAll(); err != nil {
			return err
		}
	}
	fmt.Fprintf(s.opts.Progress, "  ok: no dot is used twice, and both members have all %d writes\n", len(s.keys))
	return nil
}

// resumeSilently has two lives use one dot. It wants the fork found, and both writes back after a salvage.
func (s *stage) resumeSilently() error {
	first, err := s.live("life/1", "going on", func() error { return nil })
	if err == nil {
		err = s.awaitAll()
	}
	if err != nil {
		return err
	}
	if second, err := s.live("life/2", "a new QEMU", s.restartQEMU); err != nil {
		return err
	} else if second != first {
		return errors.New("something has shown the guest that it was resumed, so there is no fork to find")
	}
	if err := s.await("the fork to be found", func() bool { return s.says(s.york, "dots_used_twice") }); err != nil {
		return err
	}
	fmt.Fprintln(s.opts.Progress, "  york says dots_used_twice")
	if _, err := s.guest.Run("kill $member; wait $member; mv /york/data /york/data.old; serve"); err != nil {
		return err
	}
	listed, err := s.guest.Run("/depot salvage data.old --list /listed >/said 2>&1 && cat /listed || { cat /said; false; }")
	if err != nil {
		return err
	}
	fmt.Fprintln(s.opts.Progress, "  depot salvage lists", strings.TrimSpace(listed))
	// A member that has just been refilled refuses imports for a while, since its retries are in doubt.
	list := filepath.Join(s.machine.Dir, "listed.jsonl")
	if err := os.WriteFile(list, []byte(listed), 0o600); err != nil {
		return err
	} else if _, err := s.cluster.Depot(s.ctx, "import", list, "--url", s.peer.URL); err != nil {
		return err
	}
	if err := s.awaitAll(); err != nil {
		return err
	}
	fmt.Fprintln(s.opts.Progress, "  ok: the fork is found, and both members have the writes of both lives")
	return nil
}

// carryContext has two lives give one dot to one key. It wants york to refuse a context that has seen only the first.
func (s *stage) carryContext() error {
	const key = "wagon/7"
	first, err := s.live(key, "going on", func() error { return nil })
	if err == nil {
		err = s.awaitAll()
	}
	if err != nil {
		return err
	}
	seen, err := s.leeds.Get(s.ctx, key)
	if err != nil {
		return err
	}
	s.peer.Pause()
	defer s.peer.Resume()
	if err := s.restartQEMU(); err != nil {
		return err
	} else if second, err := s.write(key); err != nil {
		return err
	} else if second != first {
		return errors.New("something has shown the guest that it was resumed, so no dot is used twice")
	}
	if _, err := s.york.Put(s.ctx, key, []byte("tablet"), seen.Context); err == nil {
		return errors.New("a context of the first life has replaced the second's write, which it never saw")
	} else if !errors.Is(err, client.ErrContextRequired) {
		return err
	}
	fmt.Fprintln(s.opts.Progress, "  ok: york refuses the context")
	return nil
}

// carryLostContext has leeds take a context of a life that never left york, whose dot the next life gives to the same key.
// Leeds cannot tell, so it wants york to say so, and a salvage to list the write.
func (s *stage) carryLostContext() error {
	const key = "wagon/7"
	s.peer.Kill()
	lost, err := s.york.Put(s.ctx, key, []byte("lost"), "")
	if err != nil {
		return err
	}
	s.guest.Kill()
	if err := s.peer.Start(s.ctx); err != nil {
		return err
	} else if _, err := s.leeds.Put(s.ctx, key, []byte("tablet"), lost.Context); err != nil {
		return err
	}
	if second, err := s.live(key, "a new QEMU", s.restartQEMU); err != nil {
		return err
	} else if second != lost.Dot {
		return errors.New("something has shown the guest that it was resumed, so no dot is used twice")
	}
	if err := s.await("york to keep an escrow", func() bool { return s.says(s.york, "writes_in_escrow") }); err != nil {
		return err
	}
	listed, err := s.guest.Run("/depot salvage --list /listed >/said 2>&1 && cat /listed || { cat /said; false; }")
	if err != nil {
		return err
	} else if !strings.Contains(listed, `"value":"`+key+`"`) {
		return fmt.Errorf("the second life's write is not listed: %s", listed)
	}
	fmt.Fprintln(s.opts.Progress, "  ok: york says writes_in_escrow, and depot salvage lists", strings.TrimSpace(listed))
	return nil
}

// A stage is one cluster of two, and the writes that it has acknowledged.
type stage struct {
	ctx         context.Context
	opts        Options
	flags       []string // for QEMU
	machine     qemu.Machine
	guest       *qemu.Guest
	cluster     *cluster.Cluster
	peer        *cluster.Member
	york, leeds *client.Client
	keys, dots  []string
}

// run founds the cluster, takes a snapshot of york after one write, and plays a scene.
func (s *stage) run(binary, work string, play func(*stage) error) error {
	dir, err := os.MkdirTemp(work, "scene-")
	if err != nil {
		return err
	}
	c, err := cluster.Found(s.ctx, cluster.Config{Binary: binary, Dir: filepath.Join(dir, "cluster"), Members: 2, Names: []string{"york", "leeds"}})
	if err != nil {
		return err
	}
	defer c.Close()
	york := c.Members()[0]
	s.cluster = c
	s.peer, s.machine = c.Members()[1], qemu.Machine{Kernel: s.opts.Kernel, Dir: filepath.Join(dir, "guest"), Stderr: s.opts.Progress}
	if s.york, err = client.New(york.URL, client.Options{Token: c.Token}); err != nil {
		return err
	} else if s.leeds, err = client.New(s.peer.URL, client.Options{Token: c.Token}); err != nil {
		return err
	} else if err := errors.Join(s.peer.Start(s.ctx), s.build(binary, york, c.Token)); err != nil {
		return err
	}
	booting, cancel := context.WithCancel(s.ctx)
	defer cancel()
	late := time.AfterFunc(patience, cancel)
	if s.guest, err = s.machine.Boot(booting, s.flags...); err != nil {
		return err
	}
	late.Stop()
	defer func() { s.guest.Kill() }()
	if _, err := s.write("common"); err != nil {
		return err
	} else if err := errors.Join(s.awaitAll(), s.guest.Monitor("savevm common")); err != nil {
		return err
	}
	return play(s)
}

// build makes york's machine. Its network reaches nothing, and lets in only york's two ports on loopback.
func (s *stage) build(binary string, york *cluster.Member, token string) error {
	api, err := url.Parse(york.URL)
	if err != nil {
		return err
	}
	s.flags = append(s.flags, "-nic",
		fmt.Sprintf("user,model=virtio-net-pci,restrict=on,hostfwd=tcp:%s-:7400,hostfwd=tcp:%s-:7401", api.Host, york.Address))
	files := map[string]string{"depot": binary, "york": york.Dir}
	if s.opts.Modules != "" {
		err = filepath.WalkDir(s.opts.Modules, func(path string, f fs.DirEntry, err error) error {
			if err == nil && slices.Contains(drivers, strings.Split(f.Name(), ".ko")[0]) && !f.IsDir() {
				files[f.Name()] = path
			}
			return err
		})
	}
	return errors.Join(err, s.machine.Build(s.ctx, files, fmt.Sprintf(`
for pass in 1 2; do for driver in %s; do insmod /$driver.ko* 2>/dev/null; done; done
ip addr add 10.0.2.15/24 dev eth0 && ip link set eth0 up || echo "the guest has no network; see --modules
@ 1"
export DEPOT_TOKEN=%s
serve() {
	/depot serve --dir /york --memory 64MiB --listen :7400 --insecure-http --peer-listen :7401 >>/log 2>&1 &
	member=$!
	until wget -q -O /dev/null http://127.0.0.1:7400/readyz 2>/dev/null; do sleep 1; done
}
serve`, strings.Join(drivers, " "), token)))
}

func (s *stage) restartQEMU() error {
	s.guest.Kill()
	resumed, err := s.machine.Resume(s.ctx, "common", s.flags...)
	if err == nil {
		s.guest = resumed
	}
	return err
}

// live resumes york in some way, and has it write a key before leeds can say anything.
func (s *stage) live(key, how string, resume func() error) (dot string, err error) {
	s.peer.Pause()
	defer s.peer.Resume()
	time.Sleep(timegap.Min) // a resume that comes sooner after its snapshot cannot be seen
	if err := resume(); err != nil {
		return "", err
	}
	if dot, err = s.write(key); err == nil {
		fmt.Fprintf(s.opts.Progress, "  %-10s  %s has the dot %s\n", how, key, dot)
	}
	return dot, err
}

// write puts a key at york, as a client that has never been there: a session would tell it of the resume.
func (s *stage) write(key string) (dot string, err error) {
	s.york.Close() // its connections are to another life
	s.york.SetSession("")
	result, err := s.york.Put(s.ctx, key, []byte(key), "")
	if err != nil {
		return "", fmt.Errorf("write %s: %w", key, err)
	}
	s.keys, s.dots = append(s.keys, key), append(s.dots, result.Dot)
	return result.Dot, nil
}

// awaitAll waits until both members show every write, once.
func (s *stage) awaitAll() error {
	lacks := func(key string) bool {
		return slices.ContainsFunc([]*client.Client{s.york, s.leeds}, func(at *client.Client) bool {
			at.SetSession("")
			item, err := at.Get(s.ctx, key)
			return err != nil || len(item.Siblings) != 1 || string(item.Siblings[0].Value) != key
		})
	}
	return s.await("both members to have every write", func() bool { return !slices.ContainsFunc(s.keys, lacks) })
}

func (s *stage) says(at *client.Client, code string) bool {
	status, _ := at.Status(s.ctx) // one that fails has no conditions
	return slices.ContainsFunc(status.Conditions, func(c client.Condition) bool { return c.Code == code })
}

func (s *stage) await(what string, done func() bool) error {
	for began := time.Now(); !done(); time.Sleep(200 * time.Millisecond) {
		if time.Since(began) > patience || s.ctx.Err() != nil {
			log, _ := s.guest.Run("tail -n 20 /log")
			return fmt.Errorf("waited too long for %s; york's log ends:\n%s\nand leeds's:\n%s", what, log, s.peer.LogTail())
		}
	}
	return nil
}
