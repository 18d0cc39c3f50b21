//go:build linux

package clients_test

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/console/browsertest"
	"depotledger.example/depot/internal/edge/outbox/outboxtest"
	"depotledger.example/depot/internal/edge/wire"
)

var histories = flag.Int("histories", 6, "how many recorded histories a tablet's outbox is given")

// The tablet has an outbox of its own. This gives that the recorded steps of an edge's, and holds it to what the edge did.
func TestATabletsOutboxTakesTheSameStepsAsAnEdges(t *testing.T) {
	t.Parallel()
	page := &tab{t: t, ctx: browsertest.NewTab(t)}
	must(t, chromedp.Do(page.ctx, chromedp.Navigate(newTabletStage(t).site.URL)))
	for seed := range uint64(*histories) {
		steps := outboxtest.Play(t, outboxtest.OnTablet, seed, 300)
		text, err := json.Marshal(steps)
		must(t, err)
		var outcomes []tabletOutcome
		script := `return (await import("/tablet/steps.mjs")).replay("steps/%d", %d, %s)`
		must(t, json.Unmarshal(page.run(fmt.Sprintf(script, seed, wire.StreamTag(outboxtest.Edge), text)), &outcomes))
		for i, step := range steps {
			if got, want := spellOutcome(outcomes[i].parse(t)), spellOutcome(step.Did); got != want {
				latest, _ := json.Marshal(steps[max(0, i-8) : i+1])
				t.Errorf("seed %d, step %d: the tablet has\n%s\nand the edge\n%s\nafter %s", seed, i, got, want, latest)
				break
			}
		}
	}
}

// A tabletOutcome is an outboxtest.Outcome whose pushes are in hexadecimal.
type tabletOutcome struct {
	Streams           map[string][3]uint64
	Pushes, Abandoned []string
}

func (o tabletOutcome) parse(t *testing.T) outboxtest.Outcome {
	parsed := outboxtest.Outcome{Streams: o.Streams, Abandoned: o.Abandoned}
	for _, text := range o.Pushes {
		request, err := hex.DecodeString(text)
		must(t, err)
		push, err := wire.ParsePush(request)
		must(t, err)
		parsed.Pushes = append(parsed.Pushes, push)
	}
	slices.SortFunc(parsed.Pushes, func(a, b wire.Push) int { return cmp.Compare(a.Stream, b.Stream) })
	return parsed
}

// spellOutcome leaves out the spares that an operation follows. Every member has those, and only an edge names them.
func spellOutcome(o outboxtest.Outcome) string {
	isSpare := func(label causal.Dot) bool {
		stream, kept := o.Streams[outboxtest.Spell(label.Origin)]
		return !kept || label.Counter <= stream[0]
	}
	text := fmt.Sprintf("\tthe streams %v, and gives up %v", o.Streams, o.Abandoned)
	for _, p := range o.Pushes {
		text += fmt.Sprintf("\n\ta push of %s from %d, for member %d on disk %d, with the clock %v, oldest: %t, unblock: %t:",
			outboxtest.Spell(p.Stream), p.First, p.Home, p.Disk, p.Clock, p.Oldest, p.Unblock)
		for i, op := range p.Ops {
			after := slices.SortedFunc(slices.Values(op.After), causal.Dot.Compare)
			text += fmt.Sprintf(" %d writes at %d after %v;", len(op.Writes), p.SavedAt(i), slices.DeleteFunc(after, isSpare))
		}
	}
	return text
}
