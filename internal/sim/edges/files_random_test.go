package edges_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/sim"
)

// No disk is lost here, so nothing excuses the loss of a file.
func TestRandomFaultsLoseNoFileOfAnEdge(t *testing.T) {
	t.Parallel()
	for seed := range seeds(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			fileStory(t, func(y yard) {
				s := fileSchedule{yard: y, dice: rand.New(rand.NewPCG(seed, 7))}
				y.quarry.Options.FileCache = int64(seed % 2 << 20)
				y.quarry.Restart()
				for step := range 80 {
					s.step(step)
					y.Sleep(time.Duration(s.dice.ExpFloat64() * float64(time.Second)))
					for _, p := range s.live {
						y.check(s.hasEnoughCopies(p), "step %d: the quarry has given up %s too soon", step, p.key)
					}
				}
				s.finish()
			})
		})
	}
}

type fileSchedule struct {
	yard
	dice *rand.Rand
	// live were acknowledged, and nobody has tried to delete them. deleted had that acknowledged too.
	live, deleted []photo
}

func (s *fileSchedule) hasEnoughCopies(p photo) bool {
	has := func(d *sim.Disk, on shelf.Shelf) bool { return slices.Contains(shelvesOf(d, p.key), on) }
	return has(s.quarry.Disk, shelf.Unsent) || has(s.b.Disk, shelf.Kept) && has(s.c.Disk, shelf.Kept)
}

func (s *fileSchedule) step(step int) {
	ctx, cancel := context.WithTimeout(s.T.Context(), 8*time.Second)
	defer cancel()
	q, m := s.quarry.Client(), s.Members[s.dice.IntN(len(s.Members))]
	switch draw := s.dice.IntN(100); {
	case !s.quarry.Up():
		s.quarry.Start()
	case draw < 30:
		p := photo{fmt.Sprint("wagon/", step), []int{0, 900, 5000, 5000, 70_000, piece + 900}[s.dice.IntN(6)]}
		if p.trySave(ctx, q) == nil {
			s.live = append(s.live, p)
		}
	case draw < 45 && len(s.live) > 0:
		p := s.live[s.dice.IntN(len(s.live))]
		s.check(!errors.Is(p.tryRead(ctx, q, p.size/2*s.dice.IntN(2)), errWrongBytes), "%s has wrong bytes", p.key)
	case draw < 52 && len(s.live) > 0:
		p := s.live[0]
		if item, err := q.StatFile(ctx, p.key); err == nil {
			s.check(len(item.Siblings) == 1, "%s has the versions %+v", p.key, item.Siblings)
			s.live = s.live[1:]
			if _, err := q.DeleteFile(ctx, p.key, item.Context); err == nil {
				s.deleted = append(s.deleted, p)
			}
		}
	case draw < 56:
		s.quarry.Disk.SetCapacity(s.quarry.Disk.Used() + s.dice.Int64N(2<<20))
	case draw < 64:
		s.quarry.Disk.SetCapacity(sim.Roomy)
	default:
		s.strike(s.dice, s.quarry, m, false)
	}
}

func (s *fileSchedule) finish() {
	s.mendEverything()
	s.settle()
	s.awaitSent(120, s.live...)
	s.atQuarry().read(s.live...)
	s.at(s.a).read(s.live...)
	s.Await("the room of deleted files to come back", 5*keepDeleted, func() bool {
		return !slices.ContainsFunc(s.deleted, func(p photo) bool {
			return len(shelvesOf(s.quarry.Disk, p.key))+len(shelvesOf(s.b.Disk, p.key))+len(shelvesOf(s.c.Disk, p.key)) > 0
		})
	})
	s.T.Logf("%d files are whole, and %d have gone", len(s.live), len(s.deleted))
}
