package history

import "strings"

// The promises hold for each field of a document, so a record treats a field as a key of its own, and a
// patch as a batch of writes to those keys. A set is one key whose siblings are its elements, and a counter is
// one whose siblings are the writes that its total is made of.
const fieldMark = "|"

// FieldKey returns the key that stands for the field at a JSON Pointer.
func FieldKey(document, path string) string { return document + fieldMark + path }

// RecordOf returns the document that a FieldKey is in. Any other key is its own record.
func RecordOf(key string) string {
	record, _, _ := strings.Cut(key, fieldMark)
	return record
}

// IsField reports whether key is a FieldKey.
func IsField(key string) bool { return strings.Contains(key, fieldMark) }
