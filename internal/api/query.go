package api

import (
	"cmp"
	"net/url"
	"strconv"
	"strings"
	"time"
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

func (q *query) includesDoc() bool {
	text := q.values.Get("include")
	if text != "" && text != "doc" {
		q.fail(badRequest.with(`include must be "doc"`))
	}
	return text == "doc"
}

func (q *query) wait(most time.Duration) time.Duration {
	wait, err := time.ParseDuration(cmp.Or(q.values.Get("wait"), "0"))
	if err != nil || wait < 0 || wait > most {
		q.fail(badRequest.with("wait must be a time such as 30s, of at most %.0fs", most.Seconds()))
	}
	return wait
}
