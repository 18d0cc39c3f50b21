package before

import "testing"

func TestCovers(t *testing.T) {
	if !Covers(1, 1) {
		t.Fail()
	}
}

func TestFollows(t *testing.T) {
	if !Follows(1, 2) {
		t.Fail()
	}
}
