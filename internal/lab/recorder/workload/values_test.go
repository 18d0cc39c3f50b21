package workload

import "testing"

func TestALineWithNoValueIsADocumentsWhateverEndsItsNote(t *testing.T) {
	line, err := DecodeLine([]byte(`{"key":"d/1","note":"may have deleted it, or some of its fields; the cluster lacks an increment"}`))
	if err != nil || !line.Docs {
		t.Errorf("it is read as %+v, %v", line, err)
	}
}
