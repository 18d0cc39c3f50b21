// Package timegap notices that the process may have been resumed from a snapshot of its memory.
//
// A resumed process would give its next edits the dots that its other life has used. Nothing tells it so, but one
// of its clocks nearly always jumps: the monotonic and wall clocks if the hypervisor kept running, and the hardware
// clock if it did not. A pause looks the same, so a gap must be cheap for whoever acts on it.
package timegap

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// Min is the least step of a clock that counts as a gap. The hardware clock counts whole seconds, and so steps by one.
	Min = 2 * time.Second
	// lookEvery keeps the steps of a running process well under that.
	lookEvery = 250 * time.Millisecond
)

// Gaps counts those that there have been.
type Gaps struct {
	All uint64
	// Hidden are those that only the hardware showed, so that a Glance may have come after one and missed it.
	Hidden uint64
}

// Hardware is the clocks that a hypervisor keeps outside the snapshot, and the one that outlasts a process.
type Hardware interface {
	// Read returns last, with whatever can be read brought up to date.
	Read(last Reading) Reading
	// Uptime returns a name for this start of the kernel, and the time since it. The name is empty if either is unknown.
	Uptime() (boot string, _ time.Duration)
}

// A Reading is the hardware at one moment. What the machine lacks stays at zero.
type Reading struct {
	Clock  time.Duration
	Marker uint64 // which changes when the hypervisor disrupts the machine's time
}

// A Watch counts gaps. It is safe for concurrent use, and a nil Watch sees none.
type Watch struct {
	wallClock func() time.Time
	hardware  Hardware
	began     time.Time

	mu              sync.Mutex
	monotonic, wall time.Duration // at the last look
	reading         Reading
	readAt          time.Duration // on the monotonic clock
	gaps            Gaps
}

// New begins to watch the monotonic clock, a wall clock, and the hardware.
func New(wall func() time.Time, hardware Hardware) *Watch {
	w := &Watch{wallClock: wall, hardware: hardware, began: time.Now()}
	w.Look()
	w.gaps = Gaps{}
	return w
}

// Run looks at the clocks until ctx ends. Without it, the time between two calls would pass for a gap.
func (w *Watch) Run(ctx context.Context) {
	for signal.Sleep(ctx, lookEvery) {
		w.Look()
	}
}

// Look reads every clock. Reading the hardware takes a system call or two.
func (w *Watch) Look() Gaps { return w.look(true) }

// Glance is Look without the hardware, and takes about 100 ns.
func (w *Watch) Glance() Gaps { return w.look(false) }

func (w *Watch) look(atHardware bool) Gaps {
	if w == nil {
		return Gaps{}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	monotonic, wall := time.Since(w.began), time.Duration(w.wallClock().UnixNano())
	shown, hidden := monotonic-w.monotonic >= Min || (wall-w.wall).Abs() >= Min, false
	if atHardware || shown { // or the next look would count the same gap again
		now := w.hardware.Read(w.reading)
		step := now.Clock - w.reading.Clock
		if shown && step != 0 { // in a pause it keeps pace
			step -= monotonic - w.readAt
		}
		hidden = step.Abs() >= Min || now.Marker != w.reading.Marker
		w.reading, w.readAt = now, monotonic
	}
	if w.monotonic, w.wall = monotonic, wall; shown || hidden {
		w.gaps.All++
	}
	if hidden {
		w.gaps.Hidden++
	}
	return w.gaps
}

// Draw returns a random number that differs between the lives of one snapshot. The kernel's random
// bytes may not, since its generator is in the snapshot too, so the clocks are mixed in to the nanosecond.
func Draw() uint64 {
	devices := OpenDevices()
	defer devices.Close()
	return mix(rand.Text(), time.Since(loaded), time.Duration(time.Now().UnixNano()), devices.Read(Reading{}))
}

var loaded = time.Now()

func mix(random string, monotonic, wall time.Duration, hardware Reading) uint64 {
	seed := []byte(random)
	for _, n := range []uint64{uint64(monotonic), uint64(wall), uint64(hardware.Clock), hardware.Marker} {
		seed = binary.BigEndian.AppendUint64(seed, n)
	}
	sum := sha256.Sum256(seed)
	return binary.BigEndian.Uint64(sum[:])
}
