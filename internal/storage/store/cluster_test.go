package store_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/replica"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/store/remote"
	"bulkhead/internal/storage/txn"
)

const shards = 6

// cluster is a meta and three stores in this process, with one table.
type cluster struct {
	testing.TB
	catalog *catalog.Catalog
	txns    *txn.Client
	remote  *remote.Client
	stores  []*store.Store
	stops   []func()
	table   *schema.Table
}

func startCluster(t testing.TB) *cluster {
	meta := catalogtest.Start(t, catalogtest.Options{Shards: shards, Nodes: 3})
	client := wire.NewClient(meta.TLS)
	c := &cluster{TB: t, catalog: meta.Connect(t)}
	c.txns, c.remote = txn.NewClient(c.catalog, client), remote.NewClient(c.catalog, client)
	for i := range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		name, own, server := fmt.Sprint("node-", i), meta.Connect(t), wire.NewServer(meta.TLS)
		id, err := own.Join(t.Context(), placement.Node{Name: name, Machine: name, Addr: listener.Addr().String(), Cores: 1})
		require.NoError(t, err)
		s, err := store.Open(store.Config{Node: id, Dir: t.TempDir(), Memory: 64 << 20, Catalog: own, Server: server, Client: client})
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		c.stores = append(c.stores, s)
		c.stops = append(c.stops, func() {
			c.stops[i] = func() {}
			server.Close()
			require.NoError(t, s.Close())
		})
		t.Cleanup(func() { c.stops[i]() })
	}
	for m, changed := c.catalog.Map(); len(m.Shards) == 0; m, changed = c.catalog.Map() {
		<-changed
	}
	for _, s := range c.stores { // a shard bears the loss of a node only once all of its replicas have caught up
		require.Eventually(t, func() bool {
			return len(slices.DeleteFunc(s.Host().Status(), func(r replica.ShardStatus) bool { return !r.Trusted })) == shards
		}, time.Minute, 10*time.Millisecond)
	}
	require.NoError(t, c.catalog.CreateDatabase(t.Context(), catalog.Database{Name: "d"}))
	table, err := schema.New("d", "t", []schema.Column{{Name: "k", Type: schema.Type{Kind: schema.Int, Bits: 64}}}, []string{"k"})
	require.NoError(t, err)
	c.table, err = c.catalog.CreateTable(t.Context(), table)
	require.NoError(t, err)
	return c
}

func name(n int) string { return fmt.Sprintf("%05d", n) }

func (c *cluster) key(n int) []byte {
	id := int(crc32.ChecksumIEEE([]byte(name(n))) % shards)
	return append(codec.AppendPrefix(nil, id, c.table.ID, schema.PrimaryID), name(n)...)
}

func (c *cluster) begin() *txn.Txn {
	tx, err := c.txns.Begin(c.Context())
	require.NoError(c, err)
	c.Cleanup(tx.Rollback)
	return tx
}

func (c *cluster) put(value string, keys ...int) error {
	tx := c.begin()
	for _, n := range keys {
		require.NoError(c, tx.Put(c.key(n), []byte(value)))
	}
	return tx.Commit(c.Context())
}

// scan returns "name=value" in the order visited.
func (c *cluster) scan(tx *txn.Txn, r txn.Range) (entries []string) {
	r.Table, r.Index = c.table.ID, schema.PrimaryID
	for it := tx.Scan(r); ; {
		key, value, err := it.Next(c.Context())
		if errors.Is(err, io.EOF) {
			return entries
		}
		require.NoError(c, err)
		entries = append(entries, string(key[codec.PrefixLen:])+"="+string(value))
	}
}

func (c *cluster) holds(want ...string) { require.Equal(c, want, c.scan(c.begin(), txn.Range{})) }

// prewrite leaves a transaction's locks behind, as a gateway that dies would.
func (c *cluster) prewrite(value string, keys ...int) *txn.Protocol {
	start, _, err := c.catalog.Now(c.Context())
	require.NoError(c, err)
	var mutations []shard.Mutation
	for _, n := range keys {
		mutations = append(mutations, shard.Mutation{Op: shard.Put, Key: c.key(n), Value: []byte(value)})
	}
	p, err := txn.NewProtocol(start, c.tables, mutations)
	require.NoError(c, err)
	for _, proposal := range p.Prewrites() {
		_, err := c.remote.Propose(c.Context(), proposal)
		require.NoError(c, err)
	}
	return p
}

func (c *cluster) tables(schema.TableID) *schema.Table { return c.table }

func (c *cluster) decide(p *txn.Protocol) error {
	at, _, err := c.catalog.Now(c.Context())
	require.NoError(c, err)
	decision, err := p.Decision(at, c.tables)
	require.NoError(c, err)
	return p.Decided(c.remote.Propose(c.Context(), decision))
}

// prepare claims the table and stages one key.
func (c *cluster) prepare(value string, n int) catalog.Job {
	ctx, id := c.Context(), codec.ShardOf(c.key(n))
	job, _, err := c.catalog.Submit(ctx, catalog.Job{Kind: catalog.Import, Database: c.table.Database, TableName: c.table.Name, Coordinator: 1, Generation: c.table.Generation})
	require.NoError(c, err)
	claimed, _, err := c.catalog.Claim(ctx, job.Hold(), catalog.Claim{Table: c.table.ID, Generation: c.table.Generation})
	require.NoError(c, err)
	job = *claimed
	require.NoError(c, c.stores[0].Host().ReadBarrier(ctx, id))
	file := c.stores[0].Host().CreateFile(ctx, id)
	w := packed.NewWriter(file, packed.Target{Prefix: c.key(n)[:codec.PrefixLen], Version: job.Version})
	require.NoError(c, w.Add(c.key(n)[codec.PrefixLen:], []byte(value)))
	require.NoError(c, errors.Join(w.Close(), file.Durable(ctx)))
	_, err = c.stores[0].Prepare(ctx, id, store.Load{
		Job: job.ID, Epoch: job.Epoch, Table: c.table.ID, Version: job.Version,
		Files: []store.LoadFile{{Index: schema.PrimaryID, File: file.File()}},
	})
	require.NoError(c, err)
	return job
}

func (c *cluster) conflicts(ctx context.Context, job catalog.Job, n int) ([][]byte, error) {
	require.NoError(c, c.stores[1].Host().ReadBarrier(ctx, codec.ShardOf(c.key(n))))
	return c.stores[1].Conflicts(ctx, codec.ShardOf(c.key(n)), c.table.ID, job.Version, 10)
}
