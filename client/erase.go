package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

const (
	erasuresPath = "/v1/erasures"
	// eraseWait is how long a member may take to ask all the others, and to delete.
	eraseWait = 2 * time.Minute
)

// An EraseScope is one key, or else all that have a prefix. It takes in values, documents, seals and files.
type EraseScope struct {
	Key    string `json:"key,omitempty"`
	Prefix string `json:"prefix,omitempty"`
}

// An EraseRequest asks for an erasure.
type EraseRequest struct {
	EraseScope
	// Apply erases. It is off, so that the records are only counted, since nothing undoes an erasure. Turn it on
	// once the count looks right. See journal/switches.md.
	Apply bool `json:"apply"`
	// AtMost is needed to erase a prefix. If that has more live records, the error is ErrConflict, and nothing is erased.
	AtMost *int `json:"at_most,omitempty"`
}

// Erased says what an erasure has deleted, or would.
type Erased struct {
	Applied bool     `json:"applied"`
	Records int      `json:"records"`
	Keys    []string `json:"keys"` // up to 20 of them
	// Unheard names the members that may have earlier edits. Erase again when they are back.
	Unheard []string `json:"unheard"`
}

// An Erasure says where the erased bytes may still be.
type Erasure struct {
	EraseScope
	Author string    `json:"author"`
	Time   time.Time `json:"time"`
	Done   bool      `json:"done"` // every site is clear
	// Passing says that some finding should end with no help, so it is worth asking again.
	Passing bool          `json:"passing"`
	Sites   []ErasureSite `json:"sites"`
	// Later are up to 20 keys that are live, by edits that the erasure had not seen.
	Later      []string `json:"later"`
	NotCovered []string `json:"not_covered"`
}

// An ErasureSite is a member or an edge.
type ErasureSite struct {
	Name     string           `json:"name"`
	Edge     bool             `json:"edge"`
	State    string           `json:"state"` // "clear", "holds" or "may_hold"
	Findings []ErasureFinding `json:"findings"`
}

// An ErasureFinding is one reason why a site is not clear.
type ErasureFinding struct {
	Place   string `json:"place"`
	Detail  string `json:"detail"`
	Sure    bool   `json:"sure"`    // the bytes have been seen there
	Passing bool   `json:"passing"` // it should end with no help
}

// Erase deletes a key or a prefix for good, and has every member take it off its disk. It needs the admin right.
// If it fails midway, call it again.
func (c *Client) Erase(ctx context.Context, r EraseRequest) (erased Erased, _ error) {
	req, err := jsonCall(http.MethodPost, erasuresPath, r)
	if req.harmless, req.wait = !r.Apply, eraseWait; err == nil {
		err = c.do(ctx, req, &erased)
	}
	return erased, err
}

// Erasure asks every member about the last erasure of just that scope.
func (c *Client) Erasure(ctx context.Context, scope EraseScope) (erasure Erasure, _ error) {
	query := url.Values{}
	if scope.Key != "" {
		query.Set("key", scope.Key)
	}
	if scope.Prefix != "" {
		query.Set("prefix", scope.Prefix)
	}
	err := c.do(ctx, call{method: http.MethodGet, path: erasuresPath + "?" + query.Encode(), wait: eraseWait}, &erasure)
	return erasure, err
}
