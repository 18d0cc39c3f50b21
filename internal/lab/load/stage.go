package load

import "time"

// A Stage is a part of a run with one rate of edits.
type Stage struct {
	Kind     StageKind
	Rate     float64 // edits a second, at all members together
	From, To time.Duration
}

// A StageKind says what a stage is for.
type StageKind string

// The kinds of stage, in the order in which a run has them. A rising load is several stages.
const (
	MainJob  StageKind = "main-job"
	Rise     StageKind = "rise"
	Recovery StageKind = "recovery" // the usual load, after the rise
	Restart  StageKind = "restart"  // no load, while the members start again with small logs
	Split    StageKind = "split"    // the usual load, through a split and after its heal
)

// Stages returns the main job, with its warm-up, and what follows it.
func (p Plan) Stages() []Stage {
	return append([]Stage{{Kind: MainJob, Rate: p.Rate, To: p.Warmup + p.Duration}}, p.Later...)
}

// Then returns the plan with one more stage at its end.
func (p Plan) Then(kind StageKind, rate float64, length time.Duration) Plan {
	p.Later = append(p.Stages()[1:], Stage{kind, rate, p.End(), p.End() + length})
	return p
}

// StageAt returns the stage that holds a time, or else the nearest.
func (p Plan) StageAt(t time.Duration) Stage {
	stages := p.Stages()
	for _, stage := range stages {
		if t < stage.To {
			return stage
		}
	}
	return stages[len(stages)-1]
}
