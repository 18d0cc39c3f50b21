package health

import "fmt"

// Archive is what is wrong with a member's archive.
type Archive struct {
	Stalled  string // why
	GapEdits uint64
	// Left says that the member is no longer an archive, and still has the files.
	Left bool
}

func archiving(f Facts) *Condition {
	switch {
	case f.Archive.Stalled != "":
		return &Condition{"archive_stalled", Critical, "this member's archive has stopped, since " + f.Archive.Stalled,
			"it keeps no new edits; their authors hold them for it, within --log-limit, and the other archives go on",
			"free some space, shorten --keep with depot archive set, or check the disk; its gaps are then filled"}
	case f.Archive.Left:
		return &Condition{"archive_left", Info,
			"this member is no longer an archive, and still has the folder archive beside its data",
			"nothing trims that, so it keeps its room, and values that have since been deleted",
			"delete the folder, or declare this member an archive again"}
	case f.Archive.GapEdits > 0:
		return &Condition{"archive_gaps", Info, fmt.Sprintf("this member's archive lacks %d edits", f.Archive.GapEdits),
			"each answer about the past names the gaps that may affect it",
			"bring every member within reach; a gap that no member can fill stays until it is older than --keep"}
	}
	return nil
}
