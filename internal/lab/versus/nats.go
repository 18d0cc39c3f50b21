package versus

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// natsKV's replica is a leaf node that mirrors a bucket of JetStream. A batch is puts that are sent before any is answered.
type natsKV struct {
	pair
	toWriter jetstream.JetStream
	mirror   jetstream.Stream
}

const (
	bucket       = "records"
	bucketPrefix = "$KV." + bucket + "."
)

func (n *natsKV) serve(ctx context.Context, s server, leafNodes string) (js jetstream.JetStream, pid int, err error) {
	config := fmt.Sprintf("listen: %q\nserver_name: %s\nwrite_deadline: %q\njetstream {store_dir: %q, domain: %[2]s}\nleafnodes {%[5]s}\n",
		s.address, s.name, patience, s.dir, leafNodes)
	if err := os.WriteFile(s.dir+".conf", []byte(config), 0o600); err != nil {
		return nil, 0, err
	}
	var conn *nats.Conn
	pid, err = n.start(ctx, s, []string{"nats-server", "-c", s.dir + ".conf"}, os.Kill, func() (err error) {
		conn, err = nats.Connect(s.address.String())
		return err
	})
	if err == nil {
		n.atClose(conn.Close)
		js, err = jetstream.New(conn, jetstream.WithPublishAsyncTimeout(patience), jetstream.WithPublishAsyncMaxPending(2*clients*fillBatch))
	}
	return js, pid, err
}

func (n *natsKV) startWriter(ctx context.Context) (err error) {
	if err := n.lay(peerPort); err != nil {
		return err
	}
	if n.toWriter, _, err = n.serve(ctx, n.writer, fmt.Sprintf(`listen: "%s:%d", compression: s2_better`, n.writer.address.Addr(), peerPort)); err == nil {
		_, err = n.toWriter.CreateKeyValue(ctx, jetstream.KeyValueConfig{Bucket: bucket})
	}
	return err
}

func (n *natsKV) startReplica(ctx context.Context) (int, error) {
	js, pid, err := n.serve(ctx, n.replica, fmt.Sprintf(`remotes: [{url: "nats-leaf://%s", compression: s2_better}]`, n.link))
	if err == nil { // a mirror that is made before the link would wait seconds to try again
		err = retry(ctx, func() error {
			_, err := js.Conn().Request("$JS."+n.writer.name+".API.INFO", nil, time.Second)
			return err
		})
	}
	if err == nil {
		_, err = js.CreateKeyValue(ctx, jetstream.KeyValueConfig{Bucket: bucket, Mirror: &jetstream.StreamSource{Name: bucket, Domain: n.writer.name}})
	}
	if err == nil {
		n.mirror, err = js.Stream(ctx, "KV_"+bucket)
	}
	return pid, err
}

func (n *natsKV) write(ctx context.Context, keys, values []string) (err error) {
	answers := make([]jetstream.PubAckFuture, len(keys))
	for i, key := range keys {
		if answers[i], err = n.toWriter.PublishAsync(bucketPrefix+key, []byte(values[i])); err != nil {
			return err
		}
	}
	for _, answer := range answers {
		select {
		case <-answer.Ok():
		case err := <-answer.Err():
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (n *natsKV) read(ctx context.Context, key string) (string, error) {
	last, err := n.mirror.GetLastMsgForSubject(ctx, bucketPrefix+key)
	if err != nil {
		return "", err
	}
	return string(last.Data), nil
}

func (n *natsKV) scan(ctx context.Context, visit func(key, value string)) error {
	consumer, err := n.mirror.CreateConsumer(ctx, jetstream.ConsumerConfig{AckPolicy: jetstream.AckNonePolicy, MemoryStorage: true})
	if err != nil {
		return err
	}
	messages, err := consumer.Messages()
	if err != nil {
		return err
	}
	defer messages.Stop()
	for range consumer.CachedInfo().NumPending {
		message, err := messages.Next(jetstream.NextMaxWait(patience))
		if err != nil {
			return err
		}
		visit(message.Subject()[len(bucketPrefix):], string(message.Data()))
	}
	return nil
}
