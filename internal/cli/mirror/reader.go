package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/client"
)

const (
	// feedPage is the most that a member gives at once. A page also ends at 4 MiB.
	feedPage = 10_000
	// scanPage is smaller, since edits wait for it.
	scanPage = 5000
	// quietWait is how often a quiet table notes that it is still exact.
	quietWait = time.Second
)

// A place is how far a table has come.
type place struct {
	position, session string  // at its member. An empty position says that it must begin again
	scanned           *string // the key after which a scan goes on, or nil if none is under way
}

// A page is what one save writes.
type page struct {
	rows []row // with no key twice
	// swept, unless it is nil, is a range of keys in which the table must have no other rows.
	swept *keyRange
	next  place
	// asOf, unless it is zero, is a time at which the member had no edit that the table now lacks.
	asOf time.Time
}

// A keyRange is the keys after one, up to and including another. The last range has no end.
type keyRange struct {
	after string
	until *string
}

// A reader gives one member's pages, each of which it has read after the one before.
type reader struct {
	member   *client.Client
	prefix   string
	at       place
	caughtUp bool // the last page was the feed's last
	log      *slog.Logger
}

func newReader(member *client.Client, prefix string, from place, log *slog.Logger) *reader {
	r := &reader{member: member.Fork(), prefix: prefix, at: from, log: log}
	r.member.SetSession(from.session)
	return r
}

// next reads a page. The feed comes first, and a scan takes the time that it leaves.
func (r *reader) next(ctx context.Context, impatient bool) (p page, err error) {
	switch {
	case r.at.position == "":
		err = r.begin(ctx, "the table is new, or was to be read again")
	case r.at.scanned != nil && r.caughtUp:
		p, err = r.scan(ctx)
	default:
		p, err = r.follow(ctx, r.at.scanned == nil && !impatient)
	}
	// A position or a session is a bad request once the key that signed it has been retired.
	if errors.Is(err, client.ErrPositionGone) || errors.Is(err, client.ErrSessionLost) || errors.Is(err, client.ErrBadRequest) {
		p, err = page{}, r.begin(ctx, err.Error())
	}
	r.at.session = r.member.Session()
	p.next = r.at
	return p, err
}

// begin starts a scan, and the feed from just before that.
func (r *reader) begin(ctx context.Context, why string) error {
	r.member.SetSession("")
	now, err := r.member.Changes(ctx, client.Now, r.prefix, 1)
	if err == nil {
		r.log.Info("scanning every document", "why", why)
		r.at, r.caughtUp = place{position: now.Next, scanned: new("")}, true
	}
	return err
}

// A changesPage is as much of a [client.ChangesPage] as a mirror needs. The member is idle while it is parsed.
type changesPage struct {
	Edits []struct {
		Key        string            `json:"key"`
		Op         string            `json:"op"`
		Doc        jsontext.Value    `json:"doc"`
		Conflicts  []client.Conflict `json:"conflicts"`
		Partial    bool              `json:"partial"`
		DocOmitted bool              `json:"doc_omitted"`
	} `json:"changes"`
	Next string `json:"next"`
	More bool   `json:"more"`
}

func (r *reader) follow(ctx context.Context, wait bool) (p page, err error) {
	options := []client.ChangesOption{client.IncludeDocs()}
	if wait {
		options = append(options, client.Wait(quietWait))
	}
	asked := time.Now()
	var changes changesPage
	if text, err := r.member.ChangesJSON(ctx, r.at.position, r.prefix, feedPage, options...); err != nil {
		return page{}, err
	} else if err := json.Unmarshal(text, &changes, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)); err != nil { // neither needs checking
		return page{}, fmt.Errorf("read the feed of %s: %w", r.member.URL(), err)
	}
	taken := make(map[string]bool, len(changes.Edits))
	for _, e := range changes.Edits { // each of a key's has the same document, which is no older than the last
		if e.Op != "patch" && e.Op != "delete_doc" || taken[e.Key] {
			continue
		}
		taken[e.Key] = true
		row := rowOf(client.Document{Key: e.Key, Doc: []byte(e.Doc), Conflicts: e.Conflicts, Partial: e.Partial})
		if e.DocOmitted {
			if row, err = r.read(ctx, e.Key); err != nil {
				return page{}, err
			}
		}
		p.rows = append(p.rows, row)
	}
	if r.at.position, r.caughtUp = changes.Next, !changes.More; r.caughtUp && r.at.scanned == nil {
		behind, _ := r.member.Behind()
		p.asOf = asked.Add(-behind)
	}
	return p, nil
}

func (r *reader) read(ctx context.Context, key string) (row, error) {
	doc, err := r.member.GetDoc(ctx, key)
	if errors.Is(err, client.ErrUndecodable) {
		return r.unreadable(key), nil
	}
	return rowOf(doc), err
}

// unreadable returns the row of a document that no member can decode. One such must not stop the mirror.
func (r *reader) unreadable(key string) row {
	r.log.Warn("a document cannot be decoded, so its row is empty", "key", key)
	return row{key: key, partial: true}
}

func (r *reader) scan(ctx context.Context) (p page, _ error) {
	after := *r.at.scanned
	docs, err := r.member.ScanDocsPage(ctx, client.Query{Prefix: r.prefix, After: after, PageSize: scanPage, NoContexts: true})
	if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Code == client.ErrUndecodable && refusal.Key > after {
		p.rows, docs.Next = []row{r.unreadable(refusal.Key)}, refusal.Key // it is the page's first
	} else if err != nil {
		return page{}, err
	}
	for _, doc := range docs.Items {
		p.rows = append(p.rows, rowOf(doc))
	}
	if r.at.scanned, r.caughtUp = &docs.Next, false; docs.Next == "" {
		r.at.scanned = nil
		r.log.Info("the scan has ended")
	}
	p.swept = &keyRange{after, r.at.scanned}
	return p, nil
}
