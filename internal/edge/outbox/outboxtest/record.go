package outboxtest

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// A Step is one thing that happened to an edge, and what the edge then did. Any other outbox that is given the same
// steps must do the same. Its JSON form spells streams as a tablet does.
type Step struct {
	// Kind is one of:
	//
	//   - "write": a client writes Keys. If that begins a stream, the edge draws Stream for it.
	//   - "restart": the edge starts again, and its pushes have no answer.
	//   - "link": a pull begins, and its hello has Parent and Disk.
	//   - "commit": the pull has Receipts and Clock, which an Install replaces the view's with.
	//   - "stable": the pull says that every member has the operations up to Receipts.
	//   - "tick": the edge begins whichever pushes are due.
	//   - "answer": the push of Stream ends, with Pushed or with a failure's Status, which is -1 for no answer.
	//   - "set aside": an operator has the operations so far set aside, if they are in doubt.
	//   - "drop spares": the disk is nearly full.
	Kind string `json:"kind"`
	MS   int64  `json:"ms"` // since the first step

	Keys     []string        `json:"keys,omitempty"`
	Stream   string          `json:"stream,omitempty"`
	Parent   causal.MemberID `json:"parent,omitempty"`
	Disk     uint64          `json:"disk,omitempty"`
	Receipts Numbers         `json:"receipts,omitempty"`
	Clock    Numbers         `json:"clock,omitempty"`
	Install  bool            `json:"install,omitempty"`
	Lost     bool            `json:"lost,omitempty"`
	Pushed   *wire.Pushed    `json:"pushed,omitempty"`
	Status   int             `json:"status,omitempty"`

	Did Outcome `json:"-"`
}

// An Outcome is what can be seen of an outbox after a step.
type Outcome struct {
	// Streams has, for each with operations that are not spares, the last spare, the last made and the last written.
	Streams map[string][3]uint64
	// Pushes are those that a tick has begun, in the order of their streams. They have no hashes.
	Pushes []wire.Push
	// Abandoned has the streams whose pushes a link has given up. The answers that say so come next.
	Abandoned []string
}

// Numbers are a clock, by the spelling of its origins.
type Numbers map[string]uint64

// Spell returns an origin in hexadecimal.
func Spell(o causal.Origin) string { return fmt.Sprintf("%016x", uint64(o)) }

func numbersOf(clock causal.Clock) Numbers {
	numbers := Numbers{}
	for o, n := range clock {
		numbers[Spell(o)] = n
	}
	return numbers
}
