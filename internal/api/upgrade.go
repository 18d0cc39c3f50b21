package api

import (
	"net/http"

	"depotledger.example/depot/internal/format"
)

func (c adminCall) upgrade() error {
	var request struct {
		Without []string `json:"without"`
	}
	if err := c.readJSON(adminBytesMax, &request); err != nil {
		return err
	} else if err := c.node.Upgrade(request.Without); err != nil {
		return err
	}
	c.audit("raised the cluster's level", "to", format.Current, "without", request.Without)
	c.sendJSON(http.StatusOK, jsonType, map[string]int{"level": format.Current})
	return nil
}
