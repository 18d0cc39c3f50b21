package versus

import (
	"context"
	"errors"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/records"
)

// depot is a member of Depot Ledger.
type depot struct{ *client.Client }

// Depot returns the member at a URL. Like the client of CouchDB, it keeps no session and retries nothing.
func Depot(url, token string) (Node, error) {
	c, err := client.New(url, client.Options{Token: token, HTTPClient: pool, NoRetry: true, NoSession: true})
	return depot{c}, err
}

func itemOf(from client.Item) item {
	it := item{key: from.Key, context: string(from.Context)}
	for _, s := range from.Siblings {
		it.siblings = append(it.siblings, sibling{s.Dot, string(s.Value)})
	}
	return it
}

func (d depot) read(ctx context.Context, key string) (item, error) {
	it, err := d.Get(ctx, key)
	return itemOf(it), err
}

func (d depot) write(ctx context.Context, c change) (string, error) {
	result, err := d.Put(ctx, c.key, c.value, client.Context(c.context))
	return result.Dot, err
}

func (d depot) readAll(ctx context.Context) (map[string]item, error) {
	items := map[string]item{}
	for it, err := range d.Scan(ctx, client.Query{Prefix: records.Prefix, PageSize: batchRecords}) {
		if err != nil {
			return nil, err
		}
		items[it.Key] = itemOf(it)
	}
	return items, nil
}

func (d depot) writeMany(ctx context.Context, changes []change) error {
	ops := make([]client.Op, len(changes))
	for i, c := range changes {
		ops[i] = client.Op{Key: c.key, Value: c.value, Context: client.Context(c.context)}
	}
	_, err := d.Batch(ctx, ops)
	return err
}

func (d depot) watch(ctx context.Context, opened func(), saw func(key, version string)) error {
	for event, err := range d.Watch(ctx, records.Prefix) {
		if err != nil {
			return err
		} else if event.Kind == client.Reset {
			return errors.New("it skipped changes")
		}
		opened()
		for _, s := range event.Item.Siblings {
			saw(event.Item.Key, s.Dot)
		}
	}
	return ctx.Err()
}

func (d depot) edits(ctx context.Context) (int64, error) {
	status, err := d.Status(ctx)
	if err != nil || status.State != "ready" {
		return 0, err
	}
	return status.EditsTotal, nil
}
