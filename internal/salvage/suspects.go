package salvage

import (
	"cmp"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// findSuspects works out which dots may have been used twice.
//
// An origin has forked if two parties have different batches under one of its dots. Often nobody has kept the hash that
// would show it, so an origin that cannot be compared counts too, if it is a folder's own or its member has doubted it.
// Its suspect dots follow the last that is stable, or whose hash shows it to be common. Those of an earlier salvage
// stay suspect, since a member that took parts of both lives may be found only afterwards.
//
// A salvage that has shown no fork, and whose folders have gone no further than the cluster, records its doubt only up to the
// cluster's head. Such a doubt does not pass to folders that are shown to hold the cluster's branch.
func (r *run) findSuspects() error {
	members, err := r.Replica.Roster(r.ctx)
	if err != nil {
		return err
	}
	r.checkWatermarks()
	if err := r.checkStableHeads(); err != nil {
		return err
	}
	origins, err := r.compareTips()
	if err != nil {
		return err
	}
	var suspects []causal.Range
	sound := map[causal.Origin]bool{}
	for origin, parties := range origins {
		finding, named := verdict(parties), slices.Contains(r.Forked, origin.Member())
		// Another member's folder that nobody can judge is no sign of a fork, as it would be none if it were salvaged alone.
		own := slices.DeleteFunc(slices.Clone(parties), func(p party) bool { return p.member != 0 && p.member != origin.Member() })
		doubted := finding == causal.Unknown && verdict(own) == causal.Unknown && r.isFolders(origin) || len(parties) > 0 && r.foundForked(origin)
		unshown := !named && finding != causal.Forked && !r.foundForked(origin)
		if sound[origin] = unshown && finding == causal.Same; !named && !doubted && finding != causal.Forked {
			continue
		} else if unshown {
			if head := r.Replica.Head(origin).Counter; !slices.ContainsFunc(parties, func(p party) bool { return p.tip.Counter > head }) {
				r.unrecorded = r.unrecorded.Union(causal.DotSet{causal.After(origin, head)})
			}
			if unproved, judged, err := r.judgeByContents(origin); err != nil {
				return err
			} else if judged {
				suspects, r.unproved = append(suspects, unproved...), r.unproved.Union(unproved)
				continue
			}
		}
		common, err := r.findCommonPast(origin)
		if err != nil {
			return err
		} else if named { // equal hashes may hide parts of both lives
			common = 0
		}
		suspects = append(suspects, causal.After(origin, common))
		r.report.Forked = append(r.report.Forked, members.Name(origin.Member()))
	}
	for _, f := range r.folders {
		for _, dots := range f.Suspect {
			suspects, r.report.Forked = append(suspects, dots), append(r.report.Forked, members.Name(dots.Origin.Member()))
		}
	}
	slices.Sort(r.report.Forked)
	r.suspects, r.report.Forked = causal.NewDotSet(suspects...), slices.Compact(r.report.Forked)
	for _, earlier := range members.Salvages() {
		inherited := earlier.Forked.Of(func(last causal.Dot) bool { return !sound[last.Origin] || last == causal.After(last.Origin, 0).Last() })
		r.suspects, r.withheldBefore = r.suspects.Union(inherited), r.withheldBefore.Union(earlier.Withheld)
	}
	return nil
}

// checkWatermarks makes a folder certain of no edit of a forked origin, unless the cluster may have the one at its watermark.
// A member takes up its peers' watermarks, and a peer that a state delta has moved to another branch gives that one's.
func (r *run) checkWatermarks() {
	for _, f := range r.folders {
		for _, origin := range f.Forked {
			head := causal.Head{Dot: causal.Dot{Origin: origin, Counter: f.certain[origin]}}
			if head.Counter == 0 || f.store == nil || f.loose {
				continue
			}
			atTip := f.tips[origin].Dot == head.Dot
			if head.Digest = f.store.HashHistory.Short(head.Dot); atTip {
				head = f.tips[origin]
			}
			if finding := r.Replica.Judge([]causal.Head{head})[head]; finding == causal.Forked || finding != causal.Same && atTip {
				delete(f.certain, origin)
			}
		}
	}
}

// checkStableHeads makes a folder certain of no edit of an origin whose head in the cluster is stable in the folder,
// and may be of another branch. The folder would otherwise seem to have had that branch's writes, and to have removed them.
func (r *run) checkStableHeads() error {
	for _, f := range r.folders {
		var heads []causal.Head
		for origin, certain := range f.certain {
			if head := r.Replica.Head(origin); 0 < head.Counter && head.Counter <= certain {
				heads = append(heads, head)
			}
		}
		findings, err := r.judge(f, heads)
		if err != nil {
			return err
		}
		for head, finding := range findings {
			if finding == causal.Forked || finding != causal.Same && slices.Contains(f.Forked, head.Origin) {
				delete(f.certain, head.Origin)
			}
		}
	}
	return nil
}

func (r *run) isFolders(origin causal.Origin) bool {
	return slices.ContainsFunc(r.folders, func(f *folder) bool { return f.Member == origin.Member() })
}

// foundForked reports whether a folder's member has found the fork, or had its doubts. No finding of Same outweighs
// that, since a folder that a state delta has moved to another branch has the hashes of both.
func (r *run) foundForked(origin causal.Origin) bool {
	return slices.ContainsFunc(r.folders, func(f *folder) bool { return slices.Contains(f.Forked, origin) })
}

// certain returns the counter up to which every folder that has an origin's edits is certain of them.
func (r *run) certain(origin causal.Origin) uint64 {
	least := causal.After(origin, 0).Through
	for _, f := range r.folders {
		if _, has := f.tips[origin]; has {
			least = min(least, f.certain[origin])
		}
	}
	return least
}

// A party is a folder, or the cluster, that has dots of an origin which are not certain.
type party struct {
	member causal.MemberID // whose folder it is, or zero
	tip    causal.Head
	// findings has what it says of each tip that is no further than its own.
	findings map[causal.Head]causal.Finding
}

// verdict returns Same if each party's tip is known to lead to the furthest one, by way of any others.
func verdict(parties []party) causal.Finding {
	slices.SortFunc(parties, func(a, b party) int { return cmp.Compare(b.tip.Counter, a.tip.Counter) })
	var linked []party
	for i, p := range parties {
		says := func(finding causal.Finding) func(party) bool {
			return func(other party) bool {
				return other.findings[p.tip] == finding || other.tip.Counter == p.tip.Counter && p.findings[other.tip] == finding
			}
		}
		if slices.ContainsFunc(parties[:i], says(causal.Forked)) {
			return causal.Forked
		} else if i == 0 || slices.ContainsFunc(linked, says(causal.Same)) {
			linked = append(linked, p)
		}
	}
	if len(linked) < len(parties) {
		return causal.Unknown
	}
	return causal.Same
}

// compareTips returns the parties to each origin that a folder has.
func (r *run) compareTips() (map[causal.Origin][]party, error) {
	had, origins := r.Replica.Cover(), map[causal.Origin][]party{}
	cluster := map[causal.Head]causal.Finding{}
	for _, f := range r.folders {
		var passed []causal.Head
		for origin, tip := range f.tips {
			if origins[origin] = nil; tip.Counter > r.certain(origin) && had.Covers(tip.Dot) {
				passed = append(passed, tip)
			}
		}
		maps.Copy(cluster, r.Replica.Judge(passed))
		for _, tip := range passed {
			if cluster[tip] == causal.Unknown && r.isFolders(tip.Origin) {
				cluster[tip] = r.judgeInCluster([]causal.Head{tip})[0]
			}
		}
	}
	var tips []causal.Head
	for origin := range origins {
		if head := r.Replica.Head(origin); head.Counter > r.certain(origin) {
			origins[origin], tips = []party{{0, head, cluster}}, append(tips, head)
		}
		for _, f := range r.folders {
			if tip := f.tips[origin]; tip.Counter > r.certain(origin) {
				tips = append(tips, tip)
			}
		}
	}
	for _, f := range r.folders {
		reached := slices.DeleteFunc(slices.Clone(tips), func(h causal.Head) bool { return h.Counter > f.tips[h.Origin].Counter })
		findings, err := r.judge(f, reached)
		if err != nil {
			return nil, err
		}
		for origin, tip := range f.tips {
			if tip.Counter > r.certain(origin) {
				origins[origin] = append(origins[origin], party{f.Member, tip, findings})
			}
		}
	}
	return origins, nil
}

// judge compares heads that a folder has reached with the hashes that it has: in its store, and in its log.
func (r *run) judge(f *folder, heads []causal.Head) (map[causal.Head]causal.Finding, error) {
	findings, sought := map[causal.Head]causal.Finding{}, map[causal.Origin][]causal.Head{}
	for _, head := range heads {
		if findings[head] = causal.Unknown; f.tips[head.Origin].Dot == head.Dot {
			findings[head] = f.tips[head.Origin].Digest.Judge(head.Digest)
		} else if f.store != nil && f.clock.Covers(head.Dot) {
			findings[head] = max(f.store.HashHistory.Judge(head), causal.Unknown)
		}
		if findings[head] == causal.Unknown {
			sought[head.Origin] = append(sought[head.Origin], head)
		}
	}
	if len(sought) == 0 {
		return findings, nil
	}
	for b, err := range r.oldBatches(f, nil) {
		if err != nil {
			return nil, err
		}
		for _, head := range sought[b.First.Origin] {
			if judgeByBatch(b, head) == causal.Same { // another may be of a life that release 1.x has since renamed
				findings[head] = causal.Same
			}
		}
	}
	skip := f.last.Clone()
	maps.DeleteFunc(skip, func(origin causal.Origin, _ uint64) bool { return sought[origin] != nil })
	for b, err := range r.batches(f, causal.Cover{Clock: skip}) {
		if err != nil {
			return nil, err
		}
		for _, head := range sought[b.First.Origin] {
			if finding := judgeByBatch(b, head); finding != causal.Unknown {
				findings[head] = finding
			}
		}
	}
	return findings, nil
}

// judgeByBatch compares a head with one batch of its origin.
func judgeByBatch(b *causal.Batch, head causal.Head) causal.Finding {
	switch {
	case head.Counter == b.Last().Counter:
		return b.Hash.Judge(head.Digest)
	case head.Counter == b.First.Counter-1:
		return b.Follows.Judge(head.Digest)
	case head.Counter >= b.First.Counter && head.Counter < b.Last().Counter && head.Digest != 0:
		return causal.Forked // no batch of this life ends there
	}
	return causal.Unknown
}
