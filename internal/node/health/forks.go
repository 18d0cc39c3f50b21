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

func hashesAwaited(f Facts) *Condition {
	switch {
	case len(f.Keepers) > 0:
		return &Condition{"hashes_awaited", Warning, "no member in reach can tell whether this member and a peer mean the same edits by their dots, and " + List(f.Keepers) + " may know",
			"this member takes no state delta from that peer, which could lose writes if a machine was resumed from a snapshot of its memory",
			"bring them within reach; if no machine was resumed, run depot member excuse against this member"}
	case len(f.UnjudgedLogs) > 0:
		return &Condition{"hashes_awaited", Info, "no member in reach can confirm that the edits in " + List(f.UnjudgedLogs) + " are those that the cluster holds",
			"that log stays, and takes room on the disk",
			"bring every member within reach; if they are, run depot salvage here, and remove that folder"}
	}
	return nil
}

func cloned(f Facts) *Condition {
	if !f.Cloned {
		return nil
	}
	return &Condition{"member_cloned", Critical, "another machine has written as this member since this one started",
		"peers cannot tell the two apart, and each stops answering whenever it hears of the other's writes",
		"move the clients off one, and stop it once its status has no unsent line"}
}
