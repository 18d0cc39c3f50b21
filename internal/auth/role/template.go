package role

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"depotledger.example/depot/internal/auth/token"
)

// checkTemplate passes a prefix in which each {claim} is followed by a separator.
// Without one, the claim "york" would reach the keys of "yorkshire", and the claim "y" those of both.
func checkTemplate(template string) error {
	if err := token.CheckPrefix(template); err != nil {
		return err
	}
	for rest := template; ; {
		text, after, opened := strings.Cut(rest, "{")
		claim, after, closed := strings.Cut(after, "}")
		separator, _ := utf8.DecodeRuneInString(after)
		switch {
		case strings.Contains(text, "}") || opened && (!closed || claim == "" || strings.Contains(claim, "{")):
			return fmt.Errorf("in the prefix %.80q, braces may only enclose the name of a claim", template)
		case !opened:
			return nil
		case after == "" || separator == '{' || unicode.IsLetter(separator) || unicode.IsDigit(separator):
			return fmt.Errorf("in the prefix %.80q, a separator such as / must follow {%.40s}, or a short claim would reach the keys of longer ones", template, claim)
		}
		rest = after
	}
}

// fill puts claims into a template that checkTemplate has passed. It reports false if one is missing or empty,
// or holds a slash, a control character or its own separator. A claim's text is never read as a template.
func fill(template string, claims map[string]string) (prefix string, filled bool) {
	for {
		text, rest, opened := strings.Cut(template, "{")
		if prefix += text; !opened {
			return prefix, token.CheckPrefix(prefix) == nil
		}
		claim, rest, _ := strings.Cut(rest, "}")
		separator, _ := utf8.DecodeRuneInString(rest)
		value := claims[claim]
		if value == "" || strings.ContainsRune(value, '/') || strings.ContainsRune(value, separator) {
			return "", false
		}
		prefix, template = prefix+value, rest
	}
}
