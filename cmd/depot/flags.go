package main

import (
	"fmt"
	"math"
	"reflect"
	"strconv"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/xhit/go-str2duration/v2"
)

// A byteSize is a flag such as 8MiB.
type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n == 0 || n > math.MaxInt64/2 {
		return fmt.Errorf("%q is not a size such as 512MiB", text)
	}
	*b = byteSize(n)
	return nil
}

// decodeDuration reads a flag such as 90s or 1d12h. Go's own durations stop at hours.
func decodeDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	return decodeNumber(ctx, target, "a duration such as 30s, 12h or 7d", func(text string) (int64, error) {
		d, err := str2duration.ParseDuration(text)
		return int64(d), err
	})
}

// decodeString keeps an argument's bytes. The parser's own way replaces those that are not UTF-8.
func decodeString(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	if err == nil {
		target.SetString(token.String())
	}
	return err
}

func decodeInt(ctx *kong.DecodeContext, target reflect.Value) error {
	return decodeNumber(ctx, target, "a whole number", func(text string) (int64, error) { return strconv.ParseInt(text, 10, 0) })
}

func decodeNumber(ctx *kong.DecodeContext, target reflect.Value, wanted string, parse func(string) (int64, error)) error {
	var text string
	if err := ctx.Scan.PopValueInto("value", &text); err != nil {
		return fmt.Errorf("expected %s", wanted)
	}
	n, err := parse(text)
	if err != nil {
		return fmt.Errorf("%q is not %s", text, wanted)
	}
	target.SetInt(n)
	return nil
}
