package conflicts

// These are for the tests that run whole replicas, which cannot be inside this package.

const (
	CandidatesMax    = candidatesMax
	CheckpointRounds = checkpointRounds
	RoutineRounds    = routineRounds
)
