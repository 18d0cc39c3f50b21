package timegap

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// A machine has clocks that a test sets. Its monotonic one is the bubble's.
type machine struct {
	t            *testing.T
	skew         time.Duration
	rtc, vmClock string
}

func (m *machine) set(rtc int, marker byte) {
	page := make([]byte, 64)
	page[markerOffset] = marker
	for path, data := range map[string][]byte{m.rtc: fmt.Appendln(nil, rtc), m.vmClock: page} {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			m.t.Fatal(err)
		}
	}
}

func TestWhatCountsAsAGap(t *testing.T) {
	none, shown, hidden := Gaps{}, Gaps{All: 1}, Gaps{All: 1, Hidden: 1}
	for name, c := range map[string]struct {
		befall       func(*machine)
		glance, look Gaps
	}{
		"every clock moves on a little":     {func(m *machine) { time.Sleep(Min - 1); m.set(101, 0) }, none, none},
		"every clock jumps, as in a pause":  {func(m *machine) { time.Sleep(time.Minute); m.set(160, 0) }, shown, shown},
		"only the monotonic clock jumps":    {func(m *machine) { time.Sleep(Min); m.skew = -Min }, shown, shown},
		"the wall clock jumps ahead":        {func(m *machine) { m.skew = Min }, shown, shown},
		"the wall clock jumps back":         {func(m *machine) { m.skew = -Min }, shown, shown},
		"only the hardware clock jumps":     {func(m *machine) { m.set(102, 0) }, none, hidden},
		"a pause follows a resume":          {func(m *machine) { time.Sleep(time.Minute); m.set(170, 0) }, hidden, hidden},
		"the hypervisor changes its marker": {func(m *machine) { m.set(100, 1) }, none, hidden},
		"the hardware cannot be read":       {func(m *machine) { _, _ = os.Truncate(m.rtc, 0), os.Truncate(m.vmClock, 0) }, none, none},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := &machine{t: t, rtc: filepath.Join(t.TempDir(), "rtc"), vmClock: filepath.Join(t.TempDir(), "vmclock")}
			m.set(100, 0)
			hardware := openDevices(m.rtc, m.vmClock)
			defer hardware.Close()
			w := New(func() time.Time { return time.Now().Add(m.skew) }, hardware)
			c.befall(m)
			if glance, look, again := w.Glance(), w.Look(), w.Look(); glance != c.glance || look != c.look || again != look {
				t.Errorf("%s: a glance counts %v, a look %v, and the next %v", name, glance, look, again)
			}
		})
	}
}

func TestAnIdleProcessWithNoHardwareSeesNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hardware := openDevices(filepath.Join(t.TempDir(), "none"), filepath.Join(t.TempDir(), "none"))
		defer hardware.Close()
		w := New(time.Now, hardware)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if w.Run(ctx); w.Look().All != 0 {
			t.Errorf("it counts %v", w.Look())
		}
	})
}

func TestLivesWithTheSameRandomBytesDrawDifferentNumbers(t *testing.T) {
	const random = "the same"
	lives := []uint64{
		mix(random, 0, 0, Reading{}), mix(random, 1, 0, Reading{}), mix(random, 0, 1, Reading{}),
		mix(random, 0, 0, Reading{Clock: time.Second}), mix(random, 0, 0, Reading{Marker: 1}),
	}
	drawn := map[uint32]bool{}
	for _, number := range lives {
		drawn[uint32(number)] = true
	}
	if len(drawn) != len(lives) {
		t.Errorf("%d lives drew %d numbers", len(lives), len(drawn))
	}
}
