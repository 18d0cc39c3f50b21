package versus

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/redis/go-redis/v9"
)

// valkey's replica keeps an append-only file, which it syncs each second. A batch is a pipeline of SETs.
type valkey struct {
	pair
	toWriter, toReplica *redis.Client
}

func (v *valkey) serve(ctx context.Context, s server, flags ...string) (*redis.Client, int, error) {
	c := redis.NewClient(&redis.Options{Addr: s.address.String(), ReadTimeout: patience})
	v.atClose(func() { c.Close() })
	command := append([]string{"valkey-server", "--bind", s.address.Addr().String(), "--port", fmt.Sprint(clientPort), "--save", ""}, flags...)
	pid, err := v.start(ctx, s, command, os.Kill, func() error { return c.Ping(ctx).Err() })
	return c, pid, err
}

func (v *valkey) startWriter(ctx context.Context) (err error) {
	if err = v.lay(clientPort); err == nil {
		v.toWriter, _, err = v.serve(ctx, v.writer, "--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0")
	}
	return err
}

func (v *valkey) startReplica(ctx context.Context) (pid int, err error) {
	v.toReplica, pid, err = v.serve(ctx, v.replica, "--appendonly", "yes", "--replicaof", v.link.Addr().String(), fmt.Sprint(linkPort))
	return pid, err
}

func (v *valkey) write(ctx context.Context, keys, values []string) error {
	pipeline := v.toWriter.Pipeline()
	for i, key := range keys {
		pipeline.Set(ctx, key, values[i], 0)
	}
	_, err := pipeline.Exec(ctx)
	return err
}

func (v *valkey) read(ctx context.Context, key string) (string, error) {
	return v.toReplica.Get(ctx, key).Result()
}

func (v *valkey) scan(ctx context.Context, visit func(key, value string)) error {
	all, err := v.toReplica.Keys(ctx, "*").Result() // SCAN may repeat a key
	if err != nil {
		return err
	}
	for keys := range slices.Chunk(all, fillBatch) {
		values, err := v.toReplica.MGet(ctx, keys...).Result()
		if err != nil {
			return err
		}
		for i, key := range keys {
			visit(key, fmt.Sprint(values[i]))
		}
	}
	return nil
}
