package api

import (
	"net/http"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"
)

// compressorBytes is about what a page's compressor holds while it waits for a slow client.
const compressorBytes = 1 << 20

// compress honours Accept-Encoding: gzip.
var compress = func() func(http.Handler) http.HandlerFunc {
	wrap, err := gzhttp.NewWrapper(gzhttp.CompressionLevel(gzip.BestSpeed), gzhttp.EnableZstd(false))
	if err != nil {
		panic(err) // the options are constants
	}
	return wrap
}()

// paged makes a handler's answer compressed, if the client accepts that. The handler must call holdPage.
func paged(handle func(*call) error) func(*call) error {
	return func(c *call) (err error) {
		plain := c.w
		compress(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			c.w = w
			err = handle(c)
		}))(plain, c.r)
		c.w = plain
		return err
	}
}

// holdPage is holdAnswer for a page, which may need a compressor too.
func (c *call) holdPage(bytes int) error {
	if bytes > freeBytes && c.r.Header.Get("Accept-Encoding") != "" {
		bytes += compressorBytes
	}
	return c.holdAnswer(bytes)
}
