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
	bootPath     = "/proc/sys/kernel/random/boot_id"
	// uptimePath begins with the seconds since the boot, with any time spent suspended.
	uptimePath = "/proc/uptime"
)

// Devices are this machine's Hardware. It may have either, or neither.
type Devices struct{ rtc, vmClock *os.File }

// OpenDevices opens those that this process may read. They must be closed.
func OpenDevices() Devices { return openDevices(rtcPath, vmClockPath) }

func openDevices(rtc, vmClock string) (d Devices) {
	d.rtc, _ = os.Open(rtc) // a nil file only gives errors
	d.vmClock, _ = os.Open(vmClock)
	return d
}

// Close releases the files.
func (d Devices) Close() { _, _ = d.rtc.Close(), d.vmClock.Close() }

// Read implements Hardware.
func (d Devices) Read(last Reading) Reading {
	var b [24]byte
	if n, _ := d.rtc.ReadAt(b[:], 0); n > 0 {
		if seconds, err := strconv.ParseInt(string(bytes.TrimSpace(b[:n])), 10, 64); err == nil {
			last.Clock = time.Duration(seconds) * time.Second
		}
	}
	if n, _ := d.vmClock.ReadAt(b[:8], markerOffset); n == 8 {
		last.Marker = binary.LittleEndian.Uint64(b[:])
	}
	return last
}

// Uptime implements Hardware.
func (Devices) Uptime() (boot string, _ time.Duration) {
	id, _ := os.ReadFile(bootPath) // which is empty after an error
	text, _ := os.ReadFile(uptimePath)
	seconds, _, _ := bytes.Cut(text, []byte(" "))
	uptime, err := time.ParseDuration(string(seconds) + "s")
	if err != nil {
		return "", 0
	}
	return string(bytes.TrimSpace(id)), uptime
}
