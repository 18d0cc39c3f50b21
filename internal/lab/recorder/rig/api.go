package rig

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

// An Answer has status 0 if there was none.
type Answer struct {
	Status  int
	Header  http.Header
	Body    []byte
	Problem struct {
		Code, Detail, Key string
		InDoubt           bool `json:"in_doubt"`
	}
}

// Call makes one request, and never repeats it.
func (c *Cluster) Call(p *Process, method, path string, body []byte, header map[string]string) Answer {
	return c.CallWithin(patience, p, method, path, body, header)
}

// CallWithin is Call with another limit.
func (c *Cluster) CallWithin(limit time.Duration, p *Process, method, path string, body []byte, header map[string]string) (a Answer) {
	if p == nil {
		a.Problem.Code = "no_answer"
		return a
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	resp, err := c.Open(ctx, p, method, path, body, header)
	if err == nil {
		defer resp.Body.Close()
		a.Body, err = io.ReadAll(resp.Body)
	}
	if err != nil {
		a.Problem.Code = "no_answer"
		if ctx.Err() != nil {
			a.Problem.Code = "timeout"
		}
		return a
	}
	a.Status, a.Header = resp.StatusCode, resp.Header
	if strings.Contains(resp.Header.Get("Content-Type"), "problem") {
		json.Unmarshal(a.Body, &a.Problem)
	}
	return a
}

// Open makes a request, and leaves its answer to be read. That may have no end, as a watch's has none.
func (c *Cluster) Open(ctx context.Context, p *Process, method, path string, body []byte, header map[string]string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, p.url+path, bytes.NewReader(body))
	Must(err)
	req.Header["authorization"] = []string{"Bearer " + cmp.Or(p.Member.token, c.token)}
	for name, value := range header {
		// In lower case, since net/http silently repeats a request that it sees has an Idempotency-Key.
		req.Header[strings.ToLower(name)] = []string{value}
	}
	return c.http.Do(req)
}

// Status is the part of /v1/status that is used.
type Status struct {
	State  string
	Format struct {
		InUse int `json:"in_use"`
	}
	Repair       Repair
	CatchUp      struct{ Kind string } `json:"catch_up"`
	ClockDigest  string                `json:"clock_digest"`
	Rounds       int                   `json:"gossip_rounds"`
	Received     int                   `json:"peer_bytes_received"`
	UnsentFiles  int                   `json:"unsent_files"`
	FilesShort   int                   `json:"files_short"`
	Edits        int                   `json:"edits_total"`
	Written      int                   `json:"edits_written"`
	Unsent       int                   `json:"unsent_edits"`
	Tombstones   int                   `json:"tombstones"`
	FullResyncs  int                   `json:"full_resyncs"`
	ConflictsLag float64               `json:"conflicts_lag_seconds"`
	Expired      []string
	WaitingFor   []string `json:"waiting_for"`
	Damage       struct{ Found, Ranges int }
	Scrub        struct{ Running bool }
	Conditions   []struct{ Code, Problem string }
	Edge         EdgeStatus
}

// Repair counts the gaps that a member has filled since its start.
type Repair struct {
	Replays     int
	StateDeltas int `json:"state_deltas"`
}

// Says reports whether the status has a condition.
func (s *Status) Says(code string) bool {
	return s != nil && slices.ContainsFunc(s.Conditions, func(c struct{ Code, Problem string }) bool { return c.Code == code })
}

// Status is nil if the member gives none.
func (c *Cluster) Status(m *Member) *Status {
	a := c.CallWithin(2*time.Second, m.Process.Load(), "GET", "/v1/status", nil, nil)
	s := new(Status)
	if a.Status != 200 || json.Unmarshal(a.Body, s) != nil {
		return nil
	}
	return s
}
