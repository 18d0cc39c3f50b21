package client

import (
	"context"
	"net/http"
)

// Damage counts the damage to a replica's store and log.
type Damage struct {
	Found         int64 `json:"found"`  // files, blocks and records
	Ranges        int   `json:"ranges"` // of keys that are waiting for a good copy now
	RepairedParts int64 `json:"repaired_parts"`
	RepairBytes   int64 `json:"repair_bytes"`
}

// Scrub is the state of a replica's search for damage.
type Scrub struct {
	Running    bool    `json:"running"`
	Passes     int64   `json:"passes"`
	BytesRead  int64   `json:"bytes_read"`
	AgeSeconds float64 `json:"age_seconds"` // since a pass last ended
}

// A KeyRange is the keys from one up to but not including another. An empty To has no end.
type KeyRange struct {
	From string `json:"from"`
	To   string `json:"to"`
}

type keyRanges struct {
	Ranges []KeyRange `json:"ranges"`
}

// StartScrub makes the replica read all that it has stored. Its status says
// that a scrub is running until that is done. It needs admin rights.
func (c *Client) StartScrub(ctx context.Context) error {
	return c.do(ctx, call{method: http.MethodPost, path: "/v1/scrub"}, nil)
}

// Damaged lists the keys that answer ErrDamaged at this replica. It needs admin rights.
func (c *Client) Damaged(ctx context.Context) ([]KeyRange, error) {
	var answer keyRanges
	err := c.get(ctx, "/v1/damage", &answer)
	return answer.Ranges, err
}
