package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
)

// A Value is one sibling of one key.
type Value struct {
	Key     string
	Sibling Sibling
}

// heldBytesMax is more than a page of ordinary keys, which can therefore be asked for again if it is cut short.
const heldBytesMax = 8 << 20

// errStopped says that the consumer has had enough.
var errStopped = errors.New("stopped")

// ScanValues is [Client.Scan] for keys that may have more siblings than fit in memory.
// It yields them one at a time. Those of one key are all from one moment, so a
// connection that breaks in the middle of a very large key ends the scan with an error.
func (c *Client) ScanValues(ctx context.Context, q Query) iter.Seq2[Value, error] {
	return func(yield func(Value, error) bool) {
		for q := q; ; {
			q.KeysOnly = false // or there would be nothing to yield
			if q.After = c.stream(ctx, call{method: http.MethodGet, path: q.path("/v1/kv")}, yield); q.After == "" {
				return
			}
		}
	}
}

// GetValues is [Client.ScanValues] for one key.
func (c *Client) GetValues(ctx context.Context, key string) iter.Seq2[Value, error] {
	return func(yield func(Value, error) bool) {
		c.stream(ctx, call{method: http.MethodGet, path: keyPath(key), absentOK: true}, yield)
	}
}

// stream yields the values in one answer, and returns where the next page begins if it is wanted.
func (c *Client) stream(ctx context.Context, req call, yield func(Value, error) bool) (next string) {
	page := &valuePage{yield: yield}
	err := c.do(ctx, req, page)
	if err == nil {
		err = page.flush()
	}
	if err == nil {
		return page.next
	} else if !errors.Is(err, errStopped) {
		yield(Value{}, err)
	}
	return ""
}

// A valuePage decodes an item, or a page of them, as it arrives.
type valuePage struct {
	yield   func(Value, error) bool
	held    []Value
	bytes   int
	yielded bool // so it cannot be asked for again
	next    string
}

func (p *valuePage) flush() error {
	for _, v := range p.held {
		if !p.yield(v, nil) {
			return errStopped
		}
	}
	p.held, p.bytes = nil, 0
	return nil
}

func (p *valuePage) read(body io.Reader) error {
	p.held, p.bytes, p.next = nil, 0, ""
	in := json.NewDecoder(body)
	var key string
	sibling := func() (err error) {
		var decoded jsonSibling
		if err = in.Decode(&decoded); err != nil {
			return err
		}
		v := Value{key, decoded.sibling()}
		const overhead = 200
		if p.held, p.bytes = append(p.held, v), p.bytes+overhead+len(v.Sibling.Value); p.bytes > heldBytesMax {
			p.yielded, err = true, p.flush()
		}
		return err
	}
	var fields map[string]func() error
	fields = map[string]func() error{
		"key":      func() error { return in.Decode(&key) },
		"siblings": func() error { return eachElement(in, '[', sibling) },
		"items":    func() error { return eachElement(in, '[', func() error { return readObject(in, fields) }) },
		"next":     func() error { return in.Decode(&p.next) },
	}
	return readObject(in, fields)
}

// readObject calls the function that is given for each name, and skips other values.
func readObject(in *json.Decoder, fields map[string]func() error) error {
	return eachElement(in, '{', func() error {
		token, err := in.Token()
		if name, _ := token.(string); err != nil {
			return err
		} else if read := fields[name]; read != nil {
			return read()
		}
		return in.Decode(new(json.RawMessage))
	})
}

func eachElement(in *json.Decoder, open json.Delim, read func() error) error {
	token, err := in.Token()
	if err == nil && token == nil {
		return nil
	} else if err == nil && token != open {
		err = fmt.Errorf("found %v in place of %v", token, open)
	}
	for err == nil && in.More() {
		err = read()
	}
	if err == nil {
		_, err = in.Token()
	}
	return err
}
