package bulk

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"depotledger.example/depot/internal/cli/datafile"
)

// A KeyTemplate such as part/{serial} makes a record's key from its fields.
type KeyTemplate struct {
	literals []string // before each field, and after the last
	fields   []string
}

var placeholder = regexp.MustCompile(`\{([^{}]+)\}`)

// UnmarshalText reads a template, which must name a field.
func (k *KeyTemplate) UnmarshalText(text []byte) error {
	*k = KeyTemplate{literals: placeholder.Split(string(text), -1)}
	for _, match := range placeholder.FindAllStringSubmatch(string(text), -1) {
		k.fields = append(k.fields, match[1])
	}
	if len(k.fields) == 0 || strings.ContainsAny(strings.Join(k.literals, ""), "{}") {
		return errors.New("it must name a column in braces, as 'part/{serial}' does, and have no other braces")
	}
	return nil
}

// prefix is what every key begins with.
func (k *KeyTemplate) prefix() string { return k.literals[0] }

func (k *KeyTemplate) keyOf(object []byte) (string, error) {
	fields, err := datafile.Fields(object)
	if err != nil {
		return "", err
	}
	key := k.prefix()
	for i, name := range k.fields {
		text := []byte(fields[name]) // a number is taken as it is spelled
		switch fields[name].Kind() {
		case '0':
		case '"':
			if text, err = unquote(fields, name); err != nil {
				return "", err
			}
		case 'n':
			text = nil
		case 0:
			return "", fmt.Errorf("the key needs the field %q, which is missing", name)
		default:
			return "", fmt.Errorf("the key needs %q to be a string or a number", name)
		}
		if trimmed := strings.TrimSpace(string(text)); trimmed == "" {
			return "", fmt.Errorf("the key needs %q, which is empty", name)
		} else if len(trimmed) < len(text) {
			return "", fmt.Errorf("the key needs %q, which has spaces around it: %.100q", name, text)
		}
		key += string(text) + k.literals[i+1]
	}
	return key, nil
}
