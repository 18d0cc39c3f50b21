package wire

import "time"

const (
	// A call that fails is tried again after RetryMin, and then after twice as long each time, up to RetryMax.
	RetryMin, RetryMax = 100 * time.Millisecond, 4 * time.Second
	// SilenceMax is how long an answer may pause. A pull's has a frame every 5 seconds.
	SilenceMax = 15 * time.Second
)

// NextRetry returns the pause after one more failure.
func NextRetry(last time.Duration) time.Duration { return min(max(2*last, RetryMin), RetryMax) }
