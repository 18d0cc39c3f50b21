package health

import "time"

// indexLagMax is well beyond what a restart or an install costs, and beyond what a query waits for.
const indexLagMax = time.Minute

func indexFailing(f Facts) *Condition {
	if len(f.FailingIndexes) == 0 || f.Failure != nil || f.DiskFull {
		return nil // the disk's condition says as much
	}
	return &Condition{"index_failing", Warning, "this member cannot save or read its index " + List(f.FailingIndexes) + "; the member's log has the error",
		"queries that need it may get 503 index_building; no record is lost, and reads and writes go on",
		"check the disk, and the folder data/indexes; the member keeps trying, and builds a damaged index again"}
}

func indexBehind(f Facts) *Condition {
	if f.IndexLag < indexLagMax || f.Failure != nil || f.DiskFull {
		return nil
	}
	return &Condition{"index_behind", Warning, "the indexes last had every edit " + rough(f.IndexLag) + " ago",
		"queries get 503 index_building; if the log drops edits that the indexes lack, they are built again",
		"give this member more processor time or a faster disk, or delete an index that is not needed"}
}
