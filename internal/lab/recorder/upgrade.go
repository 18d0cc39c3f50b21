package recorder

import "depotledger.example/depot/internal/lab/recorder/fault"

// upgrade takes a cluster that was founded by Options.From to Options.Binary, under load and with a survey after each
// stage. It returns the number of the next phase.
func (r *run) upgrade() (next int, ok bool) {
	u := r.faults.NewUpgrade(r.opt.From, r.opt.Binary, r.opt.Seed)
	stages := u.Stages(r.inflict)
	for i, stage := range stages {
		ph := &fault.Phase{Number: i + 1}
		ph.Spare.Store(1)
		r.phase(func() { stage(ph) })
		r.everDestroyed = r.everDestroyed || ph.Destroyed.Load()
		if !r.survey(ph) {
			return 0, false
		}
	}
	return len(stages) + 1, true
}
