package fault

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/recorder/rig"
)

// tamper has strace change some of a running member's system calls, until the function that it returns is called.
func tamper(p *rig.Process, calls, change string) (stop func()) {
	tracer, err := process.Start(exec.Command("strace", "-f", "-qq", "-o", os.DevNull,
		"-e", "trace="+calls, "-e", "inject="+calls+":"+change, "-p", strconv.Itoa(p.PID())), nil)
	rig.Must(err)
	return func() {
		tracer.Signal(syscall.SIGTERM)
		// It ends by that signal, or with 0, unless it could not attach.
		if err := tracer.Wait(); err != nil && err.Error() == "exit status 1" && p.Member.Process.Load() == p {
			rig.Must(fmt.Errorf("strace could not attach to %s", p.Member.Name))
		}
	}
}

// readError fails some or all reads for a while. It is not recorded as damage, so it excuses no loss.
func readError(h *hand, m *rig.Member) {
	p := m.Process.Load()
	if p == nil || !rig.Within(2*time.Second, func() bool { return h.c.Status(m) != nil }) {
		return
	}
	every := []int{1, 1, 3, 20}[h.rng.IntN(4)]
	defer h.note("readerr", m, fmt.Sprint("one read in ", every))()
	if h.oneIn(2) { // so that it has the only copy of some writes
		defer h.isolate(m)()
		h.sleep(300, 1500)
	}
	stop := tamper(p, "pread64", fmt.Sprintf("error=EIO:when=1+%d", every))
	h.sleep(100, 300)
	if h.oneIn(2) {
		h.c.Call(p, "POST", "/v1/scrub", nil, nil)
	}
	h.sleep(100, 1500)
	stop()
	if h.sleep(300, 300); h.c.Status(m).Says("disk_failed") { // as the runbook says
		defer h.note("restart", m, "since it says disk_failed")()
		h.c.Stop(m)
		h.c.Start(m)
	}
}

func slowDisk(h *hand, m *rig.Member) {
	p := m.Process.Load()
	if p == nil || !rig.Within(2*time.Second, func() bool { return h.c.Status(m) != nil }) {
		return
	}
	calls, delay := "fsync,fdatasync", 20+h.rng.IntN(400)
	if h.oneIn(3) {
		calls, delay = "pread64", 2+h.rng.IntN(20)
	}
	defer h.note("slowdisk", m, fmt.Sprintf("%s takes %d ms", calls, delay))()
	defer tamper(p, calls, fmt.Sprintf("delay_enter=%dms", delay))()
	h.sleep(1000, 4000)
}
