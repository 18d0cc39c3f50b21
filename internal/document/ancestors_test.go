package document_test

import (
	"fmt"
	"testing"
)

// York has a long line of values behind the one that Crewe holds. The tablet is shown that one, and then patches twice.
func TestAPatchsContextRemembersTheValueThatItWasShownInADocumentWithALongPast(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	for i := range 100 {
		york.write(fmt.Sprintf(`{"status":%d}`, i), york.read())
	}
	crewe.take(york)
	ctx := york.write(`{"status":"worn"}`, york.read())
	leeds.take(york)
	crewe.write("", leeds.write(`{"status":"fit"}`, ctx))
	crewe.shows("")
}

// Derby gets the last patch without Crewe's, which removed the old status and left nothing to wait for.
func TestOneFieldsLongPastDoesNotKeepAPatchFromCuttingAnothersLastValue(t *testing.T) {
	york, leeds, crewe, derby := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3), newDepot(t, 4)
	for i := range 100 {
		york.write(fmt.Sprintf(`{"miles":%d}`, i), york.read())
	}
	york.write(`{"status":"old","by":"Ann"}`, nil)
	leeds.take(york)
	leeds.write(`{"by":"Bob"}`, leeds.read())
	crewe.take(leeds)
	derby.take(leeds)
	crewe.write(`{"status":null,"note":"x"}`, crewe.read())
	leeds.take(crewe)
	ctx := leeds.read()
	york.write(`{"unseen":1}`, nil)
	leeds.take(york)
	b, _, _ := leeds.try(`{"status":"new"}`, ctx)
	derby.Apply(b)
	derby.shows(`{"by":"Bob","miles":99,"status":"new"}`)
}
