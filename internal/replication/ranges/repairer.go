// Package ranges repairs the damaged ranges of a replica's records from its peers (R13).
//
// It asks for one part of a range at a time, and each answer is used on its own, so
// members whose damage overlaps fill each other's holes piece by piece. It needs
// only a request and a reply of the network, and never holds up delivery.
package ranges

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// A part starts at partBytesFirst. It doubles while answers come, and halves when they do not, as on a slow link.
	partBytesMin, partBytesFirst = 4 << 10, 256 << 10
	// Each end waits clockRounds for the other's edits, and a whole part may at first take partRounds.
	clockRounds, partRounds = 2, 20
	// stuckRounds is the rest between searches once no peer in reach has a good copy.
	stuckRounds = 4
	// A peer that has lacked the edits for a good copy for behindRounds is taken to have none.
	behindRounds = 10
	// pieceRounds is the rest between attempts to piece a copy together, in which every neighbour sends a part.
	pieceRounds = 16
	// After patienceRounds with no good copy the log is applied again, before that drops what may be an only copy.
	// It is not done sooner, since no repair of those keys can be backdated afterwards.
	patienceRounds = 60
)

// ErrRemoved says that a peer will not answer, because it has been removed.
var ErrRemoved = errors.New("it has been removed from the cluster")

// ErrUncallable says that a peer has a link to this member, but that no new connection can be made either way.
var ErrUncallable = errors.New("it cannot be called, and did not call back")

// errResyncFirst says that a peer's copy could have versions that this member no longer knows it has had (R17).
var errResyncFirst = errors.New("this member must first complete a full resync")

// Peers is what a Repairer needs of the network.
type Peers interface {
	// Linked returns the members that have a live link to this one.
	Linked() []causal.MemberID
	// ServingTrails returns those of them whose programs can be asked for trails.
	ServingTrails() []causal.MemberID
	// RosterUnknown reports whether there may be members that this one has forgotten.
	RosterUnknown() bool
	// AskRange sends a request to any member, and returns what Serve made of it there.
	AskRange(ctx context.Context, peer causal.MemberID, request []byte) (reply []byte, err error)
}

// Counters count a node's repairs. They only rise.
type Counters struct{ Parts, Bytes atomic.Uint64 }

// Options is what a Repairer works with.
type Options struct {
	Replica  *replica.Replica
	Peers    Peers
	Counters *Counters
	Logger   *slog.Logger
	Round    time.Duration
	Rate     int64 // bytes a second
}

// A Repairer is safe for concurrent use.
type Repairer struct {
	Options
	damage *replica.Damage
	stuck  atomic.Bool
	// lackingSince is zero unless the last search found no good copy. Only Run's goroutine uses it.
	lackingSince time.Time
	pieced       time.Time // when it last tried that; likewise
	// forTrails is used only by the goroutine that fills them.
	forTrails patience

	busy       signal.Mutex // is held for a search, and guards the rest
	partBytes  int
	forParts   patience
	nextAsk    time.Time                           // when Rate has paid for the last answer
	relays     map[causal.MemberID]causal.MemberID // while a loss is being accepted
	uncallable map[causal.MemberID]bool            // when each was last asked by itself
	strangers  int                                 // how many have been tried
}

// A patience is how long an answer may take. It doubles when one that cannot be made smaller has
// timed out, as a large value does on a slow line, or the same would be thrown away for ever.
type patience struct{ doublings int }

func (p *patience) double() {
	const doublingsMax = 12 // about a day
	p.doublings = min(p.doublings+1, doublingsMax)
}

func (p *patience) limit(ctx context.Context, round time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, partRounds*round<<p.doublings)
}

// New returns a repairer, which does nothing until it is Run.
func New(opts Options) *Repairer {
	return &Repairer{
		Options: opts, damage: opts.Replica.Damage(), busy: signal.NewMutex(),
		partBytes: partBytesFirst, strangers: rand.IntN(1 << 20), uncallable: map[causal.MemberID]bool{},
	}
}

// Stuck reports whether some range had no good copy at any peer that the last search reached.
func (r *Repairer) Stuck() bool { return r.stuck.Load() && len(r.damage.Ranges()) > 0 }

// Run repairs damage as it is found, until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		changed := r.damage.Changed()
		if len(r.damage.Ranges()) == 0 {
			r.stuck.Store(false)
			r.lackingSince, r.pieced = time.Time{}, time.Time{}
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		if err := r.exclusively(ctx, r.search); err != nil {
			r.Logger.Debug("damage is not repaired yet", "error", err)
		}
		if r.Stuck() {
			signal.Sleep(ctx, stuckRounds*r.Round)
		} else if len(r.damage.Ranges()) > 0 {
			signal.Sleep(ctx, r.Round/2)
		}
	}
}

