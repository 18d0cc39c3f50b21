package kv

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
)

// earlierTag comes before a fingerprint that release 1.x stored, and so makes it longer than any of this release's.
const earlierTag = "1.x"

var errEarlierRequest = fmt.Errorf("%w: that key was used before the upgrade, perhaps for another request", engine.ErrOutcomeUnknown)

// isEarlier reports whether a stored fingerprint is of a migrated record. Those that release 2.0 migrated have none.
func isEarlier(stored []byte) bool { return len(stored) != len(Request{}.Fingerprint) }

// repeatsEarlier compares req with a migrated record, by hashing it as release 1.x did.
func (req *Request) repeatsEarlier(stored []byte) bool {
	hash := sha256.New()
	for _, op := range req.Ops {
		if p := op.If; p != nil {
			fmt.Fprintf(hash, "if %t %t %x", p.Exists, p.Tags == nil, p.Tags)
		}
		kind := byte('p')
		if len(op.Context.Seen) > 0 {
			return false
		} else if op.Delete {
			kind = 'd'
		} else if op.Blind {
			kind = 'b'
		}
		seen := op.OldContext
		if seen == nil {
			seen = []byte{0} // an empty context
		}
		hash.Write(codec.AppendUint(append(codec.AppendBytes([]byte{kind}, op.Key), seen...), len(op.Value)))
		hash.Write(op.Value)
	}
	return bytes.Equal(stored, hash.Sum([]byte(earlierTag))[:len(earlierTag)+len(req.Fingerprint)])
}
