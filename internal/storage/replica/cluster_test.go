package replica_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica"
)

type nodeID = placement.NodeID

const (
	tick     = 10 * time.Millisecond
	patience = 20 * time.Second
)

// cluster runs Hosts in this process, over real sockets. Each node has a
// listener for each caller, so that a link can be cut in one direction.
type cluster struct {
	testing.TB
	options options
	root    string
	tls     *tls.Config

	mu      sync.Mutex
	layout  placement.Map
	changed chan struct{}
	addrs   map[link]string
	cut     map[link]bool
	carried map[link]int // bytes
	nodes   map[nodeID]*node
	cutoffs map[nodeID]placement.Cutoffs
	losses  map[int]placement.Acceptance
}

type link struct{ from, to nodeID }

type node struct {
	*replica.Host
	machine *toy
	server  *wire.Server
	client  *wire.Client
}

type options struct {
	nodes, shards int
	tick          time.Duration
	memory        int64
	copyLimit     func() int64
	// lag is how long all that is sent now takes to arrive.
	lag func() time.Duration
}

// newCluster starts nodes 1 to n. Every shard begins on the first three, and node 1 leads shard 0.
func newCluster(t testing.TB, o options) *cluster {
	o = options{cmp.Or(o.nodes, 3), cmp.Or(o.shards, 1), cmp.Or(o.tick, tick), cmp.Or(o.memory, 200<<20), o.copyLimit, o.lag}
	c := &cluster{
		TB: t, options: o, root: t.TempDir(), tls: wiretest.TLS(t), changed: make(chan struct{}),
		addrs: map[link]string{}, cut: map[link]bool{}, carried: map[link]int{}, nodes: map[nodeID]*node{},
		cutoffs: map[nodeID]placement.Cutoffs{},
	}
	c.layout.Nodes = map[nodeID]placement.Node{}
	copies := min(o.nodes, placement.DefaultCopies)
	for shard := range o.shards {
		var place placement.Shard
		for i := range copies {
			place.Target = append(place.Target, nodeID(1+(shard+i)%copies))
		}
		c.layout.Shards = append(c.layout.Shards, place)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, id := range c.running() {
				t.Logf("node %d: %+v", id, c.node(id).Status())
			}
		}
		c.kill(c.running()...)
	})
	for id := range o.nodes {
		c.start(nodeID(id + 1))
	}
	c.converge()
	return c
}

func (c *cluster) dir(id nodeID) string { return filepath.Join(c.root, fmt.Sprint(id)) }

func (c *cluster) node(id nodeID) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[id]
}

func (c *cluster) running() []nodeID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.nodes))
}

func (c *cluster) start(ids ...nodeID) { c.startBy(replica.Open, ids...) }

func (c *cluster) startBy(open func(replica.Config) (*replica.Host, error), ids ...nodeID) {
	for _, id := range ids {
		require.NoError(c, os.MkdirAll(c.dir(id), 0o700))
		machine, err := openToy(filepath.Join(c.dir(id), "toy"))
		require.NoError(c, err)
		n := &node{machine: machine, server: wire.NewServer(c.tls), client: wire.NewClient(c.tls)}
		c.mu.Lock()
		cutoffs := c.cutoffs[id]
		c.mu.Unlock()
		n.Host, err = open(replica.Config{
			Cutoffs: cutoffs, CopyLimit: c.options.copyLimit,
			Node: id, Dir: c.dir(id), Machine: machine, Directory: directory{c, id},
			Server: n.server, Client: n.client, Memory: c.options.memory, Tick: c.options.tick,
		})
		require.NoError(c, err)
		addrs := map[link]string{}
		for from := range c.options.nodes {
			socket, err := new(net.ListenConfig).Listen(c.Context(), "tcp", "127.0.0.1:0")
			require.NoError(c, err)
			l := link{nodeID(from + 1), id}
			addrs[l] = socket.Addr().String()
			go func() { _ = n.server.Serve(cuttable{socket, c, l}) }()
		}
		c.update(func(m *placement.Map) {
			maps.Copy(c.addrs, addrs)
			c.nodes[id] = n
			m.Nodes[id] = placement.Node{ID: id, Name: fmt.Sprint("node-", id), Live: true, GivenUp: m.Nodes[id].GivenUp}
		})
	}
}

