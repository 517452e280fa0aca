package wire

import (
	"context"
	"crypto/tls"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/liveness"
	"bulkhead/internal/base/network"
)

// Client calls other members. It is safe for concurrent use.
type Client struct {
	*pool
	extraSilence time.Duration
}

// pool is a client's connections.
type pool struct {
	network  network.Network
	tls      *tls.Config
	windows  *windows
	detector *liveness.Detector
	roster   roster
	member   atomic.Pointer[member]
	dials    chan struct{}
	// spareLanes is how many more connections for bulk may be opened, to all peers together.
	spareLanes   atomic.Int64
	lanesPerPeer int
	ctx          context.Context
	close        context.CancelFunc

	peers sync.Map // of *peer, by address
}

// member is the server that belongs to a client, and where others dial it.
type member struct {
	server *Server
	addr   string
}

// NewClient makes a client that presents and checks certificates as config says.
func NewClient(config *tls.Config) *Client { return NewClientOn(network.TCP{}, config) }

// NewClientOn is NewClient for any network.
func NewClientOn(links network.Network, config *tls.Config) *Client {
	config = config.Clone()
	config.NextProtos = offered
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1) // all members have one name
	config.DynamicRecordSizingDisabled = true
	cores := runtime.GOMAXPROCS(0)
	p := &pool{network: links, tls: config, windows: newWindows(), dials: make(chan struct{}, dialsAtOnce), lanesPerPeer: min(cores/coresPerLane, mostLanes)}
	p.spareLanes.Store(int64(cores))
	p.ctx, p.close = context.WithCancel(context.Background())
	p.detector = liveness.New(func(addr string) { p.peer(addr).probe() })
	return &Client{pool: p}
}

// Pair makes c and s, which others dial at addr, share their connections: a peer that has
// called s is called back without a handshake, and the other way round. Streams that have
// arrived and are not read yet then hold about memory bytes at most. It must come before s.Serve.
// The member can then also relay the calls of CallMany.
func (c *Client) Pair(s *Server, addr string, memory int64) {
	c.windows.memory.Store(memory)
	s.client, s.windows, s.roster = c.pool, c.windows, &c.roster
	c.member.Store(&member{s, addr})
	relay.Handle(s, c.serveRelay)
}

// Patient returns a client on the same connections, whose calls bear so much more silence.
func (c *Client) Patient(extra time.Duration) *Client { return &Client{c.pool, c.extraSilence + extra} }

// Separate returns a client with connections of its own, on which nothing is queued. It must be closed.
func (c *Client) Separate() *Client {
	separate := NewClient(c.tls)
	separate.tls.ClientSessionCache = c.tls.ClientSessionCache // a resumed handshake is shorter
	return separate
}

// Liveness returns what is known of the member at addr, from all calls to it and from it.
func (c *Client) Liveness(addr string) *liveness.Peer { return c.peer(addr).life }

// Connect waits for a connection to the member at addr. It sends nothing if there is one.
func (c *Client) Connect(ctx context.Context, addr string) error {
	p := c.peer(addr)
	_, err := p.connect(ctx, &p.main)
	return err
}

// Close drops the connections that the client has dialled, and fails their calls. It dials no more.
func (c *Client) Close() { c.close() }

func (p *pool) peer(addr string) *peer {
	known, ok := p.peers.Load(addr)
	if !ok {
		known, _ = p.peers.LoadOrStore(addr, &peer{pool: p, addr: addr, life: p.detector.Peer(addr)})
	}
	return known.(*peer)
}
