package document_test

import (
	"depotledger.example/depot/internal/document"
)

const key = document.Prefix + "wagon/7"

type fataler interface{ Fatalf(string, ...any) }

// reached counts the checks of a document that had a fold.
type reached struct{ sure, doubted int }
