package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/salvage"
)

var jsonLinesType = []string{"application/jsonl"}

// progressEvery spaces out the lines that show a salvage to be alive.
const progressEvery = time.Second

// salvageBytesMax lets a request name every member's folder, as the salvage after a give-up must.
const salvageBytesMax = 1 << 20

func (c adminCall) salvage() error {
	var req node.SalvageRequest
	if err := c.readJSON(salvageBytesMax, &req); err != nil {
		return err
	}
	ctx, cancel := admission.UntilStop(c.r)
	defer cancel()
	s := &salvageStream{call: c.call}
	report, err := c.node.Salvage(ctx, req, s)
	if err != nil && s.out == nil {
		return err
	}
	c.audit("ran a salvage", "folders", req.Folders, "dry_run", req.DryRun,
		"written", report.Written, "listed", report.Listed, "error", err)
	if err == nil {
		s.event("report", struct {
			salvage.Report
			Damaged []keyRange `json:"damaged,omitempty"`
		}{report, keyRanges(report.Damaged)})
	} else if p, known := problemOf(err); known {
		s.event("problem", p)
	} else { // only the operator may ask, so it may name files
		p, _ = problemOf(internalError.with("%v", err))
		s.event("problem", p)
	}
	s.out.end()
	return nil
}

// A salvageStream sends what a salvage does, as one JSON object a line. It begins the answer only
// once there is something to say, so that a request which is refused gets a plain problem.
type salvageStream struct {
	call *call
	out  *answer
	sent time.Time // the last progress
}

func (s *salvageStream) open(name string) *answer {
	if s.out == nil {
		s.call.w.Header().Set("X-Accel-Buffering", "no")
		s.out = s.call.begin(http.StatusOK, jsonLinesType)
		s.out.endless = true
	}
	return s.out.raw("{").quote(name).raw(":")
}

func (s *salvageStream) event(name string, v any) {
	encoded, _ := json.Marshal(v) // each has a JSON form
	s.open(name).raw(string(encoded)).raw("}\n").flush()
}

// Progress implements salvage.Observer.
func (s *salvageStream) Progress(p salvage.Progress) error {
	if time.Since(s.sent) < progressEvery {
		return nil
	}
	s.sent = time.Now()
	s.event("progress", p)
	return errors.Join(s.out.err, s.call.authenticate())
}

// List implements salvage.Observer.
func (s *salvageStream) List(line salvage.Line) error {
	a := s.open("listed").raw(`{"key":`).quote(line.Key)
	if line.Value != nil && line.Document {
		a.raw(`,"doc":`).json(line.Value)
	} else if line.Value != nil {
		a.value(line.Value)
	}
	if line.MayBeDeleted {
		a.raw(`,"may_be_deleted":true`)
	}
	a.raw(`,"note":`).quote(line.Note).raw("}}\n").spill()
	return a.err
}
