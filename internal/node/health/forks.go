package health

import (
	"fmt"
	"strings"
)

// A Fork is an origin whose dots stand for other edits at some peers than here.
type Fork struct {
	Author string
	Origin string
	Own    bool // the author is this member
	Peers  []string
}

func forked(f Facts) *Condition {
	if len(f.Fork.Peers) == 0 {
		return nil
	}
	problem := fmt.Sprintf("%s was resumed from a snapshot of its memory, or has a clone, and the dots of its origin %s stand for other writes here than at %s",
		f.Fork.Author, f.Fork.Origin, List(f.Fork.Peers))
	consequence := "no edits pass between this member and them; the writes of both lives stay on the disks that hold them"
	if f.Fork.Own {
		consequence = "this member links with nobody, and answers 503 about keys; the writes of both lives stay on the disks that hold them"
	}
	return &Condition{"dots_used_twice", Critical, problem, consequence,
		"stop any clone; set aside the data folders of the side with fewer members, let those refill, and run depot salvage on the folders"}
}

func editsInDoubt(f Facts) *Condition {
	if len(f.Doubts) == 0 || f.Fork.Own {
		return nil
	}
	return &Condition{"edits_in_doubt", Critical, "this member has gone back in time, and no peer in reach can compare its last edits with those that the others hold",
		"it links with nobody, and answers 503 about keys, until it meets a neighbour that can, or is told what has happened",
		"bring its neighbours within reach; failing that, if only its disk went back, start it with --not-resumed=" + strings.Join(f.Doubts, ",") +
			"; if it was resumed from a snapshot of its memory, set its data folder aside, let it refill, and run depot salvage on the folder"}
}

func writesInEscrow(f Facts) *Condition {
	if len(f.Suspect) == 0 {
		return nil
	}
	return &Condition{"writes_in_escrow", Critical,
		"a machine has gone back in time, and removals that meant one of its writes may have taken another under the same dot",
		"what they took is kept in " + List(f.Suspect) + " in the data folder, and no replica may show it",
		"run depot salvage here, import what it lists and you want, and then delete that folder"}
}

func hashesAwaited(f Facts) *Condition {
	if len(f.Unjudged) == 0 {
		return nil
	}
	return &Condition{"hashes_awaited", Info,
		"no member in reach can confirm that the edits in " + List(f.Unjudged) + " are those that the cluster holds",
		"that folder stays, and takes room on the disk; nothing waits for it",
		"bring every member within reach; if they are, run depot salvage here, and remove that folder"}
}

func cloned(f Facts) *Condition {
	if !f.Cloned {
		return nil
	}
	return &Condition{"member_cloned", Critical, "another machine has written as this member since this one started",
		"peers cannot tell the two apart, and each stops answering whenever it hears of the other's writes",
		"move the clients off one, and stop it once its status has no unsent line"}
}
