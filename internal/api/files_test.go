package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/files/fileref"
)

// keeping returns a depot that is the one keeper of every file.
func keeping(t testing.TB) *depot {
	d := running(t)
	d.node.AwaitGreeting()
	d.do("PUT", "/v1/keepers/all", `{"prefix":"","members":["a"]}`).is(200)
	return d
}

func (d *depot) putFile(key, body string, headers ...string) *reply {
	d.t.Helper()
	return d.do("PUT", filePath+key, body, headers...).is(200)
}

func (d *depot) getFile(keyAndQuery string, headers ...string) *reply {
	d.t.Helper()
	return d.do("GET", filePath+keyAndQuery, "", headers...)
}

func (r *reply) gives(status int, body string) *reply {
	r.t.Helper()
	if string(r.is(status).body) != body {
		r.t.Fatalf("%s gives %d bytes, %.80q, and not %.80q", r.resp.Request.URL.Path, len(r.body), r.body, body)
	}
	return r
}

func (r *reply) hasHeaders(want map[string]string) {
	r.t.Helper()
	for name, value := range want {
		if got := r.resp.Header.Get(name); got != value {
			r.t.Errorf("%s is %q, and not %q", name, got, value)
		}
	}
}

type fileSibling struct {
	ID, SHA256, Type, Context, Author string
	Size                              int
	Here                              bool
}

func (d *depot) describeFile(key string) []fileSibling {
	d.t.Helper()
	var item struct{ Siblings []fileSibling }
	d.must(json.Unmarshal(d.getFile(key+"?meta=true").is(200).body, &item))
	return item.Siblings
}

// counting returns text in which no part comes twice.
func counting(size int) string {
	var text strings.Builder
	for n := 0; text.Len() < size; n++ {
		fmt.Fprint(&text, n, " ")
	}
	return text.String()[:size]
}

func TestAFileComesBackByteForByteAsAnAttachmentThatRunsNothing(t *testing.T) {
	d := keeping(t)
	for _, size := range []int{0, 1, fileref.PieceBytes, 2*fileref.PieceBytes + 1} {
		key, body := fmt.Sprint("wagon/", size, "/%22%C3%A9.html"), counting(size)
		d.putFile(key, body, "Content-Type", "text/html")
		sum := sha256.Sum256([]byte(body))
		d.getFile(key).gives(200, body).hasHeaders(map[string]string{
			"Content-Type": "text/html", "Content-Length": fmt.Sprint(size), "Accept-Ranges": "bytes",
			"Content-Disposition":     "attachment; filename*=utf-8''%22%C3%A9.html",
			"Content-Security-Policy": "sandbox; default-src 'none'", "X-Content-Type-Options": "nosniff",
			digestHeader: "sha-256=:" + base64.StdEncoding.EncodeToString(sum[:]) + ":",
		})
		d.do("HEAD", filePath+key, "").gives(200, "").hasHeaders(map[string]string{"Content-Length": fmt.Sprint(size)})
		if s := d.describeFile(key)[0]; s.Size != size || s.SHA256 != fmt.Sprintf("%x", sum) || !s.Here {
			t.Errorf("%s is described as %+v", key, s)
		}
	}
}

func TestFilesThatWereSavedConcurrentlyAreSiblings(t *testing.T) {
	d := keeping(t)
	d.putFile("k", "left")
	d.putFile("k", "right")
	d.getFile("k").refused(409, conflict)
	d.getFile("k?id="+strings.Repeat("0", 32)).refused(404, notFound)
	siblings := d.describeFile("k")
	left := d.getFile("k?id="+siblings[0].ID).gives(200, "left")
	d.do("DELETE", filePath+"k", "", ifMatchHeader, left.resp.Header.Get("ETag")).refused(412, preconditionFailed)
	d.do("DELETE", filePath+"k", "", contextHeader, left.resp.Header.Get(contextHeader)).is(200)

	right := d.getFile("k").gives(200, "right")
	d.do("PUT", filePath+"k", "never", ifNoneMatchHeader, "*").refused(412, preconditionFailed)
	d.putFile("k", "last", ifMatchHeader, right.resp.Header.Get("ETag"))
	d.getFile("k?id="+siblings[1].ID).refused(404, notFound)
	d.getFile("k").gives(200, "last")
}

