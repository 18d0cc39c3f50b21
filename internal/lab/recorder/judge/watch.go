package judge

import (
	"depotledger.example/depot/internal/lab/recorder/record"
)

// checkEvent holds a watch's event to the earlier ones for its key since the last reset.
// An event may lag behind its member, so it owes nothing to what other calls have seen.
func (j *Judge) checkEvent(e *record.Entry) {
	j.Counts["check events of watches"]++
	if j.streams[e.Stream] == nil {
		j.streams[e.Stream] = newScope()
	}
	stream, key := j.streams[e.Stream], record.StoreKey(e.Docs, e.Key)
	shown := j.decode(key, e.Items[0], e)
	j.forgetAsideInWatch(e, key, shown)
	for _, v := range j.checkRecord(key, shown, e, []*knowledge{stream, nil}, nil) {
		stream.lacks(v, fact{why: "gone", evidence: e})
	}
	for v := range shown.versions {
		stream.has(v, fact{why: "shown", evidence: e})
		for _, s := range v.write.removes {
			if s.key == key && !s.doubtful {
				stream.lacks(s.version, fact{why: "shown", evidence: e, cause: v.write})
			}
		}
	}
}
