package budget

import "time"

// syncWaitMax is longer than a sound disk's sync takes beside an idle core.
const syncWaitMax = 8 * Slice

// A SparePace is a Long one for work that can fill a shared core for long. It also stands aside while the log is being synced.
//
// A sync is several short steps of other threads, and the kernel makes each wait milliseconds for a core that is busy.
// Crews' saves wait for those syncs. The work stands aside for about half of the time at most, however slow the disk is.
type SparePace struct {
	Pace
	syncing  func() <-chan struct{} // nil if it never stands aside
	credit   time.Duration          // how long it may wait, as of waitedAt
	waitedAt time.Time
}

// Spare returns the pace of such work, which begins now. syncing returns
// a channel that is closed when the sync in progress ends, or nil if there is none. b may be nil.
func (b *Budget) Spare(syncing func() <-chan struct{}) SparePace {
	p := SparePace{Pace: b.Scheduler().Long(), waitedAt: time.Now()}
	if b.Scheduler() != nil && b.Shared() {
		p.syncing = syncing
	}
	return p
}

// Yield is as Pace.Yield.
func (p *SparePace) Yield() {
	if p.Pace.Yield(); p.syncing == nil {
		return
	}
	ended := p.syncing()
	if ended == nil {
		return
	}
	began := time.Now()
	credit := min(p.credit+began.Sub(p.waitedAt), syncWaitMax)
	if credit < Slice { // no timer is that short
		return
	}
	p.Wait(func() {
		select {
		case <-ended:
		case <-time.After(credit):
		}
	})
	p.waitedAt = time.Now()
	p.credit = max(credit-p.waitedAt.Sub(began), -syncWaitMax)
}
