package client

import (
	"context"
	"net/http"
	"time"
)

// ErrOverdue refuses a patch to a document that an [Expiry] is about to delete. Delete it, and write it again whole.
const ErrOverdue Code = "overdue"

// overdueShown is how many keys a count names.
const overdueShown = 20

// An Expiry deletes the documents under a prefix once the time in one of their fields is more than a grace ago.
type Expiry struct {
	Name   string `json:"name,omitempty"`
	Prefix string `json:"prefix"`
	// Field is a JSON Pointer, such as "/expires", to a time of RFC 3339.
	Field string `json:"field"`
	// Grace is a time such as "12h". Empty means "7d", but an expiry that is put again keeps its own.
	Grace string `json:"grace,omitempty"`
	// By names the members that may do the deleting, of which the first in reach does. Empty means the one that is called.
	By []string `json:"by,omitempty"`
}

// An ExpiryStatus is an expiry, and what is becoming of it.
type ExpiryStatus struct {
	Expiry
	State      string   `json:"state"` // "resting", "sweeping", "waiting" or "paused"
	Sweeper    string   `json:"sweeper,omitempty"`
	WaitingFor []string `json:"waiting_for,omitempty"`
	// Problem says why it is paused, or why the last sweep ended early. Late says why it deletes much later than it might.
	Problem string `json:"problem,omitempty"`
	Late    string `json:"late,omitempty"`
	// Deleted counts documents since the sweeper started or took over.
	Deleted int64 `json:"deleted"`
	// Cutoff is the time before which a document's patches are refused. Swept is when the last whole sweep ended.
	Cutoff *time.Time `json:"cutoff,omitempty"`
	Swept  *time.Time `json:"swept,omitempty"`
}

// An OverdueCount says what an expiry would make of its documents.
type OverdueCount struct {
	// Cutoff is the member's time, less the grace.
	Cutoff    time.Time `json:"cutoff"`
	Documents int64     `json:"documents"`
	// Overdue would be deleted. Sealed would be too, but for their seals. Undated have no time in the field.
	Overdue int64    `json:"overdue"`
	Sealed  int64    `json:"sealed"`
	Undated int64    `json:"undated"`
	Keys    []string `json:"keys"` // up to 20 of the overdue
}

// PutExpiry declares an expiry, which begins to delete at once. It needs the admin right, as do the other calls about them.
func (c *Client) PutExpiry(ctx context.Context, e Expiry) (Expiry, error) {
	name := e.Name
	e.Name = ""
	return putDeclared(ctx, c, "expiries", name, e)
}

// Expiries lists them by name.
func (c *Client) Expiries(ctx context.Context) ([]ExpiryStatus, error) {
	return listDeclared[ExpiryStatus](ctx, c, "expiries")
}

// DeleteExpiry ends an expiry, and its refusal of patches.
func (c *Client) DeleteExpiry(ctx context.Context, name string) error {
	return c.deleteDeclared(ctx, "expiries", name)
}

// CountOverdue reads every document under an expiry's prefix, and changes nothing. The expiry need not be declared.
func (c *Client) CountOverdue(ctx context.Context, e Expiry) (OverdueCount, error) {
	all := OverdueCount{Keys: []string{}}
	for after := ""; ; {
		var page struct {
			OverdueCount
			Next string `json:"next"`
		}
		body := map[string]string{"prefix": e.Prefix, "field": e.Field, "grace": e.Grace, "after": after}
		req, err := jsonCall(http.MethodPost, "/v1/overdue", body)
		if req.harmless = true; err == nil {
			err = c.do(ctx, req, &page)
		}
		if err != nil {
			return OverdueCount{}, err
		}
		all.Cutoff, all.Documents, all.Overdue = page.Cutoff, all.Documents+page.Documents, all.Overdue+page.Overdue
		all.Sealed, all.Undated = all.Sealed+page.Sealed, all.Undated+page.Undated
		all.Keys = append(all.Keys, page.Keys[:min(len(page.Keys), overdueShown-len(all.Keys))]...)
		if after = page.Next; after == "" {
			return all, nil
		}
	}
}
