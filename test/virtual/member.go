package virtual

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"

	"bulkhead/internal/app/node"
	"bulkhead/internal/base/volatile"
)

const memberPort, sqlPort, httpPort = 4100, 4000, 4080

// Member is a node or the meta, with the machine that it has to itself. Only one goroutine at a time may start and end it.
type Member struct {
	Name, Zone string
	// LostWrites counts the unsynced writes that its power losses have taken.
	LostWrites atomic.Int64

	cluster *Cluster
	ip      netip.Addr
	random  *rand.Rand
	// lives numbers its folders. A crash copies the folder, since the goroutines of the crashed process go on for a while.
	lives   int
	process atomic.Pointer[process]
}

// process is a member from one start to its end.
type process struct {
	endpoint *endpoint
	disk     *disk
	stop     context.CancelFunc
	returned chan struct{}
	crashed  atomic.Bool
	ending   sync.Once
}

func (m *Member) addr(port uint16) string { return netip.AddrPortFrom(m.ip, port).String() }

func (m *Member) folder() string {
	return filepath.Join(m.cluster.folder, fmt.Sprint(m.Name, ".", m.lives))
}

func marksIn(folder string) string { return filepath.Join(folder, "marks") }

// Up reports whether the member has been started, and has not been ended since.
func (m *Member) Up() bool { return m.process.Load() != nil }

// Start starts the member unless it is up, and does not wait for it to serve.
func (m *Member) Start() {
	if m.Up() {
		return
	}
	c, folder := m.cluster, m.folder()
	slog.Info("FAULT: start", "member", m.Name)
	assert.NoError(c.t, os.MkdirAll(marksIn(folder), 0o700))
	ctx, stop := context.WithCancel(context.Background())
	p := &process{endpoint: &endpoint{fabric: c.fabric, ip: m.ip}, disk: newDisk(), stop: stop, returned: make(chan struct{})}
	c.fabric.change(func() { delete(c.fabric.dark, m.ip) })
	m.process.Store(p)
	config := node.Member{
		Name: m.Name, Dir: filepath.Join(folder, "data"), Certs: c.certs, Listen: m.addr(memberPort), HTTP: m.addr(httpPort),
		Host: node.Host{Network: p.endpoint, Disk: p.disk, Marks: volatile.Place(marksIn(folder)), Shared: true, Restart: m.onRestart},
	}
	go func() {
		defer close(p.returned)
		err := m.run(ctx, config)
		if p.crashed.Load() {
			_ = os.RemoveAll(folder) // only to save memory
		} else if err != nil {
			c.t.Errorf("%s has ended by itself: %v", m.Name, err)
		}
	}()
}

func (m *Member) run(ctx context.Context, member node.Member) error {
	c := m.cluster
	if m == c.Meta {
		peers := map[string]string{m.Name: member.Listen}
		return node.RunMeta(ctx, node.MetaConfig{Member: member, Peers: peers, Nodes: c.config.Nodes, Shards: c.config.Shards})
	}
	return node.RunNode(ctx, node.Config{
		Member: member, Advertise: member.Listen, Metas: []string{c.Meta.addr(memberPort)}, SQL: m.addr(sqlPort),
		Zone: m.Zone, Machine: m.Name, Memory: c.config.Memory, FileRoot: c.Files,
	})
}

// onRestart is how a node reacts to damage. No fault here may cause any.
func (m *Member) onRestart(cause error) {
	m.cluster.t.Errorf("%s wants to restart itself: %v", m.Name, cause)
	select {}
}

// Stop ends the member as a signal does, and waits for that.
func (m *Member) Stop() {
	if p := m.process.Swap(nil); p != nil {
		slog.Info("FAULT: stop", "member", m.Name)
		p.stop()
		<-p.returned
		p.endpoint.crash(false) // as the kernel closes what is left
	}
}

// Kill ends the member's process at once. The machine keeps all that it has written, and its marks.
func (m *Member) Kill() { m.crash(false) }

// LosePower ends the member's machine. Its peers hear nothing, its marks go, and so do some or all of the writes to
// its store and Raft logs that were not synced. It strikes within a sync, if the member begins one in the next 20 ms.
func (m *Member) LosePower() { m.crash(true) }

func (m *Member) crash(powerLost bool) {
	p := m.process.Swap(nil)
	if p == nil {
		return
	}
	strike := func() { p.ending.Do(func() { m.strike(p, powerLost) }) }
	if powerLost {
		p.disk.mu.Lock()
		p.disk.beforeSync = strike
		p.disk.mu.Unlock()
		time.Sleep(20 * time.Millisecond)
	}
	m.cluster.awaitStill() // etcd writes past the disk's lock
	p.disk.mu.Lock()
	defer p.disk.mu.Unlock()
	strike()
}

// strike needs the disk's lock.
func (m *Member) strike(p *process, powerLost bool) {
	slog.Info("FAULT: crash", "member", m.Name, "power_lost", powerLost)
	kept := func(n int) int { return n }
	if powerLost {
		kept = func(n int) int { return m.random.IntN(2) * m.random.IntN(n+1) }
	}
	old := m.folder()
	m.lives++
	// The copy must have all that a peer has heard of, and nothing that the process does about its closed connections.
	p.endpoint.mute()
	lost, err := p.disk.copyTree(old, m.folder(), kept)
	assert.NoError(m.cluster.t, err)
	m.LostWrites.Add(int64(lost))
	if powerLost {
		assert.NoError(m.cluster.t, os.RemoveAll(marksIn(m.folder())))
	}
	p.crashed.Store(true)
	p.endpoint.crash(powerLost)
	p.stop()
}
