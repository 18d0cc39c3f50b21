package judge

import (
	"fmt"
	"maps"
	"slices"

	"depotledger.example/depot/internal/lab/recorder/record"
)

// A copiesClaim is an answer's count of copies, and the reads that lacked its write, by life.
type copiesClaim struct {
	version *version
	answer  *record.Entry
	lacking map[int]*record.Entry
}

// checkCopies disproves a count of copies by the disks that are later seen to lack the write.
func (j *Judge) checkCopies(key string, s showing, e *record.Entry) {
	for _, c := range j.claims[key] {
		v := c.version
		if s.versions[v] || slices.Contains(s.unread, v.field) || j.lives[e.Life].born.End > c.answer.End ||
			j.lossOf(v.write, key, e.End) != nil || j.accounted(v, s, e.End, map[*version]bool{}) {
			continue
		}
		c.lacking[e.Life] = e
		j.checkClaim(c)
	}
}

func (j *Judge) checkClaim(c *copiesClaim) {
	v, disks := c.version, 0
	for number, life := range j.lives {
		if !life.isEdge() && life.born.End < c.answer.End && life.died > v.write.first.Start && c.lacking[number] == nil {
			disks++
		}
	}
	if disks < c.answer.Copies {
		text := fmt.Sprintf("%s was said to be on %d disks, and at most %d can have had it", v, c.answer.Copies, disks)
		j.fail("D15 B19", "too-many-copies", "", v.name, text, append([]*record.Entry{c.answer}, slices.Collect(maps.Values(c.lacking))...)...)
	}
}
