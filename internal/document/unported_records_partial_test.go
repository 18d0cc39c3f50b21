//go:build unported

package document_test

import (
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

func TestAPartialReadHasNotSeenTheRestOfAPatchThatItsOwnHadCut(t *testing.T) {
	reads := map[string]func(*depot) causal.Context{
		"short of memory": func(d *depot) causal.Context {
			d.overfill()
			return d.read()
		},
		"too many versions": func(d *depot) causal.Context {
			doc, err := document.Merge(causal.Record{Versions: d.Records[key].Versions[:1]}, func(v causal.Version) ([]byte, error) { return v.Value, nil })
			if err != nil {
				t.Fatal(err)
			}
			doc.LeaveOutRest()
			return doc.Context(d.Watermark)
		},
	}
	for name, read := range reads {
		for _, hashes := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, hashes=%v", name, hashes), func(t *testing.T) {
				york, leeds := newDepot(t, 1), newDepot(t, 99)
				york.hashes, leeds.hashes = hashes, hashes
				leeds.write(`{"status":"running","part":"axle"}`, causal.Context{})
				york.take(leeds)
				york.write(`{"status":"stopped"}`, york.read())
				york.write("", read(york))
				york.write(`{"photo":null}`, york.read())
				york.shows(`{"part":"axle"}`)
			})
		}
	}
}

// overfill gives d so many photos that a read stops among them: after the patches of depot 1, and before those of depot 99.
func (d *depot) overfill() {
	for member := range causal.MemberID(40) {
		other := newDepot(d.t, member+2)
		other.write(fmt.Sprintf(`{"photo":"%s"}`, strings.Repeat("x", 1_000_000)), causal.Context{})
		d.take(other)
	}
	if !d.merge().View().Partial {
		d.t.Fatalf("it is read whole")
	}
}

func TestAnIncrementOfADocumentThatIsReadInPartKeepsTheEarlierOnes(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 99)
	leeds.write(`{"n":{"$inc":10}}`, causal.Context{})
	york.take(leeds)
	york.write(`{"n":100}`, york.read())
	leeds.take(york)
	leeds.write(`{"n":{"$inc":5000}}`, causal.Context{})
	leeds.overfill()
	leeds.write(`{"photo":null,"n":{"$inc":1}}`, leeds.read())
	leeds.write(`{"photo":null}`, leeds.read())
	leeds.shows(`{"n":5101}`)
}

func TestADocumentThatOthersHaveOverfilledTakesAPatchOfTheSameSize(t *testing.T) {
	bugtest.ExpectFailure(t, "Partial3", "too many patches", func(t *testing.T) {
		d := newDepot(t, 1)
		d.write(`{"status":"running","mass":1}`, causal.Context{})
		d.overfill()
		d.write(`{"status":"stopped"}`, d.read())
	})
}
