package schedule

import (
	"context"

	"depotledger.example/depot/internal/node"
)

// A chore is a change of membership, which the first member is asked for again
// and again until it is done.
type chore func(context.Context, *node.Node) (done bool)

func (p *play) addChore(c chore) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.chores = append(p.chores, c)
}

func (p *play) doChore(v visit) {
	ctx, cancel := p.patience()
	defer cancel()
	p.mu.Lock()
	c := p.chores[0]
	p.mu.Unlock()
	done := c(ctx, v.node)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.chores, v.writing = p.chores[1:], false; !done || !v.heard() {
		p.chores = append(p.chores, c)
	}
}

func (p *play) recruit() {
	d := p.adopt(p.Recruit())
	p.addChore(func(ctx context.Context, n *node.Node) bool {
		admitted := n.AddMember(ctx, d.Member.Member) == nil
		if admitted {
			p.count(Join)
		}
		return admitted
	})
}

// dismiss removes a member. Unless by force, that strands none of its writes.
func (p *play) dismiss(d *depot, force bool) {
	p.raise(&d.dismissed)
	p.addChore(func(ctx context.Context, n *node.Node) bool {
		removed, _ := n.RemoveMember(ctx, d.Name, force)
		p.mu.Lock()
		defer p.mu.Unlock()
		defer p.Members[0].Disk.Look()()
		switch stranded := delivered(n.Replica()).Lacking(d.acked); {
		case !removed:
		case force:
			p.reached[ForcedRemoval]++
		case len(stranded) > 0 && d.disks == 0:
			p.fail("%s was drained and removed, and only it has %v", d, stranded.Dots())
		default:
			p.reached[DrainedRemoval]++
		}
		return removed
	})
}
