package document_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
)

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

func TestASchemaLetsFieldsBeRemovedFromADocumentThatIsReadInPart(t *testing.T) {
	d, tooCostly := newDepot(t, 1), errors.New("too large to validate")
	d.overfill()
	for patch, want := range map[string]error{`{"photo":null}`: nil, `{"photo":1}`: tooCostly, `{"photo":{}}`: tooCostly, `{"photo":null,"n":{"$inc":1}}`: tooCostly} {
		_, err := d.merge().Prepare(document.Write{
			Patch: []byte(patch), Context: d.read(), ValuesMax: 100, Origin: d.Origin, Frontier: d.Frontier(),
			Check: func([]byte) error { return tooCostly },
		})
		if !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", patch, err, want)
		}
	}
}

func TestADocumentThatManyDepotsOverfilledIsReadAndDeletedInPieces(t *testing.T) {
	d := newDepot(t, 1)
	var fields []string
	for i := range document.FieldsMax - 1 {
		fields = append(fields, fmt.Sprintf(`"%d":1`, i))
	}
	for member := range causal.MemberID(40) {
		other := newDepot(t, member+2)
		other.write(fmt.Sprintf(`{"%0900d":{%s}}`, member, strings.Join(fields, ",")), causal.Context{})
		d.take(other)
	}
	if _, _, err := d.try(`{"more":1}`, causal.Context{}); !errors.Is(err, document.ErrTooLarge) {
		t.Errorf("adding to it: %v", err)
	}
	for left := 40; left > 0; {
		v := d.merge().View()
		shown := len(decoded(t, v.JSON).(map[string]any))
		if left -= shown; shown == 0 || shown > 10 || v.Partial != (left > 0) {
			t.Fatalf("a read shows %d patches, leaves out %d, and says partial=%v", shown, left, v.Partial)
		}
		d.write("", d.read())
	}
	d.shows("")
}

func TestAPartialReadHasNotSeenTheRestOfAPatchThatItsOwnHadCut(t *testing.T) {
	for name, read := range map[string]func(*depot) causal.Context{
		"short of memory": func(d *depot) causal.Context {
			d.overfill()
			return d.read()
		},
		"too many versions": func(d *depot) causal.Context {
			ctx, _ := documenttest.Documents{}.Read(d.Depot, key, func(int) int { return 1 })
			return ctx
		},
	} {
		t.Run(name, func(t *testing.T) {
			york, leeds := newDepot(t, 1), newDepot(t, 99)
			leeds.write(`{"status":"running","part":"axle"}`, causal.Context{})
			york.take(leeds)
			york.write(`{"status":"stopped"}`, york.read())
			york.write("", read(york))
			york.write(`{"photo":null}`, york.read())
			york.shows(`{"part":"axle"}`)
		})
	}
}

func TestADocumentThatOthersHaveOverfilledTakesAPatchOfTheSameSize(t *testing.T) {
	d := newDepot(t, 1)
	d.write(`{"status":"running","mass":1}`, causal.Context{})
	d.overfill()
	d.write(`{"status":"stopped"}`, d.read())
}

func TestAPartialReadHasSeenTheNumbersThatItsCountersWereSetTo(t *testing.T) {
	for _, where := range []string{"at the reader", "where the document is whole", "where the numbers have yet to come"} {
		t.Run(where, func(t *testing.T) {
			york, leeds := newDepot(t, 1), newDepot(t, 99)
			leeds.write(`{"pads":100,"discs":100,"axles":100,"unseen":1}`, causal.Context{})
			york.write(`{"pads":{"$inc":1},"discs":{"$inc":1},"axles":{"$inc":1}}`, causal.Context{})
			york.take(leeds)
			york.overfill()
			writer := map[string]*depot{"at the reader": york, "where the document is whole": leeds}[where]
			if writer == nil {
				writer = newDepot(t, 100)
			}
			writer.write(`{"pads":50}`, writer.write(`{"photo":null,"discs":null,"axles":{"$inc":1}}`, york.read()))
			york.take(writer)
			york.write(`{"photo":null}`, york.read())
			york.shows(`{"axles":102,"pads":50,"unseen":1}`)
		})
	}
}
