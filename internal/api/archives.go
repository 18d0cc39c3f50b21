package api

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/archive"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/system/declared"
)

const (
	archivesPath = "/v1/archives"
	// archivesBytesMax has room for the most prefixes, if they are short.
	archivesBytesMax = 32 << 10

	day = 24 * time.Hour
	// keepDaysMax is a century, which a time.Duration holds.
	keepDaysMax = 36_500
)

// archivesBody is the declaration as clients see it. A PUT takes the same form, so that what was read can be sent back.
type archivesBody struct {
	Members  []string        `json:"members"`
	Prefixes []string        `json:"prefixes"`
	Keep     string          `json:"keep,omitempty"`
	Archives []archiveStatus `json:"archives"`
}

type archiveStatus struct {
	Member   string    `json:"member"`
	State    string    `json:"state"`
	Problem  string    `json:"problem,omitempty"`
	Begins   time.Time `json:"begins,omitzero"`
	Bytes    int64     `json:"bytes"`
	GapEdits uint64    `json:"gap_edits"`
}

// parseKeep reads a number of days, such as 90d, or a time such as 12h.
func parseKeep(text string) (time.Duration, error) {
	if text == "" {
		return archive.KeepDefault, nil
	} else if days, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil &&
		strings.HasSuffix(text, "d") && days <= keepDaysMax {
		return time.Duration(days) * day, nil
	} else if keep, err := time.ParseDuration(text); err == nil {
		return keep, nil
	}
	return 0, badRequest.with("keep must be a time such as 90d or 12h, of at most %dd", keepDaysMax)
}

func spellKeep(keep time.Duration) string {
	if keep%day == 0 {
		return strconv.Itoa(int(keep/day)) + "d"
	}
	return keep.String()
}

func (c adminCall) getArchives() error {
	after, err := c.session()
	if err != nil {
		return err
	}
	return c.showArchives(after, false)
}

func (c adminCall) showArchives(after replica.Session, begun bool) error {
	archives, err := c.node.Archives(after)
	if err != nil {
		return err
	}
	var statuses []archive.Status
	c.pace.Wait(func() { statuses = archives.Statuses(c.r.Context(), begun) })
	body := archivesBody{Members: []string{}, Prefixes: []string{}, Archives: []archiveStatus{}}
	if d := archives.Declaration(); len(statuses) > 0 {
		body.Prefixes, body.Keep = d.Prefixes, spellKeep(d.Keep)
	}
	for _, s := range statuses {
		name := c.node.MemberName(s.Member)
		body.Members = append(body.Members, name)
		body.Archives = append(body.Archives, archiveStatus{name, s.State, s.Problem, s.Begins, s.Bytes, s.GapEdits})
	}
	c.setPresentSession()
	c.sendJSON(http.StatusOK, jsonType, body)
	return nil
}

func (c adminCall) putArchives() error {
	var body archivesBody
	if err := c.readJSON(archivesBytesMax, &body); err != nil {
		return err
	} else if len(body.Members) == 0 {
		return badRequest.with("members must name at least one; DELETE ends the archives")
	} else if body.Prefixes == nil {
		body.Prefixes = []string{""}
	}
	keep, err := parseKeep(body.Keep)
	for _, prefix := range body.Prefixes {
		err = cmp.Or(err, checkSpelling("a prefix", prefix))
	}
	if err != nil {
		return err
	}
	at, err := c.declareArchives(body.Members, keyset.Of(body.Prefixes...), keep)
	if err != nil {
		return err
	}
	c.audit("declared the archives", "members", body.Members, "prefixes", body.Prefixes, "keep", spellKeep(keep))
	return c.showArchives(at, true)
}

func (c adminCall) deleteArchives() error {
	at, err := c.declareArchives(nil, nil, 0)
	if err != nil && !errors.Is(err, declared.ErrNotDeclared) { // so that it can be sent again
		return err
	}
	c.audit("ended the archives")
	return c.showArchives(at, false)
}

func (c adminCall) declareArchives(members []string, prefixes keyset.Set, keep time.Duration) (replica.Session, error) {
	after, err := c.session()
	if err = cmp.Or(err, c.authenticate()); err != nil { // a slow body can take long
		return after, err
	}
	at, err := c.node.DeclareArchives(c.deadlines.next(), after, members, prefixes, keep, c.grant.Name)
	c.setSession(at)
	return at, err
}