// exclusively does some repairs, and makes them durable.
func (r *Repairer) exclusively(ctx context.Context, repair func(context.Context) error) error {
	if err := r.busy.LockContext(ctx); err != nil {
		return err
	}
	defer r.busy.Unlock()
	before := r.Counters.Parts.Load()
	err := repair(ctx)
	if r.Counters.Parts.Load() > before {
		err = errors.Join(err, r.damage.Save(ctx))
	}
	return err
}

// search asks each linked peer, and then the next stranger: all the neighbours may have one sender's hole (R14).
func (r *Repairer) search(ctx context.Context) (err error) {
	peers, others := r.callable(), r.others()
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	peers = append(peers, slices.DeleteFunc(r.Peers.Linked(), func(m causal.MemberID) bool { return !r.uncallable[m] })...)
	linked := len(peers)
	if strangers := slices.DeleteFunc(others, func(m causal.MemberID) bool { return slices.Contains(peers, m) }); linked > 0 && len(strangers) > 0 {
		r.strangers++
		peers = append(peers, strangers[r.strangers%len(strangers)])
	}
	damaged, behind, uncallable, pooled := 0, 0, 0, false
	for i, peer := range peers {
		failure := r.repairFrom(ctx, peer)
		r.uncallable[peer] = errors.Is(failure, ErrUncallable)
		if errors.Is(failure, replica.ErrNoGoodCopy) && i < linked {
			damaged++
		} else if errors.Is(failure, errNotNow) && i < linked {
			behind++
		} else if errors.Is(failure, ErrUncallable) && i < linked {
			uncallable++ // it is no more in reach than if it had no link
		}
		// Peers that have all taken one sender's hole need not each ask the rest for it, over and over.
		if err = errors.Join(err, failure); !pooled && (behind > 0 || damaged > 0 && r.damage.HasOwn()) {
			pooled, err = true, errors.Join(err, r.repairFromSeveral(ctx, r.callable()))
		}
	}
	lacking := damaged+behind+uncallable == linked && (linked > uncallable || len(others) == 0)
	if !lacking {
		r.lackingSince = time.Time{}
	} else if r.lackingSince.IsZero() {
		r.lackingSince = time.Now()
	}
	r.stuck.Store(lacking && (behind+uncallable == 0 || time.Since(r.lackingSince) > behindRounds*r.Round))
	if lacking && damaged > 0 && time.Since(r.pieced) > pieceRounds*r.Round {
		r.pieced, err = time.Now(), errors.Join(err, r.repairFromPieces(ctx, slices.DeleteFunc(peers, func(m causal.MemberID) bool { return r.uncallable[m] })))
	}
	if lacking && time.Since(r.lackingSince) > patienceRounds*r.Round {
		err = errors.Join(err, r.damage.ReplayLog())
	}
	return err
}

// callable returns the linked peers, less those that could not be called last time. Each try of one of those takes many rounds, so a search makes only one, and last.
func (r *Repairer) callable() []causal.MemberID {
	return slices.DeleteFunc(r.Peers.Linked(), func(m causal.MemberID) bool { return r.uncallable[m] })
}

// others returns the other members, with any that have a link and are not in the roster.
func (r *Repairer) others() []causal.MemberID {
	members := r.Replica.Roster()
	others := slices.DeleteFunc(r.Peers.Linked(), func(id causal.MemberID) bool { _, known := members.Member(id); return known })
	for _, m := range members.Members() {
		if m.ID != r.Replica.Incarnation().Member() {
			others = append(others, m.ID)
		}
	}
	return others
}

// repairFrom takes all that one peer has a good copy of. It returns ErrNoGoodCopy if that leaves some damage.
func (r *Repairer) repairFrom(ctx context.Context, peer causal.MemberID) error {
	return r.repairAll(ctx, func(repair *replica.Repair) error { return r.fetchAndInstall(ctx, repair, []causal.MemberID{peer}) })
}

// repairFromSeveral takes all that some peers have a good copy of between them.
func (r *Repairer) repairFromSeveral(ctx context.Context, peers []causal.MemberID) error {
	if len(peers) < 2 {
		return nil
	}
	return r.pool(ctx, peers, (*replica.Repair).Pool)
}

// repairFromPieces takes all that this member and some peers have a good copy of between them, though each may have holes there.
func (r *Repairer) repairFromPieces(ctx context.Context, peers []causal.MemberID) error {
	return r.pool(ctx, peers, (*replica.Repair).Piece)
}

