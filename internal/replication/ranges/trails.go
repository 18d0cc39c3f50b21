package ranges

import (
	"context"
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// A request names so many gaps, and its reply has about so many bytes. Both take a few seconds on the slowest line.
	gapsPerAsk, trailBytesPerAsk = 512, 64 << 10
	// trailSearches is how often the neighbours are asked while some are behind, or do not answer. Each rest is twice the last.
	trailSearches = 8
)

// RepairTrails fills the gaps in the replica's trails from its neighbours' (R15), until ctx ends.
func (r *Repairer) RepairTrails(ctx context.Context) {
	trails := r.Replica.Trails()
	for searches := 0; ctx.Err() == nil; {
		search, owed := trails.Owed()
		if !owed {
			signal.Sleep(ctx, r.Round/2)
			continue
		}
		peers := r.Peers.ServingTrails()
		if len(peers) == 0 {
			signal.Sleep(ctx, r.Round/8) // the first link may be a short one
			continue
		}
		err := r.searchTrails(ctx, peers)
		if searches++; err == nil || searches == trailSearches {
			searches = 0
		}
		if err = errors.Join(err, trails.EndSearch(ctx, search, searches == 0)); err != nil {
			r.Logger.Debug("the trails are not repaired yet", "error", err)
			signal.Sleep(ctx, r.Round<<searches)
		}
	}
}

// searchTrails asks each peer for what the others have not had. It returns an error if one might yet have more.
func (r *Repairer) searchTrails(ctx context.Context, peers []causal.MemberID) (unsure error) {
	gaps, err := r.Replica.Trails().Gaps(ctx)
	if err != nil {
		return err
	}
	for _, peer := range peers {
		gaps, err = r.fillTrailsFrom(ctx, peer, gaps)
		unsure = errors.Join(unsure, err, r.Replica.Trails().Save(ctx))
	}
	if len(gaps) == 0 {
		return nil
	}
	return unsure
}

// fillTrailsFrom returns the gaps that are left.
func (r *Repairer) fillTrailsFrom(ctx context.Context, peer causal.MemberID, gaps []store.Gap) (left []store.Gap, behind error) {
	for len(gaps) > 0 {
		fillings, err := r.askTrails(ctx, peer, gaps[:min(len(gaps), gapsPerAsk)])
		for i := 0; i < len(fillings) && err == nil; i++ {
			var passed []store.Gap
			before := gaps[0].After
			passed, gaps[0], err = r.Replica.Trails().Fill(ctx, gaps[0], fillings[i].Trails)
			if left = append(left, passed...); fillings[i].Behind {
				behind = errNotNow
			}
			if fillings[i].More && before < gaps[0].After && gaps[0].After < gaps[0].Last {
				break
			} else if gaps[0].After < gaps[0].Last {
				left = append(left, gaps[0])
			}
			gaps = gaps[1:]
		}
		if err != nil {
			return slices.Concat(left, gaps), err
		}
	}
	return left, behind
}

// askTrails returns an answer for the first of the gaps, and perhaps for more. It then rests, to keep within the rate.
func (r *Repairer) askTrails(ctx context.Context, peer causal.MemberID, gaps []store.Gap) ([]replica.Filling, error) {
	asking, cancel := r.forTrails.limit(ctx, r.Round)
	defer cancel()
	reply, err := r.Peers.AskRange(asking, peer, codec.AppendList([]byte{requestTrails}, gaps, store.Gap.Append))
	if err != nil {
		if asking.Err() != nil {
			r.forTrails.double()
		}
		return nil, err
	}
	signal.Sleep(ctx, time.Duration(len(reply))*time.Second/time.Duration(r.Rate))
	from := codec.NewReader(reply)
	fillings := codec.ReadList(from, 3, func(r *codec.Reader) replica.Filling {
		return replica.Filling{Trails: codec.ReadList(r, 11, causal.ReadTrail), Behind: r.Bool(), More: r.Bool()}
	})
	if from.Done() != nil || len(fillings) == 0 || len(fillings) > len(gaps) {
		return nil, codec.ErrMalformed
	}
	return fillings, nil
}

func serveTrails(trails *replica.Trails, asker causal.MemberID, request *codec.Reader) (reply []byte, err error) {
	gaps := codec.ReadList(request, 15, store.ReadGap)
	if request.Done() != nil || len(gaps) > gapsPerAsk {
		return nil, codec.ErrMalformed
	}
	fillings, err := trails.Fillings(asker, gaps, trailBytesPerAsk)
	return codec.AppendList(nil, fillings, func(f replica.Filling, b []byte) []byte {
		return codec.AppendBool(codec.AppendBool(codec.AppendList(b, f.Trails, causal.Trail.Append), f.Behind), f.More)
	}), err
}
