package files_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

var seeds = flag.Int("seeds", 6, "how many random schedules to play")

// A schedule saves, reads and deletes files among faults and changes of keepers. It loses a disk, or damages a copy, only
// when each file that is there is whole elsewhere too, so nothing excuses the loss of one.
type schedule struct {
	yard
	random *rand.Rand
	// live were acknowledged, and nobody has tried to delete them. deleted had that acknowledged too.
	live, deleted []file
}

func TestRandomFaultsLoseNoFileAndLeaveNoneBehind(t *testing.T) {
	count := *seeds
	if testing.Short() {
		count = 1
	}
	for seed := range uint64(count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inYard(t, func(y yard) {
				s := &schedule{yard: y, random: rand.New(rand.NewPCG(seed, 0))}
				for step := range 150 {
					s.step(step)
					y.Sleep(time.Duration(s.random.ExpFloat64() * float64(300*time.Millisecond)))
					for _, f := range s.live {
						y.check(len(s.holders(f)) > 0, "%s is on no disk", f.Key)
					}
				}
				s.settle()
			})
		})
	}
}

// holders have a copy that others may count on.
func (s *schedule) holders(f file) []*sim.Member {
	name := f.Name().String()
	return slices.DeleteFunc(slices.Clone(s.Members), func(m *sim.Member) bool {
		return !slices.ContainsFunc([]shelf.Shelf{shelf.Kept, shelf.Unsent, shelf.Deleted}, func(on shelf.Shelf) bool {
			return disk.Exists(m.Disk.FS(), path.Join(sim.DataDir, shelf.Dir, string(on), name[:2], name))
		})
	})
}

func (s *schedule) step(step int) {
	ctx, cancel := context.WithTimeout(s.T.Context(), 10*time.Second)
	defer cancel()
	order := slices.Clone(s.Members)
	s.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	m := order[0]
	n, up := m.Running()
	switch draw := s.random.IntN(100); {
	case !up:
		m.PowerCut()
		m.Disk.Mend()
		m.Start()
	case draw < 25:
		size := []int{0, 5000, 5000, piece + 5000}[s.random.IntN(4)]
		if f, err := trySave(ctx, n, fmt.Sprint("wagon/", step), size, causal.Context{}); err == nil && m.Up() {
			s.live = append(s.live, f)
		}
	case draw < 40 && len(s.live) > 0:
		f := s.live[s.random.IntN(len(s.live))]
		s.check(!errors.Is(tryRead(ctx, n, f), errWrongBytes), "%s has wrong bytes at %s", f.Key, m)
	case draw < 48 && len(s.live) > 0:
		f := s.live[0]
		s.live = s.live[1:]
		op := replica.Op{Key: fileref.Prefix + f.Key, Delete: true, Context: f.context}
		if _, _, err := n.Write(ctx, replica.Session{}, replica.Request{Ops: []replica.Op{op}}); err == nil && m.Up() {
			s.deleted = append(s.deleted, f)
		}
	case draw < 58:
		_ = declare(n, 2, order[s.random.IntN(3):]...) // which a member that is catching up refuses
	case draw < 68:
		s.Repartition(order[:1+s.random.IntN(2)]...)
	case draw < 78:
		s.Heal()
	case draw < 84:
		s.Net.Reset(m, order[1])
	case draw < 92:
		m.Disk.CutPowerAt(sim.Nth(1+s.random.IntN(20), sim.On("", "/files/")), 50*s.random.IntN(3))
	case draw < 96:
		m.PowerCutKeeping(50 * s.random.IntN(3))
	default:
		s.mend() // so that nothing is on its way from this disk, or about to be given up on its word
		s.awaitKeepers()
		if draw < 98 || len(s.live) == 0 {
			m.Wipe()
			m.Start()
		} else if f := s.live[len(s.live)-1]; f.Size > 0 {
			keeper := s.holders(f)[0]
			keeper.Disk.Flip(keeper.Disk.Files("/kept/" + f.Name().String()[:2] + "/" + f.Name().String())[0].Path, 3000)
			s.scrub(keeper)
		}
	}
}

func (s *schedule) mend() {
	s.Heal()
	for _, m := range s.Members {
		if m.Disk.Mend(); !m.Up() {
			m.PowerCut()
			m.Start()
		}
	}
	s.Converge()
}

// awaitKeepers waits until each file is at its keepers, and at no others.
func (s *schedule) awaitKeepers() {
	for round := 0; ; round++ {
		misplaced := s.misplaced()
		if misplaced == "" {
			return
		}
		s.check(round < 300, "%s", misplaced)
		s.Rounds(1)
	}
}

func (s *schedule) misplaced() string {
	rules, err := s.a.Node().Files().Ledger.Rules(s.T.Context())
	if err != nil {
		return err.Error()
	}
	for _, f := range s.live {
		keepers, holders := rules.For(f.Key).Keepers(f.ID), s.holders(f)
		for _, m := range s.Members {
			if on := shelfOf(m, f); slices.Contains(keepers, m.Node().Files().Self) != (on == shelf.Kept) ||
				slices.Contains(holders, m) != (on == shelf.Kept) {
				return fmt.Sprintf("%s has %s (%s) on %q; %v hold it, and its keepers are %v", m, f.Key, f.ID, on, holders, keepers)
			}
		}
	}
	return ""
}

func (s *schedule) settle() {
	s.mend()
	s.awaitKeepers()
	for _, f := range s.live {
		s.read(f, s.Members...)
	}
	for _, f := range s.deleted {
		s.await(f, shelf.Nowhere, 5*keepDeleted, s.Members...)
	}
	s.T.Logf("%d files are whole, and %d have gone", len(s.live), len(s.deleted))
}
