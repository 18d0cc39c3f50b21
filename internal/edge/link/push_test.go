package link

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"depotledger.example/depot/internal/edge/wire"
)

// An oldParent refuses the pushes that have times, as one on release 3.0 does. A picky one refuses all.
type oldParent struct {
	picky  bool
	pushes int
}

func (p *oldParent) RoundTrip(r *http.Request) (*http.Response, error) {
	p.pushes++
	request, _ := wire.Inflate(r.Body, func(int) error { return nil })
	if push, err := wire.ParsePush(request); err != nil || len(push.Times) > 0 || p.picky {
		return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"made":1}`))}, nil
}

func TestAPushThatIsRefusedGoesOnceMoreWithoutItsTimes(t *testing.T) {
	for _, picky := range []bool{false, true} {
		parent := &oldParent{picky: picky}
		l := New(t.Context(), Options{Parents: []string{"http://york"}, Transport: parent})
		pushed, err := l.Push(t.Context(), "http://york", "", wire.Push{Home: 1, First: 1, Ops: []wire.Op{{}}, Times: []int64{7}})
		if (err != nil) != picky || (pushed.Made == 1) == picky || parent.pushes != 2 {
			t.Errorf("%d pushes ended with %+v and %v", parent.pushes, pushed, err)
		}
	}
}