func TestFilesHaveKeysOfTheirOwnAndStayOutOfFeedsAndWatches(t *testing.T) {
	d := keeping(t)
	ofValues, ofDocuments := d.watch(""), d.watch("docs=true")
	start := d.do("GET", "/v1/changes", "").is(200).Next
	d.putFile("k", "bytes")
	d.putFile("only", "bytes")
	d.get("k").holds()
	d.put("k", "v")
	d.patch("d", `{"n":1}`).is(200)
	ofValues.change("k", "v")
	ofDocuments.change("d", "")
	d.do("GET", "/v1/kv", "").lists("k")
	d.do("GET", "/v1/files", "").lists("k", "only")
	d.do("GET", "/v1/files?prefix=o", "").lists("only")
	if feed := d.do("GET", "/v1/changes?after="+start, "").is(200).body; bytes.Count(feed, []byte(`"key"`)) != 2 {
		t.Errorf("the feed has %s", feed)
	}
	d.do("PUT", keyPath+"%02k", "forged").refused(400, badKey)
	d.do("DELETE", filePath+"k", "", contextHeader, d.get("k").Context).refused(400, badContext)
	d.getFile("k").gives(200, "bytes")
}

func TestBadCallsAboutFilesChangeNothing(t *testing.T) {
	d := running(t)
	d.node.AwaitGreeting()
	d.do("PUT", filePath+"wagon/7", "bytes").refused(409, noKeepers)
	for _, bad := range []string{
		`{}`, `{"members":["z"]}`, `{"members":["a","a"]}`, `{"members":["a"],"copies":2}`,
		`{"members":["a"],"keep_deleted":"soon"}`, `{"members":["a"],"keep_deleted":"-1d"}`,
	} {
		d.do("PUT", "/v1/keepers/wagons", bad).refused(400, badRequest)
	}
	d.do("PUT", "/v1/keepers/wagons", `{"prefix":"wagon/","members":["a"]}`).is(200)
	d.do("PUT", filePath+"crane/7", "bytes").refused(409, noKeepers)
	d.do("PUT", uploadPath+"u?for=crane/7", "bytes").refused(409, noKeepers)
	d.do("PUT", filePath+"wagon/7", "bytes", "Content-Type", "jpeg").refused(400, badRequest)
	d.do("PUT", filePath+"wagon/7", "bytes", contentRangeHeader, "bytes 0-4/10").refused(400, badRequest)
	d.getFile("wagon/7?id=7").refused(400, badRequest)
	if status := statusOn(d.dial("PUT "+filePath+"wagon/7", fileref.BytesMax+1, "")); status != 413 {
		t.Errorf("too large a file was answered with %d", status)
	}
	d.dial("PUT "+filePath+"wagon/7", 10, "half").Close()
	d.do("GET", "/v1/files", "").lists()

	d.putFile("wagon/7", "bytes")
	d.do("DELETE", "/v1/keepers/wagons", "").refused(409, conflict)
	d.do("PUT", "/v1/keepers/wagons", `{"prefix":"wagon/8","members":["a"]}`).refused(409, conflict)
	d.do("PUT", "/v1/keepers/wagons", `{"prefix":"wagon/7","members":["a"]}`).is(200)
}

