package api

import (
	_ "embed"
	"net/http"
)

//go:embed openapi.json
var openAPIDocument []byte

func (c *call) status() error {
	c.sendJSON(http.StatusOK, jsonType, c.backend.StatusDocument())
	return nil
}

// memberBytes is about what one member takes in a list that is being sent.
const memberBytes = 512

func (c *call) members() error {
	members := c.backend.Members()
	if err := c.holdAnswer(memberBytes * len(members)); err != nil {
		return err
	}
	c.sendJSON(http.StatusOK, jsonType, map[string]any{"members": members})
	return nil
}

func (c *call) healthz() error {
	c.sendJSON(http.StatusOK, jsonType, map[string]string{"state": "running"})
	return nil
}

func (c *call) readyz() error {
	if !c.backend.Ready() {
		return syncing.with("this member is catching up, or has been removed; /v1/status says which")
	}
	c.sendJSON(http.StatusOK, jsonType, map[string]string{"state": "ready"})
	return nil
}

func (c *call) scrape() error {
	c.metrics.ServeHTTP(c.w, c.r)
	return nil
}

func (c *call) openAPI() error {
	c.setType(jsonType)
	c.w.Write(openAPIDocument)
	return nil
}
