package versus

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// couchDB is the URL of one database at a standalone CouchDB node. An item's first sibling is the winning revision.
type couchDB string

// CouchDB returns the database at a URL, which may hold a user and password.
func CouchDB(url string) Node { return couchDB(strings.TrimSuffix(url, "/")) }

// open makes a call whose answer is 2xx. A conflict is errStale.
func (d couchDB) open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, string(d)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Accept", "application/json")
	resp, err := pool.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode/100 == 2 {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	said, _ := io.ReadAll(resp.Body) // the status says enough
	if resp.StatusCode == http.StatusConflict {
		return nil, errStale
	}
	return nil, fmt.Errorf("%s %s: %s: %s", method, path, resp.Status, said)
}

func (d couchDB) call(ctx context.Context, method, path string, body []byte, answer any) error {
	stream, err := d.open(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer stream.Close()
	text, err := io.ReadAll(stream)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, answer)
}

func docPath(key string) string { return "/" + url.PathEscape(key) }

// document returns a change's value with the fields that CouchDB wants.
func document(c change) []byte {
	doc := fmt.Appendf(nil, `{"_id":%q,`, c.key)
	if c.context != "" {
		doc = fmt.Appendf(doc, `"_rev":%q,`, c.context)
	}
	return append(doc, c.value[1:]...)
}

// withConflicts makes an item of a winning document, and fetches the revisions that it conflicts with.
func (d couchDB) withConflicts(ctx context.Context, doc json.RawMessage) (item, error) {
	var meta struct {
		ID        string   `json:"_id"`
		Rev       string   `json:"_rev"`
		Conflicts []string `json:"_conflicts"`
	}
	if err := json.Unmarshal(doc, &meta); err != nil {
		return item{}, err
	}
	it := item{key: meta.ID, context: meta.Rev, siblings: []sibling{{meta.Rev, string(doc)}}}
	for _, rev := range meta.Conflicts {
		var other json.RawMessage
		if err := d.call(ctx, http.MethodGet, docPath(it.key)+"?rev="+rev, nil, &other); err != nil {
			return item{}, err
		}
		it.siblings = append(it.siblings, sibling{rev, string(other)})
	}
	return it, nil
}

func (d couchDB) read(ctx context.Context, key string) (item, error) {
	var doc json.RawMessage
	if err := d.call(ctx, http.MethodGet, docPath(key)+"?conflicts=true", nil, &doc); err != nil {
		return item{}, err
	}
	return d.withConflicts(ctx, doc)
}

// write updates the winner, and only then deletes the losers. One _bulk_docs is not
// atomic, so it could delete a loser and refuse the merged value.
func (d couchDB) write(ctx context.Context, c change) (string, error) {
	var answer struct{ Rev string }
	if err := d.call(ctx, http.MethodPut, docPath(c.key), document(c), &answer); err != nil {
		return "", err
	}
	for _, loser := range c.siblings[1:] {
		err := d.call(ctx, http.MethodDelete, docPath(c.key)+"?rev="+loser.version, nil, &struct{}{})
		if err != nil && !errors.Is(err, errStale) { // another edit may have replaced it already
			return "", err
		}
	}
	return answer.Rev, nil
}

func (d couchDB) readAll(ctx context.Context) (map[string]item, error) {
	var all struct {
		Rows []struct{ Doc json.RawMessage }
	}
	if err := d.call(ctx, http.MethodGet, "/_all_docs?include_docs=true&conflicts=true", nil, &all); err != nil {
		return nil, err
	}
	items := map[string]item{}
	for _, row := range all.Rows {
		it, err := d.withConflicts(ctx, row.Doc)
		if err != nil {
			return nil, err
		}
		items[it.key] = it
	}
	return items, nil
}

func (d couchDB) writeMany(ctx context.Context, changes []change) error {
	docs := make([][]byte, len(changes))
	for i, c := range changes {
		docs[i] = document(c)
	}
	var results []struct{ ID, Error string }
	err := d.call(ctx, http.MethodPost, "/_bulk_docs", fmt.Appendf(nil, `{"docs":[%s]}`, bytes.Join(docs, []byte(","))), &results)
	for _, r := range results {
		if r.Error != "" {
			return fmt.Errorf("write %s: %s", r.ID, r.Error)
		}
	}
	return err
}

// watch asks for revisions without their documents, which is the cheapest feed for CouchDB.
func (d couchDB) watch(ctx context.Context, opened func(), saw func(key, version string)) error {
	stream, err := d.open(ctx, http.MethodGet, "/_changes?feed=continuous&since=now&style=all_docs&heartbeat=1000", nil)
	if err != nil {
		return err
	}
	defer stream.Close()
	opened()
	for decoder := json.NewDecoder(stream); ; {
		var event struct {
			ID      string
			Changes []struct{ Rev string }
		}
		if err := decoder.Decode(&event); err != nil {
			return err
		}
		for _, c := range event.Changes {
			saw(event.ID, c.Rev)
		}
	}
}

func (d couchDB) edits(ctx context.Context) (int64, error) {
	var info struct {
		Seq json.RawMessage `json:"update_seq"` // a count, then a dash and more
	}
	if err := d.call(ctx, http.MethodGet, "", nil, &info); err != nil {
		return 0, err
	}
	count, _, _ := strings.Cut(strings.Trim(string(info.Seq), `"`), "-")
	return strconv.ParseInt(count, 10, 64)
}
