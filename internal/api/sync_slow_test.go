package api

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/edge/wire"
)

func TestAPushMayTakeLongerThanAClientsBodyMay(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for longer than a stall")
	}
	t.Parallel()
	body := string(wire.Deflate(quarryPush(wire.Write{Key: "q/note", Value: []byte("x")}).Encode()))
	conn := running(t).asEdge("quarry", "q/").dial("POST "+wire.PushPath, len(body), body[:1])
	time.Sleep(admission.Stall + time.Second)
	conn.SetDeadline(time.Now().Add(patience))
	fmt.Fprint(conn, body[1:])
	if status := statusOn(conn); status != http.StatusOK {
		t.Errorf("the push was answered %d", status)
	}
}
