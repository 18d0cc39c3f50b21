package kv

import (
	"errors"

	"depotledger.example/depot/internal/document"
)

// ErrOverdue is a Guard's refusal of a patch to a document whose time is up.
var ErrOverdue = errors.New("the document is overdue")

// A Guard is shown a document as it is before a patch, and may refuse that. It must not change the document.
type Guard func(*document.Document) error