func TestFilesKeepWithinATokensRightsAndPrefixes(t *testing.T) {
	d := keeping(t)
	d.putFile("part/1", "drawing")
	d.putFile("secret/1", "plan")
	d.grant("read order/", "edit order/", "write stock/{depot}/", "read part/")
	fitter := d.fitter()
	made := fitter.putFile("order/1", "photo")
	fitter.do("PUT", uploadPath+"u", "photo").is(200)
	for _, key := range []string{"part/1", "stock/leeds/pads", "secret/1"} {
		fitter.do("PUT", filePath+key, "v").refused(403, forbidden)
		fitter.do("PUT", uploadPath+"u?for="+key, "photo").refused(403, forbidden)
		fitter.do("POST", "/v1/batch", batchOf(putFileOp(key, "u"))).refused(403, forbidden)
	}
	fitter.do("DELETE", filePath+"order/1", "", contextHeader, made.Context).refused(403, forbidden)
	fitter.do("POST", "/v1/batch", batchOf(op{"op": "delete_file", "key": "order/1", "context": made.Context})).
		refused(403, forbidden)
	fitter.do("GET", "/v1/files", "").lists("order/1", "part/1")
	secret := d.describeFile("secret/1")[0].ID
	fitter.getFile("secret/1").refused(403, forbidden)
	fitter.getFile("secret/1?meta=true").refused(403, forbidden)
	fitter.getFile("part/1?id="+secret).refused(404, notFound)
	fitter.do("GET", heldPath+"secret/1?id="+secret, "").refused(403, forbidden)
	fitter.do("PUT", "/v1/keepers/all", `{"members":["b"]}`).refused(403, forbidden)
	if author := d.describeFile("order/1")[0].Author; author != "patel" {
		t.Errorf("the author is %q", author)
	}
	d.do("GET", uploadPath+"u", "").refused(404, notFound) // which is the fitter's
	reader := d.as(d.sign(d.authority.NewGrant(token.Read)))
	reader.do("PUT", uploadPath+"u", "v").refused(403, forbidden)
}

func TestADownloadBreaksOffOnceItsTokenIsRevoked(t *testing.T) {
	d := keeping(t)
	d.putFile("k", strings.Repeat("x", 64<<20)) // more than the sockets hold
	stolen := d.authority.NewGrant(token.Read)
	resp := d.as(d.sign(stolen)).open("GET", filePath+"k", nil)
	defer resp.Body.Close()
	d.revoke(stolen).is(200)
	if n, err := io.Copy(io.Discard, resp.Body); err == nil {
		t.Errorf("all %d bytes came", n)
	}
}

func TestDamagedBytesAreNeverServedAndAnAdminCanSupplyThem(t *testing.T) {
	d := keeping(t)
	body := counting(3 * fileref.PieceBytes)
	d.putFile("k", body)
	id := d.describeFile("k")[0].ID
	var paths []string
	d.await("it is kept", func() bool {
		paths, _ = filepath.Glob(filepath.Join(d.data(), "files/kept/*/*"+id))
		return len(paths) == 1 && d.node.Status().UnsentFiles == 0
	})
	copied, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	d.must(err)
	defer copied.Close()
	_, err = copied.WriteAt([]byte("!"), fileref.PieceBytes*3/2)
	d.must(err)

	resp := d.open("GET", filePath+"k", nil)
	defer resp.Body.Close()
	if got, err := io.ReadAll(resp.Body); err == nil || !strings.HasPrefix(body, string(got)) {
		t.Fatalf("%d bytes came, and then %v", len(got), err)
	}
	d.getFile("k", "Range", fmt.Sprint("bytes=", fileref.PieceBytes, "-")).refused(503, fileUnavailable)
	d.getFile("k", "Range", "bytes=-5").gives(http.StatusPartialContent, body[len(body)-5:])
	if short := d.do("GET", "/v1/held-files?state=short", "").is(200).body; !bytes.Contains(short, []byte(id)) {
		t.Errorf("it is short of %s", short)
	}
	d.do("PUT", heldPath+"k?id="+id, "!"+body[1:]).refused(409, uploadMismatch)
	d.do("PUT", heldPath+"k?id="+id, body).is(204)
	d.getFile("k").gives(200, body)
	d.do("DELETE", heldPath+"k?id="+id, "").refused(409, conflict)
}
