//go:build linux

package clients_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/shaper"
)

// A filePart is what a request reads of a file.
type filePart struct {
	ID     string `json:"id,omitempty"`
	Offset int64  `json:"offset,omitempty"`
	Length int64  `json:"length,omitempty"`
}

// A file of the suite is a request's Value, so many Times over. A read gives its sum as the ETag.
func sumOf(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func (d *goDriver) files(q request) (a answer, err error) {
	source := bytes.NewReader(bytes.Repeat(q.Value, max(q.Times, 1)))
	switch q.Call {
	case "keep_files":
		if _, err = d.PutKeepers(d.ctx, client.Keepers{Name: q.Index, Prefix: q.Key, Members: q.Keys}); err != nil {
			return a, err
		}
		all, err := d.Keepers(d.ctx)
		return answer{Count: len(all)}, err
	case "put_file":
		var opts []client.WriteOption
		if q.Options.IfAbsent {
			opts = append(opts, client.IfAbsent())
		}
		result, err := d.PutFile(d.ctx, q.Key, source, q.Kind, q.Context, opts...)
		return answer{Context: result.Context, Siblings: result.Siblings}, err
	case "attach_file":
		upload, err := d.Upload(d.ctx, source, client.UploadOptions{Progress: func(n int64) { a.Count = int(n) }})
		if err == nil {
			_, err = d.Batch(d.ctx, []client.Op{upload.Op(q.Key, q.Kind, ""), {Key: q.Key, Value: []byte("attached")}})
		}
		return a, err
	case "get_file":
		file, err := d.OpenFile(d.ctx, q.Key, client.FilePart(q.Part))
		if err != nil {
			return a, err
		}
		defer file.Close()
		data, err := io.ReadAll(file)
		return answer{ETag: sumOf(data), Kind: file.Type, Count: int(file.Size), Context: file.Context}, err
	case "stat_file":
		item, err := d.StatFile(d.ctx, q.Key)
		for _, file := range item.Siblings {
			a.Keys = append(a.Keys, file.ID)
		}
		return a, err
	case "delete_file":
		_, err = d.DeleteFile(d.ctx, q.Key, q.Context)
		return a, err
	}
	return keysOf(d.ScanFiles(d.ctx, client.Query{Prefix: q.Key, PageSize: 2}),
		func(item client.FileItem) answer { return answer{Key: item.Key} })
}

func (u *user) keepFiles(prefix string, members ...string) {
	u.do(request{Call: "keep_files", Index: strings.Trim(prefix, "/"), Key: prefix, Keys: members})
}

func (u *user) wantFile(key string, part filePart, data []byte) answer {
	u.t.Helper()
	a := u.do(request{Call: "get_file", Key: key, Part: part})
	u.want("the sum of "+key, a.ETag, sumOf(data))
	return a
}

// largeFile is of three pieces, in every client.
func largeFile(call, key string) (request, []byte) {
	q := request{Call: call, Key: key, Value: make([]byte, 1009), Times: 9000, Kind: "application/zip"}
	_, _ = rand.NewChaCha8([32]byte{}).Read(q.Value)
	return q, bytes.Repeat(q.Value, q.Times)
}

func files(u *user) {
	const key = "photo/a b?c#d%2F/../é"
	small := request{Call: "put_file", Key: key, Value: []byte("left"), Kind: "image/png"}
	u.refused("no_keepers", small)
	u.keepFiles("photo/", "york", "leeds")
	u.do(small)
	u.want("the type", u.wantFile(key, filePart{}, []byte("left")).Kind, "image/png")

	large, data := largeFile("put_file", key)
	u.want("the siblings", u.do(large).Siblings, 2)
	u.refused("conflict", request{Call: "get_file", Key: key})
	ids := u.do(request{Call: "stat_file", Key: key}).Keys
	left := u.wantFile(key, filePart{ID: ids[0]}, []byte("left"))
	u.do(request{Call: "delete_file", Key: key, Context: left.Context})
	u.want("the size", u.wantFile(key, filePart{Offset: 1 << 20, Length: 70000}, data[1<<20:][:70000]).Count, len(data))
	u.wantFile(key, filePart{Offset: int64(len(data)) - 5, Length: 99}, data[len(data)-5:])
	u.refused("bad_range", request{Call: "get_file", Key: key, Part: filePart{Offset: int64(len(data))}})
	large.Options.IfAbsent = true
	u.refused("precondition_failed", large)

	u.do(request{Call: "put_file", Key: "photo/empty"})
	u.want("the type", u.wantFile("photo/empty", filePart{}, nil).Kind, "application/octet-stream")
	attach, _ := largeFile("attach_file", "photo/scan")
	u.want("the progress", u.do(attach).Count, len(data))
	u.wantValues(u.do(request{Call: "get", Key: "photo/scan"}), "attached")
	u.want("the files", u.do(request{Call: "scan_files", Key: "photo/"}).Keys, []string{key, "photo/empty", "photo/scan"})
	u.refused("not_found", request{Call: "get_file", Key: "photo/none"})
	u.want("the siblings", len(u.do(request{Call: "stat_file", Key: "photo/none"}).Keys), 0)

	u.Network.Isolate(shaper.Reset, u.york.Index)
	defer u.Network.Isolate(shaper.Open, u.york.Index)
	u.do(request{Call: "put_file", Key: "photo/alone", Value: []byte("no link")})
	u.wantFile("photo/alone", filePart{}, []byte("no link"))
}

// cutBodyShort gives the member half of a write's body, and hangs up.
func cutBodyShort(member http.Handler, w http.ResponseWriter, r *http.Request) {
	r.Body = io.NopCloser(io.LimitReader(r.Body, r.ContentLength/2))
	hangUp(member, w, r)
}

func filesOnABadLine(u *user) {
	u.keepFiles("scan/", "york")
	large, data := largeFile("put_file", "scan/7")
	u.proxy.next(cutBodyShort, loseAnswer, overload, http.Handler.ServeHTTP, hangUp, cutAnswerShort, loseAnswer)
	u.want("the siblings", u.do(large).Siblings, 1)
	u.proxy.next(loseAnswer)
	u.want("the siblings", u.do(request{Call: "put_file", Key: "scan/8", Value: []byte("once")}).Siblings, 1)

	var sent atomic.Int64
	defer u.proxy.onReads(nil)
	u.proxy.onReads(func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		whole := httptest.NewRecorder()
		member.ServeHTTP(whole, r)
		maps.Copy(w.Header(), whole.Header())
		w.WriteHeader(whole.Code)
		n, _ := w.Write(whole.Body.Next(4 << 20)) // and net/http hangs up, if that is not all
		sent.Add(int64(n))
	})
	u.wantFile("scan/7", filePart{}, data)
	if sent.Load() > int64(len(data))*3 { // a browser drops what it has not yet handed over
		u.t.Errorf("%d bytes were sent for %d", sent.Load(), len(data))
	}
	u.proxy.onReads(func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Range")
		member.ServeHTTP(w, r)
	})
	u.wantFile("scan/7", filePart{Offset: 100000, Length: 7}, data[100000:][:7])
}
