package declared_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	. "depotledger.example/depot/internal/replica/replicatest"
)

// The listener hears of the writers' declarations, and only sometimes gets their edits. Its twin gets those every time.
func TestWhatIsHeardIsWhatTheEditsWouldHaveMade(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			writers, listener, twin := []*Depot{NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)}, NewDepot(t, 4), NewDepot(t, 5)
			for step := range 80 {
				w, name := writers[random.IntN(3)], fmt.Sprint(random.IntN(3))
				switch random.IntN(8) {
				case 0, 1:
					Must(t, change(t, w, name, fmt.Appendf(nil, `{"v":%d}`, step)))
				case 2:
					_ = change(t, w, name, nil) // it may not be declared
				case 3, 4:
					w.Replay(writers[random.IntN(3)])
				case 5:
					listener.Replay(w)
					twin.Replay(w)
				default:
					current(t, w)
					current(t, listener)
					Must(t, listener.Declarations().Hear(w.Declarations().NewsFor(listener.Declarations().Seen())))
					twin.Replay(w)
				}
				got, _ := current(t, listener).MarshalJSON()
				if want, _ := current(t, twin).MarshalJSON(); string(got) != string(want) {
					t.Fatalf("seed %d, step %d:\n got %s\nwant %s", seed, step, got, want)
				}
			}
		})
	}
}

func TestWhatHasBeenHeardAndShownOutlivesACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, listener := NewDepot(t, 1), NewDepot(t, 2)
		for version := range 3 {
			Must(t, change(t, writer, "fitter", fmt.Appendf(nil, `{"v":%d}`, version)))
			current(t, listener)
			synctest.Wait()
			Must(t, listener.Declarations().Hear(writer.Declarations().NewsFor(listener.Declarations().Seen())))
			shown := current(t, listener).Digest()
			listener = listener.Crash()
			if want := current(t, writer).Digest(); shown != want || current(t, listener).Digest() != want {
				t.Fatalf("version %d was not shown, or the crash has taken it back", version)
			}
		}
	})
}
