//go:build unported

package replica

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestNoSessionOfAnotherLifeIsHeldAndEveryOwnOneIs(t *testing.T) {
	t.Parallel()
	peerWith := func(value string) *depot {
		peer := newDepot(t, 2)
		peer.put(wagon, value, nil)
		return peer
	}
	for name, part := range map[string]func(d *depot, value string){
		"a write":       func(d *depot, value string) { d.put(wagon, value, nil) },
		"a peer's edit": func(d *depot, value string) { d.replay(peerWith(value)) },
		"a state delta": func(d *depot, value string) { d.transfer(peerWith(value)) },
	} {
		first, second, translate := twoLives(t)
		part(first, "first")
		part(second, "second")
		parted := second.log.Head()
		var batches [][]byte // which both then get, in frames of other sizes
		for i := range uint64(1000) {
			b := causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: i + 1}, Edits: []causal.Edit{{Key: fmt.Sprint(i), Value: []byte("x")}}}
			batches = append(batches, b.Append(nil))
		}
		sessions := func(d *depot, frame int) (all []Session) {
			for i := 0; i < len(batches); i += frame {
				d.deliver(batches[i : i+frame]...)
			}
			must(t, d.log.Sync(d.ctx, d.log.Head()))
			for position := parted; position <= d.log.Head(); position++ { // a watch may stop at any
				all = append(all, d.reader.sessionAt(position))
			}
			return all
		}
		other, own := sessions(first, 2), sessions(second, 4)
		for crashes := range 3 {
			for i := range own {
				if !second.holds(own[i]) || second.holds(translate(other[i])) {
					t.Fatalf("after %s and %d crashes, the lives are confused at position %d", name, crashes, own[i].Position)
				}
			}
			second = second.crash()
		}
	}
}