func (r *Repairer) pool(ctx context.Context, peers []causal.MemberID, begin func(*replica.Repair, context.Context) error) error {
	return r.repairAll(ctx, func(repair *replica.Repair) (failures error) {
		if err := begin(repair, ctx); err != nil {
			return err
		}
		for _, peer := range peers {
			if answer, err := r.fetch(ctx, repair, peer); err != nil {
				failures = errors.Join(failures, err)
			} else if err := repair.Add(answer); err != nil {
				return err
			} else if !repair.Lacking() {
				return r.install(ctx, repair)
			}
		}
		return fmt.Errorf("%w, and so are the others' together: %v", replica.ErrNoGoodCopy, failures)
	})
}

// repairAll repairs each damaged range that it can, part by part.
func (r *Repairer) repairAll(ctx context.Context, step func(*replica.Repair) error) (lacks error) {
	for _, keys := range r.damage.Ranges() {
		for rest, more := keys, true; more; {
			done, err := r.repairPart(ctx, rest, false, step)
			if errors.Is(err, store.ErrUnlayered) { // the next is not backdated
				done, err = r.repairPart(ctx, rest, false, step)
			}
			if errors.Is(err, replica.ErrNoGoodCopy) {
				lacks = err
				break
			} else if err != nil {
				return err
			}
			if done.From != rest.From {
				lacks = replica.ErrNoGoodCopy
			}
			rest.From, more = done.To, done.To != rest.To
		}
	}
	return lacks
}

// repairPart repairs as much of a range as one round of answers covers, and returns that. A step fetches those and installs them.
func (r *Repairer) repairPart(ctx context.Context, keys store.Range, remnants bool, step func(*replica.Repair) error) (done store.Range, err error) {
	if r.Replica.Origins().Rebuilt() && len(r.others()) > 0 {
		return done, errResyncFirst
	}
	signal.Sleep(ctx, time.Until(r.nextAsk)) // before it begins, since a state delta would overtake it
	repair, err := r.damage.BeginRepair(ctx, keys, remnants)
	if err != nil {
		return done, err
	}
	defer repair.End()
	if !remnants {
		if err := repair.Backdate(ctx); err != nil {
			return done, err
		}
	}
	for err = step(repair); err == nil && repair.Unfinished(); {
		if err = repair.Continue(ctx); err == nil {
			err = step(repair)
		}
	}
	if err != nil {
		return done, err
	}
	r.Counters.Parts.Add(1)
	r.Logger.Info("repaired damaged records", "from", repair.Ask.From, "to", repair.Ask.To, "loss_accepted", remnants)
	return repair.Ask.Range, nil
}

func (r *Repairer) fetchAndInstall(ctx context.Context, repair *replica.Repair, peers []causal.MemberID) error {
	for _, peer := range peers {
		answer, err := r.fetch(ctx, repair, peer)
		if err == nil {
			err = repair.Add(answer)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", r.Replica.Roster().Name(peer), err)
		}
	}
	return r.install(ctx, repair)
}

func (r *Repairer) install(ctx context.Context, repair *replica.Repair) error {
	installing, cancel := context.WithTimeout(ctx, 2*clockRounds*r.Round)
	defer cancel()
	return repair.Install(installing)
}

func (r *Repairer) fetch(ctx context.Context, repair *replica.Repair, peer causal.MemberID) (answer replica.RangeCopy, err error) {
	signal.Sleep(ctx, time.Until(r.nextAsk))
	asking, cancel := r.forParts.limit(ctx, r.Round)
	defer cancel()
	began := time.Now()
	repair.Ask.BytesMax = r.partBytes
	reply, err := r.ask(asking, peer, appendAsk(nil, repair.Ask))
	if err != nil {
		if asking.Err() != nil && r.partBytes == partBytesMin {
			r.forParts.double()
		} else if asking.Err() != nil {
			r.partBytes = max(r.partBytes/4, partBytesMin)
		}
		return answer, err
	}
	r.Counters.Bytes.Add(uint64(len(reply)))
	if answer, err = parseReply(reply); err != nil {
		return answer, err
	}
	if answer.Records.Size() >= r.partBytes && time.Since(began) < partRounds/4*r.Round {
		r.partBytes, r.forParts = min(2*r.partBytes, replica.RangeBytesMax), patience{}
	}
	r.nextAsk = began.Add(time.Duration(len(reply)) * time.Second / time.Duration(r.Rate))
	return answer, nil
}
