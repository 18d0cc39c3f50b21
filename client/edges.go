package client

import "context"

// An Edge is a small site or a tablet, as its parent last described it.
type Edge struct {
	Name      string   `json:"name"`
	Parent    string   `json:"parent"`
	Prefixes  []string `json:"prefixes"`
	Connected bool     `json:"connected"`
	// Unknown says that the member cannot reach a parent which the edge may be calling. It is then not Connected.
	Unknown bool `json:"unknown,omitempty"`
	// LagSeconds is how old its records may be. While it is not connected, that grows, and the rest is as it last said.
	LagSeconds          float64 `json:"lag_seconds"`
	UnsentWrites        int     `json:"unsent_writes"`
	OldestUnsentSeconds float64 `json:"oldest_unsent_seconds"`
	Waiting             string  `json:"waiting,omitempty"` // why its writes wait
}

// Edges lists the edges of the whole cluster.
func (c *Client) Edges(ctx context.Context) ([]Edge, error) {
	var answer struct {
		Edges []Edge `json:"edges"`
	}
	err := c.get(ctx, "/v1/edges", &answer)
	return answer.Edges, err
}
