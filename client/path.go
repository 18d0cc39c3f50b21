package client

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
)

// plainKey matches the keys that have nothing for a proxy to tidy: no slashes to merge or strip,
// no dots to resolve, no case to fold and no escapes to decode.
var plainKey = regexp.MustCompile(`^[a-z0-9_-]+(/[a-z0-9_-]+)*$`)

// recordPath returns the path and query of a key in a space such as "kv" or "docs", with an optional further parameter.
// Any key that is not plain goes in the query, which proxies pass on as it is.
func recordPath(space, key, parameter string) string {
	path, separator := "/v1/"+space+"/"+key, "?"
	if !plainKey.MatchString(key) {
		path, separator = "/v1/"+space+"/?key="+strings.ReplaceAll(url.QueryEscape(key), "+", "%20"), "&"
	}
	if parameter == "" {
		return path
	}
	return path + separator + parameter
}

// memberPath refuses a name that no member can have, and that a proxy could tidy into one that some member has.
func memberPath(name string) (string, error) {
	if strings.ContainsAny(name, `/\;%`) {
		return "", &Error{Code: ErrNotFound, Detail: fmt.Sprintf("there is no such member: %q", name)}
	}
	return "/v1/members/" + url.PathEscape(name), nil
}

// checkAnswered refuses an answer that names another key than the one that was asked for.
func checkAnswered(asked, answered string) error {
	if answered != "" && answered != asked {
		return &Error{Code: ErrBadKey, Detail: fmt.Sprintf("asked for %q, and a proxy answered for %q", asked, answered)}
	}
	return nil
}
