package api

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
)

func putFileOp(key, upload string) op { return op{"op": "put_file", "key": key, "upload": upload} }

// upload sends the bytes of a file from first up to end.
func (d *depot) upload(name, whole string, first, end int) *reply {
	d.t.Helper()
	return d.do("PUT", uploadPath+name, whole[first:end],
		contentRangeHeader, fmt.Sprintf("bytes %d-%d/%d", first, end-1, len(whole)))
}

func (r *reply) received(bytes int) {
	r.t.Helper()
	r.is(200).hasHeaders(map[string]string{receivedHeader: strconv.Itoa(bytes)})
}

func TestAnUploadGoesOnFromItsLastByteAfterACutAndARestart(t *testing.T) {
	d, body := keeping(t), counting(2*fileref.PieceBytes+100)
	d.do("GET", uploadPath+"u", "").refused(404, notFound)
	d.dial("PUT "+uploadPath+"u", len(body), body[:1000]).Close()
	d.await("the bytes that came are stored", func() bool {
		return d.do("GET", uploadPath+"u", "").resp.Header.Get(receivedHeader) == "1000"
	})
	d.upload("u", body, 900, fileref.PieceBytes+3).received(fileref.PieceBytes + 3)
	d.stop()
	d.start().node.AwaitGreeting()
	d.upload("u", body, 0, 10).received(fileref.PieceBytes + 3)

	save := putFileOp("wagon/7/scan", "u")
	save["sha256"] = fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	batch := batchOf(save, putOp("wagon/7", "scanned"))
	d.do("POST", "/v1/batch", batch).refused(409, uploadMismatch)
	d.get("wagon/7").holds()
	d.upload("u", body, fileref.PieceBytes+3, len(body)).received(len(body))
	d.do("POST", "/v1/batch", batch).is(200)
	d.get("wagon/7").holds("scanned")
	d.getFile("wagon/7/scan").gives(200, body)
	d.do("GET", uploadPath+"u", "").refused(404, notFound)
}

func TestAPieceThatDoesNotFitChangesNothing(t *testing.T) {
	d := keeping(t)
	d.upload("u", "0123456789", 0, 4).received(4)
	d.upload("u", "0123456789", 5, 6).refused(409, uploadMismatch)
	d.upload("u", "01x3456789", 1, 6).refused(409, uploadMismatch)
	d.upload("u", "012345678", 4, 6).refused(409, uploadMismatch)
	for _, header := range []string{"bytes 4-6/10", "bytes 5-4/10", "bytes 4-5/5", "bytes */10", "bytes=4-5/10", "4-5/10"} {
		d.do("PUT", uploadPath+"u", "45", contentRangeHeader, header).refused(400, badRequest)
	}
	d.do("PUT", uploadPath+"u", "45", contentRangeHeader, "bytes 4-5/1073741825").refused(413, tooLarge)
	d.do("PUT", uploadPath+"..%2Fu", "45").refused(400, badRequest)
	d.do("GET", uploadPath+"u", "").received(4)
	d.do("DELETE", uploadPath+"u", "").is(204)
	d.upload("u", "other", 0, 5).received(5)
}

func TestAnUploadThatTheDiskHasDamagedIsNotSaved(t *testing.T) {
	d := keeping(t)
	d.do("PUT", uploadPath+"u", "photo").received(5)
	states, _ := filepath.Glob(filepath.Join(d.data(), "files/uploads/*.json"))
	path := strings.TrimSuffix(states[0], ".json")
	stored, err := os.ReadFile(path)
	d.must(err)
	d.must(os.WriteFile(path, bytes.Replace(stored, []byte("photo"), []byte("phota"), 1), 0o600))
	d.do("POST", "/v1/batch", batchOf(putFileOp("k", "u"))).refused(409, uploadMismatch)
	d.do("PUT", uploadPath+"u", "photo").received(5)
	d.do("POST", "/v1/batch", batchOf(putFileOp("k", "u"))).is(200)
	d.getFile("k").gives(200, "photo")
}

func TestARefusedBatchLeavesItsUploadsAndARetriedOneSavesThemOnce(t *testing.T) {
	d := keeping(t)
	d.do("PUT", uploadPath+"left", "L").received(1)
	d.do("PUT", uploadPath+"right", "R").received(1)
	left, right, wrong := putFileOp("l", "left"), putFileOp("r", "right"), putFileOp("r", "right")
	wrong["sha256"] = strings.Repeat("0", 64)
	d.do("POST", "/v1/batch", batchOf(left, wrong)).refused(409, uploadMismatch)
	d.do("POST", "/v1/batch", batchOf(left, putFileOp("r", "unknown"))).refused(404, notFound)
	d.do("POST", "/v1/batch", batchOf(left, putFileOp("r", "left"))).refused(400, badRequest)
	d.do("GET", "/v1/files", "").lists()

	first := d.do("POST", "/v1/batch", batchOf(left, right), idempotencyHeader, "batch").is(200)
	put := d.putFile("p", "P", idempotencyHeader, "put")
	d.stop()
	d.start()
	if again := d.do("POST", "/v1/batch", batchOf(left, right), idempotencyHeader, "batch"); !bytes.Equal(again.body, first.body) {
		t.Errorf("the retry got %s", again.body)
	} else if again := d.putFile("p", "P", idempotencyHeader, "put"); again.Dot != put.Dot {
		t.Errorf("the retry got %s", again.body)
	}
	d.do("PUT", filePath+"p", "Q", idempotencyHeader, "put").is(422)
	for _, key := range []string{"l", "r", "p"} {
		d.getFile(key).gives(200, strings.ToUpper(key))
	}
}

var contentRange = regexp.MustCompile(`^[bB][yY][tT][eE][sS] 0*(\d{1,18})-0*(\d{1,18})/0*(\d{1,18}|\*)$`)

func FuzzContentRange(f *testing.F) {
	for _, seed := range []string{"bytes 0-4/5", "Bytes 07-11/*", "bytes 5-4/9", "bytes 0-4/99999999999999999999", "bytes -1-3/5"} {
		f.Add(seed, "12345", false)
		f.Add(seed, "123456", true)
	}
	f.Fuzz(func(t *testing.T, header, body string, chunked bool) {
		length := int64(len(body))
		if chunked {
			length = -1
		}
		piece, err := parseContentRange([]string{header}, length)
		var got []byte
		if err == nil {
			got, err = io.ReadAll(&exactBody{iotest.HalfReader(strings.NewReader(body)), piece.length})
		}
		want, valid := uploadPiece{size: shelf.UnknownSize}, false
		if m := contentRange.FindStringSubmatch(header); m != nil && !strings.HasSuffix(header, "0*") {
			var last int64
			_, _ = fmt.Sscanf(strings.Join(m[1:], " "), "%d %d %d", &want.offset, &last, &want.size)
			want.length = last - want.offset + 1
			valid = want.length > 0 && want.length == int64(len(body)) && last < fileref.BytesMax &&
				(m[3] == "*" || last < want.size && want.size <= fileref.BytesMax)
		}
		if valid != (err == nil) || valid && (piece != want || string(got) != body) || int64(len(got)) > piece.length {
			t.Errorf("%+v and %q, %v; want %+v, valid: %v", piece, got, err, want, valid)
		}
	})
}
