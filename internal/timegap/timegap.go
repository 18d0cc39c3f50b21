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

// A Watch counts gaps. It is safe for concurrent use, and a nil Watch sees none.
type Watch struct {
	wall     func() time.Time
	hardware *Hardware
	began    time.Time

	mu   sync.Mutex
	last reading
	gaps uint64
}

// A reading is the clocks at one moment. Those that the machine lacks stay at zero.
type reading struct {
	monotonic, wall, hardware time.Duration
	marker                    uint64
}

func (r reading) gapSince(last reading) bool {
	return (r.monotonic-last.monotonic).Abs() >= Min || (r.wall-last.wall).Abs() >= Min ||
		(r.hardware-last.hardware).Abs() >= Min || r.marker != last.marker
}

// New begins to watch the monotonic clock, a wall clock, and the hardware unless that is nil.
func New(wall func() time.Time, hardware *Hardware) *Watch {
	w := &Watch{wall: wall, hardware: hardware, began: time.Now()}
	w.Look()
	w.gaps = 0
	return w
}

// Run looks at the clocks until ctx ends. Without it, the time between two calls would pass for a gap.
func (w *Watch) Run(ctx context.Context) {
	for signal.Sleep(ctx, lookEvery) {
		w.Look()
	}
}

// Look reads every clock, and returns how many gaps there have been. Reading the hardware takes a system call or two.
func (w *Watch) Look() (gaps uint64) { return w.look(true) }

// Glance is Look without the hardware, and takes about 100 ns.
func (w *Watch) Glance() (gaps uint64) { return w.look(false) }

func (w *Watch) look(atHardware bool) uint64 {
	if w == nil {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.last
	now.monotonic, now.wall = time.Since(w.began), time.Duration(w.wall().UnixNano())
	if atHardware || now.gapSince(w.last) { // or the next look would count the same gap again
		w.hardware.read(&now)
	}
	if now.gapSince(w.last) {
		w.gaps++
	}
	w.last = now
	return w.gaps
}

// Draw returns a random number that differs between the lives of one snapshot. The kernel's random
// bytes may not, since its generator is in the snapshot too, so the clocks are mixed in to the nanosecond.
func Draw() uint64 {
	now, hardware := reading{monotonic: time.Since(loaded), wall: time.Duration(time.Now().UnixNano())}, OpenHardware()
	hardware.read(&now)
	hardware.Close()
	return now.mixedWith(rand.Text())
}

var loaded = time.Now()

func (r reading) mixedWith(random string) uint64 {
	seed := []byte(random)
	for _, n := range []uint64{uint64(r.monotonic), uint64(r.wall), uint64(r.hardware), r.marker} {
		seed = binary.BigEndian.AppendUint64(seed, n)
	}
	sum := sha256.Sum256(seed)
	return binary.BigEndian.Uint64(sum[:])
}
