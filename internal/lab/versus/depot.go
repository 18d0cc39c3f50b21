package versus

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/shaper"
)

// depot is two members of Depot Ledger, with their default settings.
type depot struct {
	site
	cluster             *cluster.Cluster
	toWriter, toReplica *client.Client
	contexts            sync.Map // that the last write of each key was given
}

func (d *depot) serve(ctx context.Context, m *cluster.Member, cores []int) (*client.Client, error) {
	m.Cores = cores
	if err := cluster.StartAll(ctx, []*cluster.Member{m}); err != nil {
		return nil, err
	}
	return d.cluster.Client(m)
}

func (d *depot) startWriter(ctx context.Context) (err error) {
	d.cluster, err = cluster.Found(ctx, cluster.Config{Binary: "depot", Dir: filepath.Join(d.dir, "cluster"), Members: 1, Links: &shaper.Links{}})
	if err == nil {
		d.toWriter, err = d.serve(ctx, d.cluster.Members()[0], d.writerCores)
	}
	return err
}

func (d *depot) startReplica(ctx context.Context) (int, error) {
	m, err := d.cluster.Add(ctx, d.cluster.Members()[0])
	if err != nil {
		return 0, err
	}
	d.toReplica, err = d.serve(ctx, m, d.replicaCores)
	return m.PID(), err
}

func (d *depot) write(ctx context.Context, keys, values []string) error {
	ops := make([]client.Op, len(keys))
	for i, key := range keys {
		ops[i] = client.Op{Key: key, Value: []byte(values[i])}
		if seen, ok := d.contexts.Load(key); ok {
			ops[i].Context = seen.(client.Context)
		}
	}
	results, err := d.toWriter.Batch(ctx, ops)
	for i, result := range results {
		d.contexts.Store(keys[i], result.Context)
	}
	return err
}

func (d *depot) read(ctx context.Context, key string) (string, error) {
	item, err := d.toReplica.Get(ctx, key)
	if err != nil {
		return "", err
	} else if len(item.Siblings) != 1 {
		return "", fmt.Errorf("%s has %d values", key, len(item.Siblings))
	}
	return string(item.Siblings[0].Value), nil
}

func (d *depot) scan(ctx context.Context, visit func(key, value string)) error {
	for item, err := range d.toReplica.Scan(ctx, client.Query{Prefix: records.Prefix, PageSize: fillBatch}) {
		if err != nil {
			return err
		}
		for _, sibling := range item.Siblings {
			visit(item.Key, string(sibling.Value))
		}
	}
	return nil
}

func (d *depot) wireBytes() int64 {
	sent, received := d.cluster.Network.Bytes(0)
	return sent + received
}

func (d *depot) close() {
	if d.cluster != nil {
		d.cluster.Close()
	}
}
