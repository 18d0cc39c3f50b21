package health

import (
	"fmt"
	"time"
)

// Files is how a member stands with the files' bytes.
type Files struct {
	Unsent, Short FileBacklog
	NoRoom        bool
}

// A FileBacklog counts some files. Waited is the longest that one which cannot move has waited, and Why says why.
type FileBacklog struct {
	Count  int64
	Waited time.Duration
	Why    string
}

// filesWaitMax is well beyond a keeper's restart.
const filesWaitMax = 5 * time.Minute

func filesUnsent(f Facts) *Condition {
	unsent := f.Files.Unsent
	if unsent.Waited < filesWaitMax && !(f.Leaving && unsent.Why != "") {
		return nil
	}
	consequence := "this member keeps them, and their bytes may be on its disk alone"
	if f.Leaving {
		consequence += "; its removal waits for them"
	}
	return &Condition{"files_unsent", Warning,
		fmt.Sprintf("files have yet to reach their keepers (%d), one for %s: %s", unsent.Count, rough(unsent.Waited), unsent.Why),
		consequence, "bring the keepers back, or declare others with depot keepers set; depot file held unsent lists the files"}
}

func filesShort(f Facts) *Condition {
	short := f.Files.Short
	if short.Waited < filesWaitMax {
		return nil
	}
	return &Condition{"files_short", Warning,
		fmt.Sprintf("files that are to be held here are lacking (%d), one for %s: %s", short.Count, rough(short.Waited), short.Why),
		"they have fewer copies than were declared, and a read may get 503 file_unavailable",
		"depot file held short lists them; if their only disk is lost, run depot file restore --from BACKUP, or delete them"}
}

func filesNoRoom(f Facts) *Condition {
	if !f.Files.NoRoom || f.DiskFull {
		return nil
	}
	return &Condition{"files_no_room", Warning, "the disk has no room for files, since what is left is kept for edits",
		"this member refuses to save files, and takes none as a keeper; edits go on",
		"free some space, declare more keepers, or shorten keep_deleted"}
}

// EdgeFiles returns the conditions of an edge's files.
func EdgeFiles(f Files, diskFull bool) (conditions []Condition) {
	add := func(c *Condition, consequence, action string) {
		if c != nil {
			c.Consequence, c.Action = consequence, action
			conditions = append(conditions, *c)
		}
	}
	facts := Facts{Files: f, DiskFull: diskFull}
	add(filesNoRoom(facts), "this edge refuses to save files; edits go on", "free some space, or let its unsent files leave")
	add(filesUnsent(facts), "this edge keeps them, and their bytes may be on its disk alone",
		"restore the link, or bring the keepers back; depot edge outbox --export saves the files")
	add(filesShort(facts), "a read of one needs a link, and may get 503 file_unavailable", "restore the link, or bring the keepers back")
	return conditions
}
