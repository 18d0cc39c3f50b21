package heaplimit

const (
	// Between collections, garbage may always reach garbagePercentMin of what is live. The heap grows for no more than garbagePercentMax.
	garbagePercentMin, garbagePercentMax = 50, 200
	// Past smallBytes, the heap grows by one byte for each growthShare that are allocated.
	smallBytes, growthShare = 96 << 20, 6
)

// A goal is the size at which the heap is collected.
//
// Go's own is a multiple of what is live, which doubles and halves with each memtable. The heap would give back
// hundreds of MiB after a flush, and take them again in a second or two. In a virtual machine the first touch of a
// huge page stops the only core for 5 ms or more. So a goal rises slowly, and never falls. See journal/pauses.md.
type goal struct {
	bytes     int64
	allocated uint64 // by the process, when bytes was set
}

// garbagePercent moves the goal, and returns it as Go takes it.
func (g *goal) garbagePercent(live int64, allocated uint64) int {
	live = max(live, 1)
	grown := max(smallBytes, g.bytes+int64(allocated-g.allocated)/growthShare)
	g.bytes = max(g.bytes, live+live*garbagePercentMin/100, min(grown, live+live*garbagePercentMax/100))
	g.allocated = allocated
	return int((g.bytes - live) * 100 / live)
}
