package records

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
)

// Values says what follows the write's name in each value: Generated, Random, or
// else the fields of a line from the file at that path, which holds a JSON object on each.
type Values string

const (
	// Generated is the workload's own JSON. It is also what the zero Values means.
	Generated Values = "generated"
	// Documents is the same JSON, stored as documents and changed by patches.
	Documents Values = "documents"
	// Random is bytes that nothing can compress.
	Random Values = "random"

	randomWords = 29 // makes a random value about as long as a generated one
)

// files holds the lines of each file that has been read, by its Values.
var files sync.Map

func (v Values) check() error {
	if v == "" || v == Generated || v == Documents || v == Random {
		return nil
	}
	_, err := v.lines()
	return err
}

// lines returns the file's objects, each without its opening brace.
func (v Values) lines() ([][]byte, error) {
	if lines, ok := files.Load(v); ok {
		return lines.([][]byte), nil
	}
	text, err := os.ReadFile(string(v))
	if err != nil {
		return nil, fmt.Errorf("values are %s, %s, or a file: %w", Generated, Random, err)
	}
	var lines [][]byte
	for line := range bytes.Lines(text) {
		fields, isObject := bytes.CutPrefix(bytes.TrimSpace(line), []byte("{"))
		if !isObject || !json.Valid(line) || !bytes.Contains(fields, []byte(":")) {
			return nil, fmt.Errorf("line %d of %s is not a JSON object with a field", len(lines)+1, v)
		}
		lines = append(lines, fields)
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s is empty", v)
	}
	files.Store(v, lines)
	return lines, nil
}

func (v Values) appendLine(b []byte, r *rand.Rand) []byte {
	lines, err := v.lines()
	if err != nil {
		panic(err) // Catalog.Check comes first
	}
	return append(append(b, ','), lines[r.IntN(len(lines))]...)
}

func appendRandom(b []byte, r *rand.Rand) []byte {
	for range randomWords {
		b = binary.LittleEndian.AppendUint64(b, r.Uint64())
	}
	return b
}
