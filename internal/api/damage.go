package api

import (
	"net/http"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/storage/store"
)

func (c adminCall) scrub() error {
	c.node.Scrub()
	c.audit("began a scrub")
	c.sendJSON(http.StatusAccepted, jsonType, c.node.Status().Scrub)
	return nil
}

func (c adminCall) listDamage() error {
	lost := c.node.Replica().Damage().Losses().Ranges()
	c.sendJSON(http.StatusOK, jsonType, map[string]any{"ranges": keyRanges(c.node.Damaged()), "lost": keyRanges(lost)})
	return nil
}

// acceptLoss asks every member, so it takes as long as it needs.
func (c adminCall) acceptLoss() error {
	ctx, cancel := admission.UntilStop(c.r)
	defer cancel()
	lost, err := c.node.AcceptLoss(ctx)
	if len(lost) > 0 {
		c.audit("accepted the loss of damaged records", "ranges", len(lost))
	}
	if err == nil {
		c.sendJSON(http.StatusOK, jsonType, map[string]any{"ranges": keyRanges(lost)})
	}
	return err
}

type keyRange struct {
	From string `json:"from"`
	To   string `json:"to"`
}

func keyRanges(ranges []store.Range) []keyRange {
	listed := make([]keyRange, len(ranges))
	for i, r := range ranges {
		listed[i] = keyRange(r)
	}
	return listed
}
