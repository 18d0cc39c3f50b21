package fleet

import "time"

// beatMax is as in package replication.
const beatMax = 12 * time.Millisecond

// beat reads all of a member's links at once, as a busy member with one core does, and then looks for silent ones.
// The writer's flush follows it.
func (m *member) beat() {
	f, core := m.f, m.core
	linger := core.Linger()
	beats := (linger + beatMax - 1) / beatMax
	if core.AskedLinger() > 0 {
		beats = 1
	}
	every := (linger + beats - 1) / beats
	gone := (f.now - m.began) % linger
	f.at(f.now+min(every-gone%every, linger-gone), func() {
		if m.core == core {
			m.beat()
		}
	})
	if !m.beating {
		m.beating = true
		m.do(func() { m.readLinks(every) })
	}
}

// readLinks takes what the line has brought since the last beat, and leaves the rest for later if the core is slow.
func (m *member) readLinks(every time.Duration) {
	const turn = 50 * time.Millisecond // of the core, after which all else has its turn
	f, nic := m.f, &m.nic
	nic.downFreeAt = max(nic.downFreeAt, min(m.readAt, f.now-every))
	m.machine.noLull = f.now-m.readAt > 2*every
	m.reading = append(m.reading[:0], m.links...)
	m.machine.charge(f.WakeCost + f.LookCost*time.Duration(m.busyConnections()))
	for more := true; more; {
		more = false
		for range m.reading {
			m.readsFirst = (m.readsFirst + 1) % len(m.reading)
			e := m.reading[m.readsFirst]
			if !e.hasArrived() || !e.isLink() {
				continue
			} else if nic.downFreeAt > f.now || m.machine.freeAt > f.now+turn {
				m.readsFirst, more = m.readsFirst+len(m.reading)-1, false
				break
			}
			p := e.onWay[0]
			e.onWay[0], e.onWay = nil, e.onWay[1:]
			nic.downFreeAt += nic.takes(p.bytes)
			e.carried.Received += uint64(p.bytes)
			e.carried.Waited += max(0, p.arrivesAt-e.heardAt)
			m.receivedBytes, e.heardAt = m.receivedBytes+uint64(p.bytes), f.now
			m.hear(e, p)
			more = more || e.hasArrived()
		}
	}
	if m.beating = false; m.machine.freeAt <= f.now+turn {
		m.readAt = f.now
	}
	if !m.core.NextTick().After(f.time().Add(every / 8)) {
		m.tick()
	}
}

func (e *end) hasArrived() bool { return len(e.onWay) > 0 && e.onWay[0].arrivesAt <= e.m.f.now }

// busyConnections counts those that are read at every beat, and not as their bytes come.
func (m *member) busyConnections() (n int) {
	const idle = 60 * time.Millisecond
	for _, e := range m.links {
		if m.f.now-e.heardAt < idle+m.core.AskedLinger() {
			n++
		}
	}
	return n
}