// kill stops nodes, which keep their leases. What the toy had not synced is lost.
func (c *cluster) kill(ids ...nodeID) {
	var killed []*node
	c.mu.Lock()
	for _, id := range ids { // all at once, so that none has time to cut another off
		killed = append(killed, c.nodes[id])
		delete(c.nodes, id)
	}
	c.mu.Unlock()
	for _, n := range killed {
		n.server.Close()
		require.NoError(c, n.Close())
		n.client.Close()
	}
}

// stop is kill for a node that can still reach the catalog as it closes.
func (c *cluster) stop(id nodeID) {
	c.node(id).CutOffAll()
	c.kill(id)
}

func (c *cluster) wipe(ids ...nodeID) {
	for _, id := range ids {
		require.NoError(c, os.RemoveAll(c.dir(id)))
	}
}

// backUp copies a stopped node's disk, and returns the function that puts the copy back.
func (c *cluster) backUp(id nodeID) (restore func()) {
	backup := c.TempDir()
	require.NoError(c, os.CopyFS(backup, os.DirFS(c.dir(id))))
	return func() {
		c.wipe(id)
		require.NoError(c, os.CopyFS(c.dir(id), os.DirFS(backup)))
	}
}

func (c *cluster) update(change func(*placement.Map)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.layout)
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *cluster) mark(id nodeID, change func(*placement.Node)) {
	c.update(func(m *placement.Map) {
		n := m.Nodes[id]
		change(&n)
		m.Nodes[id] = n
	})
}

func (c *cluster) expire(id nodeID) { c.mark(id, func(n *placement.Node) { n.Live = false }) }
func (c *cluster) giveUp(id nodeID) {
	c.mark(id, func(n *placement.Node) { n.Live, n.GivenUp = false, true })
}

func (c *cluster) target(shard int, nodes ...nodeID) {
	c.update(func(m *placement.Map) { m.Shards[shard].Target = nodes })
}

// sever stalls the given links, and heals all others.
func (c *cluster) sever(links ...link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.cut)
	for _, l := range links {
		c.cut[l] = true
	}
}

// count adds to the bytes that a link has carried, and returns their sum.
func (c *cluster) count(l link, bytes int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.carried[l] += bytes
	return c.carried[l]
}

func (c *cluster) isolate(id nodeID) {
	var links []link
	for other := range c.options.nodes {
		links = append(links, link{id, nodeID(other + 1)}, link{nodeID(other + 1), id})
	}
	c.sever(links...)
}

// eventually retries check until it passes.
func (c *cluster) eventually(check func(t *assert.CollectT)) {
	c.Helper()
	require.EventuallyWithT(c, check, patience, tick)
}

// converge waits until every shard is on its target, trusted everywhere, led by the first and recorded.
func (c *cluster) converge() {
	c.Helper()
	c.eventually(func(t *assert.CollectT) {
		layout, _ := directory{c, 0}.Map()
		held := 0
		for _, id := range c.running() {
			for _, status := range c.node(id).Status() {
				place := layout.Shards[status.Shard]
				require.Contains(t, place.Target, id)
				require.ElementsMatch(t, place.Target, status.Voters)
				require.ElementsMatch(t, place.Target, place.Replicas)
				require.Equal(t, place.Target[0], status.Leader)
				require.Empty(t, status.Problem)
				held++
			}
		}
		for _, place := range layout.Shards {
			held -= len(place.Target)
		}
		require.Zero(t, held)
	})
}

// write proposes on whichever node leads, for as long as the command has surely not been applied.
func (c *cluster) write(ctx context.Context, shard int, command string, files ...replica.File) (position int, err error) {
	for ctx.Err() == nil {
		for _, id := range c.running() {
			if n := c.node(id); n != nil {
				result, err := n.Propose(ctx, shard, []byte(command), files)
				if err == nil {
					return result.(int), nil
				} else if !fault.Is(err, fault.NotLeader) {
					return 0, err
				}
			}
		}
		time.Sleep(tick)
	}
	return 0, ctx.Err()
}

