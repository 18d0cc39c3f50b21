package schema

import (
	"encoding/json"
	"testing"
)

func TestFormatsAndLengthsAreCheckedAsSpecified(t *testing.T) {
	for rule, c := range map[string]struct{ good, bad []string }{
		`"format":"time"`:          {[]string{"08:30:06.2z", "23:59:60-00:00"}, []string{"-0:-0:-0Z", "08:30:06++1:00", "25:00:00Z"}},
		`"format":"date-time"`:     {[]string{"2027-01-09t01:02:03+01:00"}, []string{"2027-01-09T+1:+2:+3Z", "2027-02-30T01:02:03Z"}},
		`"format":"ipv4"`:          {[]string{"10.0.0.1"}, []string{"+1.+2.-0.4", "1.2.3"}},
		`"format":"email"`:         {[]string{"j.patel+a@hollin.example", `"j p"@[10.0.0.1]`, "j@[IPv6:::1]"}, []string{"@hollin.example", "j@[+1.2.3.4]"}},
		`"format":"idn-email"`:     {[]string{"jürgen@bücher.example", "J@Hollin.example"}, []string{"banana", "@bücher.example", "a b@c", "a@-b"}},
		`"format":"idn-hostname"`:  {[]string{"bücher.example", "York"}, []string{"-- no host --", "", "a..b"}},
		`"format":"uri"`:           {[]string{"https://[::1]:80/a%20b?c=d&e#f", "urn:a:b"}, []string{"see: <the manual>", "a:%zz", "a:ü", "/a"}},
		`"format":"uri-reference"`: {[]string{"../a#b", ""}, []string{"a <b>"}},
		`"format":"iri"`:           {[]string{"https://hollin.example/ü"}, []string{"see: <ü>"}},

		`"minLength":18446744073709551616`: {nil, []string{"a"}},
		`"$ref":"#/$defs/a~1%20%25","$defs":{"a/ %":{"allOf":[{"$id":"a:b","maxLength":18446744073709551615}]}}`: {[]string{"a"}, nil},
	} {
		check := checkOf(t, "{"+rule+"}")
		for i, value := range append(c.good, c.bad...) {
			doc, _ := json.Marshal(value)
			if _, err := check.Validate(doc, DocumentWorkMax); (err == nil) != (i < len(c.good)) {
				t.Errorf("%q under %s: %v", value, rule, err)
			}
		}
	}
}
