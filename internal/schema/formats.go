package schema

import (
	"errors"
	"regexp"
	"strings"
	"sync"
	"unicode"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"golang.org/x/net/idna"
)

const (
	timeShape = `\d\d:\d\d:\d\d(\.\d+)?([zZ]|[+-]\d\d:\d\d)`
	uriBytes  = `-\w.~:/?#\[\]@!$&'()*+,;=`
)

// shapes are what a string must match as well as the library's check, which reads numbers that have signs, and any URL that net/url does.
var shapes = map[string]*regexp.Regexp{
	"time":          regexp.MustCompile(`^` + timeShape + `$`),
	"date-time":     regexp.MustCompile(`^\d{4}-\d\d-\d\d[tT]` + timeShape + `$`),
	"ipv4":          regexp.MustCompile(`^[\d.]+$`),
	"email":         regexp.MustCompile(`^[ -~]+@([-\w.]+|\[[\d.]+\]|\[IPv6:.+\])$`),
	"uri":           uriShape,
	"uri-reference": uriShape,
	"iri":           iriShape,
	"iri-reference": iriShape,
}

var (
	uriShape = regexp.MustCompile(`^(?:[` + uriBytes + `]|%[[:xdigit:]]{2})*$`)
	iriShape = regexp.MustCompile(`^(?:[` + uriBytes + `\x{a0}-\x{10ffff}]|%[[:xdigit:]]{2})*$`)

	errMisspelt = errors.New("a character is missing or out of place")
)

// tighten returns a format, which may be nil, with its shape.
func tighten(f *jsonschema.Format) *jsonschema.Format {
	if f == nil || shapes[f.Name] == nil {
		return f
	}
	return stringFormat(f.Name, func(s string) error {
		if err := f.Validate(s); err != nil || shapes[f.Name].MatchString(s) {
			return err
		}
		return errMisspelt
	})
}

func stringFormat(name string, check func(string) error) *jsonschema.Format {
	return &jsonschema.Format{Name: name, Validate: func(v any) error {
		if s, isString := v.(string); isString {
			return check(s)
		}
		return nil
	}}
}

// addFormats registers the two that the library lacks.
func addFormats(c *jsonschema.Compiler) {
	c.RegisterFormat(stringFormat("idn-hostname", func(s string) error {
		_, err := asciiHost(s)
		return err
	}))
	c.RegisterFormat(stringFormat("idn-email", checkIDNEmail))
}

// hostBytesMax is four for each character that a name may have. Encoding a longer one takes quadratic time.
const hostBytesMax = 1 << 10

var hostnames = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.VerifyDNSLength(true))

func asciiHost(name string) (string, error) {
	if len(name) > hostBytesMax {
		return "", errors.New("the name is too long")
	}
	return hostnames.ToASCII(name)
}

// checkIDNEmail follows RFC 6531: before the @, a character beyond ASCII may stand wherever a letter may.
func checkIDNEmail(s string) (err error) {
	at := strings.LastIndexByte(s, '@') + 1
	local, domain := []byte(s[:at]), s[at:]
	for i, b := range local {
		if b > unicode.MaxASCII {
			local[i] = 'a'
		}
	}
	if !strings.HasPrefix(domain, "[") {
		if domain, err = asciiHost(domain); err != nil {
			return err
		}
	}
	return emailFormat().Validate(string(local) + domain)
}

// emailFormat is the library's, which it gives only to a schema.
var emailFormat = sync.OnceValue(func() *jsonschema.Format {
	c := jsonschema.NewCompiler()
	c.AssertFormat()
	_ = c.AddResource(location, map[string]any{"format": "email"}) // or MustCompile panics
	return tighten(c.MustCompile(location).Format)
})