// mustWrite also repeats a write whose outcome is unknown, so a command may be applied twice.
func (c *cluster) mustWrite(shard int, command string, files ...replica.File) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	_, err := c.write(ctx, shard, command, files...)
	for fault.Is(err, fault.Unavailable) {
		_, err = c.write(ctx, shard, command, files...)
	}
	require.NoError(c, err)
}

// read returns a node's commands, without repeats, once a barrier has passed there.
func (c *cluster) read(id nodeID, shard int) []string {
	c.Helper()
	c.eventually(func(t *assert.CollectT) { require.NoError(t, c.node(id).ReadBarrier(c.Context(), shard)) })
	return slices.Compact(c.node(id).machine.state(shard).Commands)
}

// expect checks shard 0 on each of the nodes.
func (c *cluster) expect(commands []string, ids ...nodeID) {
	c.Helper()
	for _, id := range ids {
		require.Equal(c, commands, c.read(id, 0), "node %d", id)
	}
}

// refuses checks that, for several election timeouts, no node reads or writes shard 0.
func (c *cluster) refuses() {
	c.Helper()
	for until := time.Now().Add(100 * tick); time.Now().Before(until); {
		for _, id := range c.running() {
			require.Error(c, c.node(id).ReadBarrier(c.Context(), 0), "node %d", id)
			_, err := c.node(id).Propose(c.Context(), 0, []byte("refused"), nil)
			require.True(c, fault.Is(err, fault.NotLeader), "node %d: %v", id, err)
		}
	}
}

// directory is one node's view of the map.
type directory struct {
	*cluster
	self nodeID
}

func (d directory) Map() (*placement.Map, <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	view := &placement.Map{Nodes: maps.Clone(d.layout.Nodes), Shards: slices.Clone(d.layout.Shards)}
	for id, n := range view.Nodes {
		n.Addr = d.addrs[link{d.self, id}]
		view.Nodes[id] = n
	}
	return view, d.changed
}

func (d directory) MarkBorn(_ context.Context, shards ...int) error {
	d.update(func(m *placement.Map) {
		for _, shard := range shards {
			if place := &m.Shards[shard]; !place.Born {
				place.Born, place.Replicas = true, place.Target
			}
		}
	})
	return nil
}

func (d directory) RecordReplicas(_ context.Context, shard int, replicas []nodeID, version uint64) error {
	d.update(func(m *placement.Map) {
		if place := &m.Shards[shard]; version > place.ConfIndex {
			place.Replicas, place.ConfIndex = replicas, version
		}
	})
	return nil
}

// cuttable holds back what arrives while its link is cut, and delivers it late if the sender still runs.
type cuttable struct {
	net.Listener
	cluster *cluster
	link    link
}

func (l cuttable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if lag := l.cluster.options.lag; err == nil && lag != nil {
		conn = lagging(conn, lag)
	}
	ctx, closed := context.WithCancel(context.Background())
	return cuttableConn{conn, l, ctx, closed}, err
}

type cuttableConn struct {
	net.Conn
	listener cuttable
	ctx      context.Context
	closed   context.CancelFunc
}

func (c cuttableConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.listener.cluster.count(c.listener.link, n)
	for cluster, held := c.listener.cluster, false; c.ctx.Err() == nil; held = true {
		cluster.mu.Lock()
		cut, senderDied := cluster.cut[c.listener.link], cluster.nodes[c.listener.link.from] == nil
		cluster.mu.Unlock()
		if held && senderDied {
			break
		} else if !cut {
			return n, err
		}
		time.Sleep(tick)
	}
	return 0, net.ErrClosed
}

func (c cuttableConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

func (d directory) Evidence(_ context.Context, givenUp []nodeID) (placement.Evidence, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e := placement.Evidence{Accepted: d.losses, GivenUp: map[nodeID]placement.NodeRecord{}}
	for _, id := range givenUp {
		e.GivenUp[id] = placement.NodeRecord{}
	}
	return e, nil
}

func (d directory) RecordCutoffs(_ context.Context, next func() placement.Cutoffs) error {
	if d.node(d.self) == nil {
		return fault.New(fault.Unavailable, "the node has been killed")
	}
	cutoffs := next()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cutoffs[d.self] = cutoffs
	return nil
}
