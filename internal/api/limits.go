package api

import (
	"cmp"
	"time"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/storage/vfs"
)

// The limits of the public interface.
const (
	keyBytesMax            = 1024
	valueBytesMax          = 1 << 20
	readKeysMax            = 1000
	batchOpsMax            = 1000
	batchBytesMax          = 8 << 20  // apart from its contexts
	batchContextBytesMax   = 24 << 20 // as a full batch may have after a week's absence among 600
	adminBytesMax          = 4 << 10
	idempotencyKeyBytesMax = 255

	scanLimitDefault   = 100
	scanLimitMax       = 10_000
	siblingLimitMax    = 1000
	digestLimitDefault = 10_000
	digestLimitMax     = 1_000_000
)

const (
	// freeBytes of a request or an answer are paid for with its connection.
	// So bulk traffic that uses up the budget never shuts out a crew's edit.
	freeBytes = 16 << 10
	// lobbyBytes is about what a connection holds while it is idle, or while a small request waits for its turn.
	lobbyBytes = 12 << 10
	// bodyCopies is how often a body is held at once: as read, as parsed, and as logged.
	bodyCopies = 3
	// pageWeight is how many reads of one key a page of a scan counts as.
	pageWeight = 8
	// feedWeight is the same for a page of the feed, which never splits a batch, and holds it as logged, decoded and copied.
	feedWeight = bodyCopies * batchBytesMax / valueBytesMax
	// ownDescriptors is several times what the store and the peers of a full-size member use.
	ownDescriptors = 8192
	// refusalPause slows clients that are refused a connection. They call again at once, and a refusal costs as much as an answer.
	refusalPause = 500 * time.Millisecond
	// nodePatience is far beyond any sync of a working disk.
	nodePatience = 20 * time.Second
)

// limits is how much the API admits at once. The comments give the figures
// for the default budget of 1 GiB.
type limits struct {
	bytes        int64 // 256 MiB
	reads        int64 // 256; a read's size is known only afterwards, so allow one full value each
	writes       int64 // 1,024; they share syncs, so many at once is the efficient case
	queue        int64 // 1,024 waiting, for each of those two
	streams      int64 // 256 each: calls that wait for the feed, and edges' pulls and pushes
	connections  int   // 4,096, which is more than all of the above: there is room left to refuse
	lobby        int   // 21,845 more connections, which cost little
	watchers     int64 // 5,120, which are among those
	largeHeaders int   // 32
	batchBody    int   // 32 MiB, with its contexts
}

// limitsFor gives the API a quarter of the node's memory, and never less than
// the largest batch needs. It leaves half of the process's descriptors to the store and the peers, up to ownDescriptors.
func limitsFor(memory int64) limits {
	bytes := max(cmp.Or(memory, 1<<30)/4, (bodyCopies+1)*batchBytesMax)
	descriptors := max(vfs.DescriptorLimit()/2, vfs.DescriptorLimit()-ownDescriptors)
	connections := min(max(bytes/(64<<10), 1024), admission.ConnectionsWithin(descriptors*7/8))
	lobby := min(bytes/lobbyBytes, descriptors-connections*5/4)
	return limits{
		bytes:        bytes,
		reads:        bytes / valueBytesMax,
		writes:       connections / 4,
		queue:        connections / 4,
		streams:      connections / 16,
		lobby:        int(lobby),
		watchers:     min(bytes/(64<<10)*5/4, lobby),
		connections:  int(connections),
		batchBody:    int(min(bytes/(bodyCopies+1), batchBytesMax+batchContextBytesMax)),
		largeHeaders: int(bytes / 8 / admission.HeaderBytesMax),
	}
}
