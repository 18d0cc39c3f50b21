package traffic

import (
	"net/http"
	"net/url"
	"strconv"

	"depotledger.example/depot/internal/lab/check/history"
)

// A space is the values or the documents: their keys, and how clients call for them.
type space struct {
	documents bool
	route     string
	keys      *keys
	contexts  contexts
	writeCall func(*client, basis) call
}

func (s *space) path(key string) string { return s.route + "/" + url.PathEscape(key) }

func (s *space) getCall(key string) call {
	request := call{op: history.Op{Kind: history.Get, Documents: s.documents}, method: http.MethodGet, path: s.path(key), key: key}
	if s.documents {
		request.path += "?sources=true"
	}
	return request
}

func (s *space) scanCall(page history.Page) call {
	query := url.Values{"prefix": {page.Prefix}, "after": {page.After}, "limit": {strconv.Itoa(page.Limit)}}
	if page.Conflicts {
		query.Set("conflicts", "true")
	}
	return call{op: history.Op{Kind: history.Scan, Documents: s.documents, Page: &page}, method: http.MethodGet, path: s.route + "?" + query.Encode()}
}
