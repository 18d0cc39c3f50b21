package timegap

import "time"

// A Moment is every clock of the machine at one time. It can be stored, so that a later process can tell its age.
type Moment struct {
	// Boot names the start of the kernel from which Uptime counts. It is empty if the system does not say.
	Boot     string        `json:"boot"`
	Uptime   time.Duration `json:"uptime"`
	Wall     time.Duration `json:"wall"`
	Hardware Reading       `json:"hardware"`
}

// Now returns the present moment.
func (w *Watch) Now() (m Moment) {
	if w != nil {
		m.Boot, m.Uptime = w.hardware.Uptime()
		m.Wall, m.Hardware = time.Duration(w.wallClock().UnixNano()), w.hardware.Read(Reading{})
	}
	return m
}

// Since returns no less than the time since a moment. Nobody can set the uptime, but it stands still or goes back
// with a snapshot. So the age is known only within one boot, and if every other clock has kept pace with the uptime.
func (w *Watch) Since(then Moment) (age time.Duration, known bool) {
	now := w.Now()
	age = now.Uptime - then.Uptime
	keptPace := func(from, to time.Duration) bool { return (to - from - age).Abs() < Min }
	hasNoHardwareClock := then.Hardware.Clock == 0 && now.Hardware.Clock == 0
	known = now.Boot != "" && now.Boot == then.Boot && age >= 0 && now.Hardware.Marker == then.Hardware.Marker &&
		keptPace(then.Wall, now.Wall) && (hasNoHardwareClock || keptPace(then.Hardware.Clock, now.Hardware.Clock))
	return age + Min, known
}
