//go:build linux

package demo

import (
	"context"
	"encoding/json"
)

// Two orders. The user can cut a depot's link, edit the open one there and seal it at another, and so amend it.
const (
	SealedKey = "work-order/1"
	OpenKey   = "work-order/2"
)

func (c crews) stockOrders(ctx context.Context) error {
	york := c.depots[0]
	closed := json.RawMessage(`{"wagon":"wagon/7","task":"turn the wheels","tread_mm":31,"status":"closed"}`)
	if _, err := york.Seal(ctx, SealedKey, closed, ""); err != nil {
		return err
	}
	_, err := york.Patch(ctx, OpenKey, json.RawMessage(`{"wagon":"wagon/12","task":"gauge the wheels","tread_mm":31,"status":"open"}`), "")
	return err
}
