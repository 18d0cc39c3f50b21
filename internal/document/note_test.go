package document_test

import (
	"fmt"
	"strings"
)

func partName(i int) string { return fmt.Sprintf("brake-pad-%04d", i) }

// eachPart returns a patch that gives one value to so many fields.
func eachPart(parts int, value string) string {
	var fields []string
	for i := range parts {
		fields = append(fields, fmt.Sprintf(`"%s":%s`, partName(i), value))
	}
	return "{" + strings.Join(fields, ",") + "}"
}
