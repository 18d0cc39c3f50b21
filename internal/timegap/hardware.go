package timegap

import (
	"bytes"
	"encoding/binary"
	"os"
	"strconv"
	"time"
)

const (
	// rtcPath gives the hardware clock in seconds. Linux lets anybody read it, and reads the clock each time.
	rtcPath = "/sys/class/rtc/rtc0/since_epoch"
	// vmClockPath is a page that the hypervisor writes. Its marker changes whenever the machine's clock is disrupted.
	vmClockPath  = "/dev/vmclock0"
	markerOffset = 16
)

// Hardware is the clocks that a hypervisor keeps outside the snapshot. A machine may have either, or neither.
type Hardware struct{ rtc, vmClock *os.File }

// OpenHardware opens those that this process may read. It must be closed.
func OpenHardware() *Hardware { return openHardware(rtcPath, vmClockPath) }

func openHardware(rtc, vmClock string) *Hardware {
	h := new(Hardware)
	h.rtc, _ = os.Open(rtc)
	h.vmClock, _ = os.Open(vmClock)
	return h
}

// Close releases the files. It does nothing to a nil Hardware.
func (h *Hardware) Close() {
	if h != nil {
		_, _ = h.rtc.Close(), h.vmClock.Close() // they were only read, and may be nil
	}
}

// read leaves as it was whatever it cannot read. A nil file only gives an error.
func (h *Hardware) read(into *reading) {
	if h == nil {
		return
	}
	var b [24]byte
	if n, _ := h.rtc.ReadAt(b[:], 0); n > 0 {
		if seconds, err := strconv.ParseInt(string(bytes.TrimSpace(b[:n])), 10, 64); err == nil {
			into.hardware = time.Duration(seconds) * time.Second
		}
	}
	if n, _ := h.vmClock.ReadAt(b[:8], markerOffset); n == 8 {
		into.marker = binary.LittleEndian.Uint64(b[:])
	}
}
