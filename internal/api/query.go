package api

import (
	"net/url"
	"strconv"
	"strings"
)

// A query reads a request's parameters, and keeps the first error.
type query struct {
	values url.Values
	err    error
}

func (c *call) query() *query { return &query{values: c.parameters} }

func (q *query) fail(err error) {
	if q.err == nil {
		q.err = err
	}
}

func (q *query) key(name string) string {
	text := q.values.Get(name)
	q.fail(checkSpelling(name, text))
	return strings.Clone(text) // or it would keep the whole request line
}

func (q *query) flag(name string) bool {
	text := q.values.Get(name)
	on, err := strconv.ParseBool(text)
	if err != nil && text != "" {
		q.fail(badRequest.with("%s must be true or false", name))
	}
	return on
}

// noContexts reports whether the client has asked for items without their contexts.
func (q *query) noContexts() bool { return q.values.Get("contexts") != "" && !q.flag("contexts") }

func (q *query) limit(fallback, most int) int {
	text := q.values.Get("limit")
	if text == "" {
		return fallback
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 || n > most {
		q.fail(badRequest.with("limit must be a number from 1 to %d", most))
	}
	return n
}
