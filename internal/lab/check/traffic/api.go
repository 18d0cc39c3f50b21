package traffic

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"depotledger.example/depot/internal/lab/check/history"
)

// callTimeout is shorter than many pauses, so that some writes are made after their clients have given up.
const callTimeout = 2 * time.Second

// copiesWait is how long a member may wait for the copies that a write asks for.
const copiesWait = 5 * time.Second

type api struct {
	http    *http.Client
	token   string
	authors []Author
	record  *history.Recorder
	digits  *digits
}

// call is a request about keys. Its op has only the question filled in.
type call struct {
	op                   history.Op
	method, path         string
	context              string
	ifMatch, ifNoneMatch string
	body                 []byte
	first                bool    // no earlier attempt with its Idempotency-Key can have been made
	key                  string  // that a get asks for
	next                 []basis // for each record that is written, what the context in the answer will have seen
}

// reply is a call's op, completed, and what a client needs from the answer to go on.
type reply struct {
	*history.Op
	session, etag string
	position      string // from which a feed goes on
	bases         []basis
	conflicted    []string // the records among them that have a conflict
}

// wireAnswer has the fields of a batch's answer, a page and a problem.
type wireAnswer struct {
	Results []wireResult `json:"results"`
	Items   []wireItem   `json:"items"`
	Next    string       `json:"next"`
	Code    string       `json:"code"`
}

type wireResult struct {
	Dot     string `json:"dot"`
	Context string `json:"context"`
}

type wireItem struct {
	wireDocument
	Key      string `json:"key"`
	Context  string `json:"context"`
	Siblings []struct {
		Dot    string `json:"dot"`
		Member string `json:"member"`
		Author string `json:"author"`
		Value  string `json:"value"`
		Binary []byte `json:"value_base64"`
	} `json:"siblings"`
}

// decode returns the item of a value, or those of a document's fields.
func (a *api) decode(w wireItem, document bool) ([]history.Item, basis, error) {
	if w.Context == "" {
		return nil, basis{}, errors.New("no context")
	} else if document {
		return a.digits.decodeDocument(w)
	}
	item, b := history.Item{Key: w.Key}, basis{key: w.Key, context: w.Context}
	for _, sibling := range w.Siblings {
		id := writerOf(append(sibling.Binary, sibling.Value...))
		item.Siblings = append(item.Siblings, history.Sibling{Write: id, Dot: sibling.Dot, Member: sibling.Member, Author: sibling.Author})
		b.saw = append(b.saw, id)
	}
	return []history.Item{item}, b, nil
}

// open sends one request. Headers are in lower case because net/http would otherwise resend a write that has
// an Idempotency-Key by itself, and the record would miss an attempt.
func (a *api) open(ctx context.Context, method, url string, headers map[string]string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+a.token)
	for name, value := range headers {
		if value != "" {
			request.Header[name] = []string{value}
		}
	}
	return a.http.Do(request)
}

// send makes one attempt at a call. The caller records it.
func (a *api) send(ctx context.Context, member Member, c call, session string) reply {
	op := c.op
	op.Member, op.Start = member.Name, a.record.Now()
	headers := map[string]string{
		"depot-context": c.context, "depot-session": session, "idempotency-key": op.IdempotencyKey,
		"if-match": c.ifMatch, "if-none-match": c.ifNoneMatch,
	}
	if c.first {
		headers["idempotency-first-attempt"] = "true"
	}
	if op.CopiesWanted > 0 {
		headers["depot-copies"] = strconv.Itoa(op.CopiesWanted)
	}
	if len(op.Writes) > 0 && len(a.authors) > 0 {
		// By the clock, so that a retry often has another token.
		author := a.authors[int(op.Start.Microseconds())%len(a.authors)]
		op.Author, headers["Authorization"] = author.Name, "Bearer "+author.Token
		if c.ifMatch != "" {
			headers["Authorization"] = "Bearer " + author.ReadingToken
		}
	}
	response, err := a.open(ctx, c.method, member.URL+c.path, headers, c.body)
	var body []byte
	if err == nil {
		body, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	op.End = a.record.Now()
	r := reply{Op: &op}
	if err != nil {
		failure, ok := errors.AsType[*net.OpError](err)
		op.Error, op.Unsent = err.Error(), ok && failure.Op == "dial"
		return r
	}
	op.Status, r.session = response.StatusCode, response.Header.Get("Depot-Session")
	r.etag = response.Header.Get("ETag")
	op.Copies, _ = strconv.Atoi(response.Header.Get("Depot-Copies")) // a missing one is judged as none
	if err := r.decode(a, c, response.Header, body); err != nil {
		op.Flaw = fmt.Sprintf("%v, in %.300q", err, body)
	}
	return r
}

func (r *reply) decode(a *api, c call, header http.Header, body []byte) error {
	var answer wireAnswer
	if err := json.Unmarshal(body, &answer); err != nil {
		return err
	}
	switch {
	case !r.Answered():
		r.Code = answer.Code
		if r.Status != http.StatusServiceUnavailable {
			r.Error = string(body)
		} else if header.Get("Retry-After") == "" {
			return errors.New("no Retry-After")
		}
		return nil
	case r.Kind == history.Feed:
		return r.addEdits(body)
	case r.session == "":
		return errors.New("no Depot-Session")
	case r.Kind == history.Get:
		var item wireItem
		if err := json.Unmarshal(body, &item); err != nil {
			return err
		} else if item.Key != c.key || (r.Status == http.StatusOK) != (len(item.Siblings) > 0 || item.exists()) {
			return fmt.Errorf("not an answer to %s", c.path)
		}
		return r.addItems(a, item)
	case r.Kind == history.Scan:
		page := *r.Page
		page.Next, r.Page = answer.Next, &page
		return r.addItems(a, answer.Items...)
	case r.Kind == history.Batch:
		return r.addResults(c.next, answer.Results...)
	default:
		var result wireResult
		if err := json.Unmarshal(body, &result); err != nil {
			return err
		}
		return r.addResults(c.next, result)
	}
}

func (r *reply) addItems(a *api, wires ...wireItem) error {
	for _, wire := range wires {
		items, b, err := a.decode(wire, r.Documents)
		if err != nil {
			return err
		}
		if wire.conflicted() || len(wire.Siblings) > 1 {
			r.conflicted = append(r.conflicted, wire.Key)
		} else if r.Documents && r.Page != nil && (r.Page.Conflicts || !wire.exists()) {
			return fmt.Errorf("%q does not belong in this list", wire.Key)
		}
		r.Items, r.bases = append(r.Items, items...), append(r.bases, b)
	}
	return nil
}

// addResults gives each field that was written the result of its document.
func (r *reply) addResults(next []basis, results ...wireResult) error {
	if len(results) != len(next) {
		return fmt.Errorf("%d results for %d writes", len(results), len(next))
	}
	if slices.ContainsFunc(results, func(result wireResult) bool { return result.Dot == "" || result.Context == "" }) {
		return errors.New("no dot or no context")
	}
	for i, b := range next {
		for _, write := range r.Writes {
			if history.RecordOf(write.Key) == b.key {
				r.Results = append(r.Results, history.Result{Dot: results[i].Dot, ContextSum: crc32.ChecksumIEEE([]byte(results[i].Context))})
			}
		}
		b.context = results[i].Context
		r.bases = append(r.bases, b)
	}
	return nil
}
