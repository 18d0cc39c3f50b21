package salvage

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// probesMax is how many hashes one step of a search compares. Five steps search thirty million edits.
const probesMax = 32

// judgeInCluster compares heads of one origin with the cluster's branch: by the replica's hashes, or else by its peers'.
func (r *run) judgeInCluster(heads []causal.Head) []causal.Finding {
	own, findings := r.Replica.Head(heads[0].Origin), make([]causal.Finding, len(heads))
	for i, head := range heads {
		findings[i] = r.Replica.Judge(heads[i : i+1])[head]
	}
	if slices.Contains(findings, causal.Unknown) {
		for i, finding := range r.AskKeepers(r.ctx, own, heads) {
			findings[i] = max(findings[i], finding)
		}
	}
	return findings
}

// findCommonPast returns the counter up to which an origin's dots mean the same edits in every folder and the cluster.
func (r *run) findCommonPast(origin causal.Origin) (uint64, error) {
	var parted, prefixes []uint64 // a folder whose every edit is common says nothing of later dots
	for _, f := range r.folders {
		tip, has := f.tips[origin]
		if !has {
			continue
		}
		common, err := r.findParting(f, origin)
		if err != nil {
			return 0, err
		} else if common == tip.Counter && common > f.certain[origin] {
			prefixes = append(prefixes, common)
		} else {
			parted = append(parted, common)
		}
	}
	if len(parted) > 0 {
		return slices.Min(parted), nil
	}
	return slices.Max(prefixes), nil
}

// findParting searches for the last edit of an origin that a folder shares with the cluster, and notes in
// f.diverged those that it does not. Where no hashes are left, some edits are in neither.
func (r *run) findParting(f *folder, origin causal.Origin) (common uint64, _ error) {
	base := f.certain[origin]
	slots, err := r.chain(f, causal.Dot{Origin: origin, Counter: base})
	if err != nil {
		return 0, err
	}
	var ends []int // the slots that end a batch, and that the cluster has reached
	reached := r.Replica.Head(origin).Counter
	for i, slot := range slots {
		if slot != 0 && base+uint64(i) < reached {
			ends = append(ends, i)
		}
	}
	for common = base; len(ends) > 0; {
		groups := slices.Collect(slices.Chunk(ends, (len(ends)+probesMax-1)/probesMax))
		heads := make([]causal.Head, len(groups))
		for i, group := range groups {
			last := group[len(group)-1]
			heads[i] = causal.Head{Dot: causal.Dot{Origin: origin, Counter: base + uint64(last) + 1}, Digest: causal.Hash(slots[last])}
		}
		next := 0 // the group in which the branches may part
		for i, finding := range r.judgeInCluster(heads) {
			if finding == causal.Same {
				common, next = heads[i].Counter, i+1
			} else if finding == causal.Forked {
				first := int(heads[i].Counter - base - 1)
				for first > 0 && slots[first-1] == 0 {
					first--
				}
				f.diverged = f.diverged.Union(causal.DotSet{causal.After(origin, base+uint64(first))})
				break
			}
		}
		if ends = nil; next < len(groups) {
			ends = groups[next][:len(groups[next])-1]
		}
	}
	return common, r.pause()
}

// chain returns the slots, as HashHistory.After does, of a folder's edits that follow a dot with no gap.
// The folder had those one after another, so a hash that the cluster shares vouches for all before it.
// Past a gap none would: a state delta may have moved the folder to another branch there.
func (r *run) chain(f *folder, after causal.Dot) (slots []uint32, _ error) {
	if f.store != nil && !f.loose {
		slots = f.store.HashHistory.After(after)
	}
	skip := f.last.Clone()
	skip[after.Origin] = after.Counter + uint64(len(slots))
	for b, err := range r.batches(f, causal.Cover{Clock: skip}) {
		if err != nil {
			return nil, err
		}
		next := causal.Dot{Origin: after.Origin, Counter: after.Counter + uint64(len(slots)) + 1}
		if b.First != next || len(slots) > 0 && b.Follows.Short() != slots[len(slots)-1] {
			break
		}
		slots = append(append(slots, make([]uint32, len(b.Edits)-1)...), b.Hash.Short())
	}
	return slots, nil
}
