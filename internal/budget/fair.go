package budget

// A FairQueue serves its clients in turn, and each one's items in order. The zero value is empty.
type FairQueue[T any] struct {
	items   map[string][]T // by client; none is empty
	clients []string       // those that have items, the next first
	length  int
}

// Len returns how many items wait.
func (q *FairQueue[T]) Len() int { return q.length }

// Ahead returns at most how many items would be served before a new one of a client's.
func (q *FairQueue[T]) Ahead(client string) int {
	return min(q.length, (len(q.items[client])+1)*len(q.clients))
}

// Push adds an item of a client's.
func (q *FairQueue[T]) Push(client string, item T) {
	if q.items == nil {
		q.items = map[string][]T{}
	}
	if len(q.items[client]) == 0 {
		q.clients = append(q.clients, client)
	}
	q.items[client] = append(q.items[client], item)
	q.length++
}

// Pop removes the oldest item of the client whose turn it is.
func (q *FairQueue[T]) Pop() (item T, ok bool) {
	if q.length == 0 {
		return item, false
	}
	client := q.clients[0]
	items := q.items[client]
	item, q.clients, q.length = items[0], q.clients[1:], q.length-1
	if clear(items[:1]); len(items) == 1 {
		delete(q.items, client)
	} else {
		q.items[client], q.clients = items[1:], append(q.clients, client)
	}
	return item, true
}
