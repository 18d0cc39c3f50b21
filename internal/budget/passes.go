package budget

import "time"

const (
	// These are about 200 times what it takes to rewrite an entry and a byte. They come to a day for 40 million records.
	restPerEntry, restPerByte = 2 * time.Millisecond, 2 * time.Microsecond
	// After promptPasses in a row, the rest doubles with each, up to steadyRest. A small store
	// whose records keep changing would otherwise wear its disk with gigabytes a day.
	promptPasses, steadyRest = 3, 24 * time.Hour
)

// A Streak counts the passes over a store that have followed each other as soon as they could.
type Streak int

// Rest returns how long a store must go between two passes that rewrite all of it, so that they take under 1% of a core.
// It is no less than least.
func (s Streak) Rest(entries uint64, bytes int64, least time.Duration) time.Duration {
	rest := max(time.Duration(entries)*restPerEntry+time.Duration(bytes)*restPerByte, least)
	for doubled := s; doubled >= promptPasses && rest < steadyRest; doubled-- {
		rest = min(2*rest, steadyRest)
	}
	return rest
}

// Next returns the streak once a pass has begun, some time after the last had ended. rest is what Rest gave.
func (s Streak) Next(since, rest time.Duration) Streak {
	if since >= 2*rest {
		return 0
	}
	return s + 1
}
