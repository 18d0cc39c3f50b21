package client

import (
	"context"
	"io"
	"net/http"
)

// A Member is a declared member, as the replica that was asked sees it.
type Member struct {
	Name    string `json:"name"`
	ID      uint32 `json:"id"`
	Address string `json:"address"`
	// State is "current", "behind", "away", "expired", "leaving" or "removed".
	State              string  `json:"state"`
	Self               bool    `json:"self"`
	Neighbour          bool    `json:"neighbour"`
	Hops               int     `json:"hops"`
	BehindEdits        int64   `json:"behind_edits"`
	HoldingBackSeconds float64 `json:"holding_back_seconds"`
	// UnreachableSeconds is how long there has been no route to it, or 0.
	UnreachableSeconds float64 `json:"unreachable_seconds,omitempty"`
	// Version and Level are as of its last report, and zero until it has made one.
	Version string `json:"version,omitempty"`
	Level   int    `json:"level,omitempty"`
}

// Members lists the cluster.
func (c *Client) Members(ctx context.Context) ([]Member, error) {
	var answer struct {
		Members []Member `json:"members"`
	}
	err := c.get(ctx, "/v1/members", &answer)
	return answer.Members, err
}

// AddMember declares a member whose identity the authority has issued. It needs
// admin rights.
func (c *Client) AddMember(ctx context.Context, name string, id uint32, address string) error {
	return c.sendJSON(ctx, http.MethodPost, "/v1/members", map[string]any{"name": name, "id": id, "address": address})
}

// SetAddress changes the host:port at which peers call a member. It needs admin rights.
func (c *Client) SetAddress(ctx context.Context, name, address string) error {
	path, err := memberPath(name)
	if err != nil {
		return err
	}
	return c.sendJSON(ctx, http.MethodPatch, path, map[string]any{"address": address})
}

// Excuse lets a member with a new or old disk answer without word from the named members. It may then
// lack edits that only they hold, even ones that it has confirmed, until they are back. It needs admin rights.
func (c *Client) Excuse(ctx context.Context, names ...string) error {
	return c.sendJSON(ctx, http.MethodPost, "/v1/excuse", map[string]any{"members": names, "accept_stale_data": true})
}

// Upgrade raises the cluster to the level of the replica's release, for good, and returns that level. It fails with
// [ErrConflict] until every member has reported that release, apart from those named. It needs admin rights.
func (c *Client) Upgrade(ctx context.Context, without ...string) (level int, err error) {
	req, err := jsonCall(http.MethodPost, "/v1/upgrade", map[string]any{"without": append([]string{}, without...)})
	if err != nil {
		return 0, err
	}
	var answer struct{ Level int }
	err = c.do(ctx, req, &answer)
	return answer.Level, err
}

// RemoveMember starts or continues a member's removal: call it until removed is
// true. The member first hands over its edits, unless force is set, which
// strands those that it alone holds. It needs admin rights.
func (c *Client) RemoveMember(ctx context.Context, name string, force bool) (removed bool, err error) {
	if force {
		return c.removeMember(ctx, name, "?force=true")
	}
	return c.removeMember(ctx, name, "")
}

// ReopenRemoval is a first [Client.RemoveMember] for a removed member that says it holds more edits.
// It lets whoever has that member's key in again, to hand them over.
func (c *Client) ReopenRemoval(ctx context.Context, name string) (removed bool, err error) {
	return c.removeMember(ctx, name, "?reopen=true")
}

func (c *Client) removeMember(ctx context.Context, name, query string) (removed bool, err error) {
	path, err := memberPath(name)
	if err != nil {
		return false, err
	}
	path += query
	var answer struct {
		State string `json:"state"`
	}
	err = c.do(ctx, call{method: http.MethodDelete, path: path}, &answer)
	return answer.State == "removed", err
}

// RevokeToken revokes the token with that id at every replica, as the
// revocation spreads. It needs admin rights.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	return c.sendJSON(ctx, http.MethodPost, "/v1/revocations", map[string]any{"id": id})
}

// Revocations returns the ids of the tokens that the replica knows to be revoked. It needs admin rights.
func (c *Client) Revocations(ctx context.Context) ([]string, error) {
	var answer struct {
		IDs []string `json:"ids"`
	}
	err := c.get(ctx, "/v1/revocations", &answer)
	return answer.IDs, err
}

// Backup writes a consistent copy of the replica to w, as a tar stream, in one
// attempt. It needs admin rights.
func (c *Client) Backup(ctx context.Context, w io.Writer) (written int64, err error) {
	resp, err := c.send(ctx, call{method: http.MethodGet, path: "/v1/backup"})
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	return copyBackup(w, resp.Body)
}

func (c *Client) sendJSON(ctx context.Context, method, path string, body any) error {
	req, err := jsonCall(method, path, body)
	if err != nil {
		return err
	}
	return c.do(ctx, req, nil)
}
