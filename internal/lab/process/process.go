// Package process starts child processes that cannot outlive their parent, and
// reads what any process has cost from /proc.
package process

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Process is a child that was started by Start.
type Process struct {
	cmd    *exec.Cmd
	exited chan struct{}
	err    error // set before exited is closed
}

// niceness puts children behind their parent, which may be carrying their
// network: were it starved, they would all see their links fail.
const niceness = 10

// Start runs cmd on the given cores, or on any if there are none. The child has
// its own process group, so that Ctrl-C reaches only its parent.
func Start(cmd *exec.Cmd, cores []int) (*Process, error) { return start(cmd, cores, 0) }

// StartLazy is Start for a child whose timers may be 0.4 ms late, so that it wakes less often.
func StartLazy(cmd *exec.Cmd, cores []int) (*Process, error) {
	return start(cmd, cores, 400*time.Microsecond)
}

// start takes a timer slack of 0 for the usual one.
func start(cmd *exec.Cmd, cores []int, slack time.Duration) (*Process, error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	p := &Process{cmd: cmd, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child inherits this thread's cores, priority and slack, and is killed when it
		// ends. It is never unlocked, so that no other goroutine runs on it.
		runtime.LockOSThread()
		err := pin(0, cores)
		if err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, 0, niceness)            // fails only if it is nicer already
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // it only saves a little CPU
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			p.err = cmd.Wait()
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// PID returns the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Signal sends a signal, unless the process has ended.
func (p *Process) Signal(s os.Signal) {
	_ = p.cmd.Process.Signal(s) // fails only once it has ended
}

// Running reports whether the process has yet to end.
func (p *Process) Running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Wait blocks until the process ends. It returns nil for exit status 0.
func (p *Process) Wait() error {
	<-p.exited
	return p.err
}

// Cores lists the cores that this process may use.
func Cores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		return nil, fmt.Errorf("list cores: %w", err)
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

func pin(thread int, cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(thread, &set); err != nil {
		return fmt.Errorf("pin to cores %v: %w", cores, err)
	}
	return nil
}
