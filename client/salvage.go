package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
)

// A SalvageRequest says what a replica is to salvage. The logs that it has set aside itself are always included.
type SalvageRequest struct {
	// Folders are data folders that have been set aside. They are at the replica's machine, beside its own, and are named
	// from there.
	Folders []string `json:"folders,omitempty"`
	// Forked names members all of whose edits are in doubt.
	Forked []string `json:"forked,omitempty"`
	DryRun bool     `json:"dry_run,omitempty"`
	// Force goes on without the members that are out of reach. A value that one of them has deleted may then come back.
	Force bool `json:"force,omitempty"`
}

// SalvageProgress is what a salvage is doing: "reading", "waiting", "comparing" or "writing".
type SalvageProgress struct {
	Step       string   `json:"step"`
	WaitingFor []string `json:"waiting_for"`
	Keys       int64    `json:"keys"`
}

// A SalvageReport counts the keys that a salvage has compared, written and listed.
type SalvageReport struct {
	Compared int64 `json:"compared"`
	Written  int64 `json:"written"`
	Listed   int64 `json:"listed"`
	// Lost counts the edits that the logs are known to have held, and that are now nowhere.
	Lost   int64    `json:"lost"`
	Forked []string `json:"forked,omitempty"`
	// Damaged are the keys that some folder could not read, and that may have lost writes.
	Damaged  []KeyRange `json:"damaged,omitempty"`
	Warnings []string   `json:"warnings,omitempty"`
}

// Salvage has the replica enter what some folders have and the cluster lacks. It writes to list a line of JSON for
// each value that is in doubt, and calls progress about once a second. It is safe to call again after any error. It
// needs admin rights.
func (c *Client) Salvage(
	ctx context.Context, what SalvageRequest, list io.Writer, progress func(SalvageProgress),
) (SalvageReport, error) {
	req, err := jsonCall(http.MethodPost, "/v1/salvage", what)
	if err != nil {
		return SalvageReport{}, err
	}
	resp, err := c.send(ctx, req)
	if err != nil {
		return SalvageReport{}, err
	}
	defer resp.Body.Close()
	for events := json.NewDecoder(resp.Body); err == nil; {
		var event struct {
			Progress *SalvageProgress
			Listed   json.RawMessage
			Report   *SalvageReport
			Problem  *Error
		}
		switch err = events.Decode(&event); {
		case errors.Is(err, io.EOF):
			err = noAnswer{io.ErrUnexpectedEOF}
		case err != nil:
			err = noAnswer{err}
		case event.Report != nil:
			return *event.Report, nil
		case event.Problem != nil:
			err = event.Problem
		case event.Listed != nil:
			_, err = list.Write(append(event.Listed, '\n'))
		case event.Progress != nil:
			progress(*event.Progress)
		}
	}
	return SalvageReport{}, err
}
