package api

import (
	_ "embed"
	"net/http"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
)

//go:embed openapi.json
var openAPIDocument []byte

// setPresentSession gives an answer that has read no record here a session all the same, if the site serves reads.
func (c *call) setPresentSession() {
	if _, at, err := c.backend.GetMany(c.deadlines.next(), replica.Session{}, nil); err == nil {
		c.setSession(at)
	}
}

func (c *call) status() error {
	q := c.query()
	wantsSession := q.flag("session")
	if q.err != nil {
		return q.err
	}
	if wantsSession { // by which a client that may not read can mark its first write
		c.setPresentSession()
	}
	document := c.backend.StatusDocument()
	switch status := document.(type) {
	case node.Status:
		status.Cluster = c.cluster
		document = status
	case edgeStatus: // its prefixes can name keys
		status.Cluster = c.cluster
		status.Edge.Prefixes = append([]string{}, c.access.Keys(token.Read).Meet(status.Edge.Prefixes)...)
		document = status
	}
	c.sendJSON(http.StatusOK, jsonType, document)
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
