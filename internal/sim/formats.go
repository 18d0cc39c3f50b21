package sim

import (
	"path/filepath"
	"sync"
	"testing"

	"depotledger.example/depot/internal/format"
)

var formatsByTest sync.Map

// UseFormats sets the default of Config.Formats for a test and its subtests, so that it can play another test's story in them.
func UseFormats(t *testing.T, formats format.Range) {
	formatsByTest.Store(t.Name(), formats)
	t.Cleanup(func() { formatsByTest.Delete(t.Name()) })
}

func defaultFormats(t *testing.T) format.Range {
	for name := t.Name(); name != "."; name = filepath.Dir(name) {
		if formats, ok := formatsByTest.Load(name); ok {
			return formats.(format.Range)
		}
	}
	return format.Supported
}
