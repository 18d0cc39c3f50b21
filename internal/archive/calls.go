package archive

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/peercall"
	"depotledger.example/depot/internal/undo"
)

// A call is one message with a request in JSON. Its answer is a stream of bytes, in messages of any length.
const (
	serviceName = "archive"
	// requestBytesMax leaves room for the gaps of a hundred thousand origins.
	requestBytesMax, messageBytes = 16 << 20, 256 << 10
	// answerBytesMax is above a full page of history, and its gaps.
	answerBytesMax = 64 << 20
)

// The kinds of request, with what each is answered by.
const (
	kindLog     = "log"     // the batches of Dots and Prefixes that the member's log has, up to about Bytes
	kindTable   = "table"   // a table of some of Dots, with the rows of Prefixes, or nothing
	kindBase    = "base"    // the latest base before Time, or nothing
	kindReceipt = "receipt" // those of Dots that the archive still needs
	kindList    = "list"    // an Answer with a page for Query
	kindPast    = "past"    // an Answer with the record of Key at Time
	kindUndo    = "undo"    // an Answer with the plans for Undo
	kindStatus  = "status"  // a Status
	kindTime    = "time"    // what the member's clock says
)

type request struct {
	Kind     string
	Dots     causal.DotSet  `json:",omitempty"`
	Prefixes keyset.Set     `json:",omitempty"`
	Bytes    int            `json:",omitempty"`
	Key      string         `json:",omitempty"`
	Time     table.Time     `json:",omitempty"`
	Query    *history.Query `json:",omitempty"`
	Undo     *undo.Query    `json:",omitempty"`
	// Seen is the asker's clock. The archive waits a moment for those edits, so that it shows all that the asker does.
	Seen causal.Clock `json:",omitempty"`
	// Hurry asks for a flush before a receipt, or for a status only once the archive has begun on its declaration.
	Hurry bool `json:",omitempty"`
}

func (s *Service) reaches(m causal.MemberID) bool { return m == s.self || s.host.Reaches(m) }

// call has a member answer a request, which may be this one, and gives read the answer.
func (s *Service) call(ctx context.Context, to causal.MemberID, req request, read func(io.Reader) error) error {
	if to == s.self {
		in, out := io.Pipe()
		done := make(chan struct{})
		go func() {
			defer close(done)
			out.CloseWithError(s.answer(ctx, out, req))
		}()
		defer func() { in.Close(); <-done }()
		return read(in)
	}
	conn, err := s.host.Call(ctx, to, serviceName)
	if err != nil {
		return err
	}
	defer conn.Close()
	message, err := json.Marshal(req)
	if err == nil {
		err = conn.Send(message)
	}
	if err != nil {
		return err
	}
	return read(&connReader{conn: conn})
}

// ask is call for an answer in JSON.
func (s *Service) ask(ctx context.Context, to causal.MemberID, req request, answer any) error {
	return s.call(ctx, to, req, func(in io.Reader) error {
		return json.NewDecoder(io.LimitReader(in, answerBytesMax)).Decode(answer)
	})
}

// serve is the peercall.Handler.
func (s *Service) serve(ctx context.Context, conn peercall.Conn) error {
	defer context.AfterFunc(s.ctx, conn.Close)()
	message, err := conn.Receive(requestBytesMax)
	if err != nil {
		return err
	}
	var req request
	if err := json.Unmarshal(message, &req); err != nil {
		return err
	}
	req.Dots, req.Prefixes = causal.NewDotSet(req.Dots...), keyset.Of(req.Prefixes...)
	out := bufio.NewWriterSize(connWriter{conn}, 32<<10)
	if err := s.answer(ctx, out, req); err != nil {
		return err
	}
	return out.Flush()
}

func (s *Service) answer(ctx context.Context, out io.Writer, req request) error {
	reply := func(answer any, err error) error {
		if err != nil {
			return err
		}
		return json.NewEncoder(out).Encode(answer)
	}
	switch req.Kind {
	case kindLog:
		return s.sendLog(ctx, out, req)
	case kindTime:
		return reply(s.host.Now(), nil)
	case kindStatus:
		return reply(s.statusFor(ctx, req), nil)
	}
	return s.withKeeper(ctx, func(ctx context.Context, k *keeper) error {
		switch req.Kind {
		case kindTable:
			if err := k.flushIfHas(ctx, req.Dots); err != nil {
				return err
			}
			return k.folder.CopyEdits(out, req.Dots, req.Prefixes, k.task(budget.Repair))
		case kindBase:
			return k.folder.CopyBase(out, req.Time, k.task(budget.Repair))
		case kindReceipt:
			return reply(k.receipt(ctx, req))
		case kindList, kindPast, kindUndo:
			return reply(k.read(ctx, req))
		}
		return errors.New("it does not know that kind of request")
	})
}

// flushIfHas flushes if some of the dots are only in memory.
func (k *keeper) flushIfHas(ctx context.Context, dots causal.DotSet) error {
	view := k.folder.View(nil)
	view.Close()
	if len(folder.Common(k.folder.Needs(dots), view.Runs.Dots())) == 0 {
		return nil
	}
	return k.flushNow(ctx)
}

type connWriter struct{ conn peercall.Conn }

func (w connWriter) Write(data []byte) (int, error) {
	for message := range slices.Chunk(data, messageBytes) {
		if err := w.conn.Send(message); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

type connReader struct {
	conn peercall.Conn
	rest []byte
	err  error
}

func (r *connReader) Read(p []byte) (int, error) {
	for len(r.rest) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.rest, r.err = r.conn.Receive(messageBytes)
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
