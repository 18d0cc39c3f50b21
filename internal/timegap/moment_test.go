package timegap

import (
	"runtime"
	"testing"
	"time"
)

// stopped is a machine whose clocks show a moment.
type stopped struct{ Moment }

func (s stopped) Read(Reading) Reading            { return s.Hardware }
func (s stopped) Uptime() (string, time.Duration) { return s.Boot, s.Moment.Uptime }

func TestAMomentHasAnAgeOnlyIfEveryClockAgrees(t *testing.T) {
	const h = time.Hour
	then := Moment{"first", 2 * h, 10 * h, Reading{Clock: 20 * h}}
	for name, c := range map[string]struct {
		now   Moment
		known bool
	}{
		"an hour has passed":           {Moment{"first", 3 * h, 11 * h, Reading{Clock: 21 * h}}, true},
		"the machine was booted":       {Moment{"second", 3 * h, 11 * h, Reading{Clock: 21 * h}}, false},
		"the wall clock was set":       {Moment{"first", 3 * h, 12 * h, Reading{Clock: 21 * h}}, false},
		"only the hardware saw a stop": {Moment{"first", 3 * h, 11 * h, Reading{Clock: 22 * h}}, false},
		"the hardware clock has gone":  {Moment{"first", 3 * h, 11 * h, Reading{}}, false},
		"the hypervisor has marked it": {Moment{"first", 3 * h, 11 * h, Reading{21 * h, 1}}, false},
		"every clock has gone back":    {Moment{"first", h, 9 * h, Reading{Clock: 19 * h}}, false},
	} {
		w := New(func() time.Time { return time.Unix(0, int64(c.now.Wall)) }, stopped{c.now})
		if age, known := w.Since(then); known != c.known || known && age != h+Min {
			t.Errorf("%s: the age is %v, and known is %v", name, age, known)
		}
	}
}

func TestLinuxGivesItsUptime(t *testing.T) {
	if boot, uptime := (Devices{}).Uptime(); runtime.GOOS == "linux" && (boot == "" || uptime <= 0) {
		t.Errorf("the boot is %q, and the uptime %v", boot, uptime)
	}
}
