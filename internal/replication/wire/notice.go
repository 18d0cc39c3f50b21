package wire

import "depotledger.example/depot/internal/replication/transport"

// A notice is a frame of a link that the peer need not understand. It travels as a ping whose payload begins with one of these.
const (
	NoticeFloor byte = iota + 1 // the edits that the sender must have before it answers
)

// The notices by which declarations travel ahead of their records.
const (
	NoticePolicyOffer    byte = iota + 10 // the edits that made the declarations by which the sender goes
	NoticePolicyQuestion                  // the edits that the sender's declarations reflect
	NoticePolicyNews                      // the answer: the declarations that those lack
)

// NoticeTime has the sender's wall clock, in Unix milliseconds.
const NoticeTime byte = 13

// NoticeLateness has the sender's protocol.Lateness, whenever that changes. It is zero until then.
const NoticeLateness byte = 30

// The notices by which a member borrows a retired dictionary. The last has its record, and the others its ID.
const (
	NoticeDictionaryQuery byte = iota + 70
	NoticeDictionaryOffer
	NoticeDictionaryRequest
	NoticeDictionaryLoan
)

// QueueNotice queues a notice on a link.
func QueueNotice(conn *transport.Conn, notice byte, body []byte) {
	conn.Queue(KindPing, []byte{notice}, body)
}

// ReceiveOnLink is Receive, but returns the pings that carry notices.
func ReceiveOnLink(conn *transport.Conn) (kind byte, payload []byte, err error) {
	return receive(conn, FrameBytesMax, true)
}
