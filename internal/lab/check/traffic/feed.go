package traffic

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"time"

	"depotledger.example/depot/internal/lab/check/history"
)

// feedPause is short, since the tiny log of a check soon drops a position.
const feedPause = 20 * time.Millisecond

// followFeed reads a member's feed for as long as ctx lasts. Each stream runs from `now` until its position is gone.
func (t *Traffic) followFeed(ctx context.Context, member Member) {
	var stream int
	var position string
	for pause := feedPause; sleep(ctx, pause); {
		if position == "" {
			stream = int(t.serial.Add(1))
		}
		query := url.Values{"after": {cmp.Or(position, "now")}, "prefix": {t.values.keys.run}, "limit": {"50"}}
		calling, cancel := context.WithTimeout(ctx, callTimeout)
		r := t.api.send(calling, member, call{op: history.Op{Kind: history.Feed, Stream: stream}, method: http.MethodGet, path: "/v1/changes?" + query.Encode()}, "")
		cancel()
		t.api.record.Add(history.Entry{Op: r.Op})
		switch pause = feedPause; {
		case r.Status == http.StatusGone:
			position = ""
		case !r.Answered():
			pause = retryPause
		case r.More:
			position, pause = r.position, 0
		default:
			position = r.position
		}
	}
}

func (r *reply) addEdits(body []byte) error {
	var page struct {
		Changes []struct {
			Key, Dot, Op, Member, Author string
			Value                        any
			Binary                       []byte `json:"value_base64"`
		}
		Next string
		More bool
	}
	if err := json.Unmarshal(body, &page); err != nil {
		return err
	} else if page.Next == "" {
		return errors.New("no next")
	}
	r.position, r.More = page.Next, page.More
	for _, change := range page.Changes {
		text, _ := change.Value.(string) // only a put's is one
		sibling := history.Sibling{Write: writerOf(append(change.Binary, text...)), Dot: change.Dot, Member: change.Member, Author: change.Author}
		r.Edits = append(r.Edits, history.Edit{Sibling: sibling, Key: change.Key, Op: change.Op})
	}
	return nil
}
