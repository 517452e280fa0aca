package staging

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/cluster/placement"
)

const (
	grace = 2 * time.Second
	// outsider is the node that has no replica. Nodes 1 to 3 have one.
	outsider = 0
)

type node struct {
	*Store
	delay atomic.Int64 // before each read of a stream
	// calledSlow is the metas' verdict.
	calledSlow atomic.Bool
	addr       atomic.Pointer[string]
	tls        *tls.Config
}

func openNodes(t *testing.T) (nodes [4]*node) {
	config := wiretest.TLS(t)
	client := wire.NewClient(config)
	t.Cleanup(client.Close)
	peer := func(id placement.NodeID) placement.Node {
		return placement.Node{ID: id, Addr: *nodes[id].addr.Load(), Live: true, Slow: nodes[id].calledSlow.Load()}
	}
	for i := range nodes {
		n, id := &node{tls: config}, placement.NodeID(i)
		nodes[i] = n
		var err error
		n.Store, err = Open(t.Context(), Config{
			Node: id, Dir: t.TempDir(), Memory: 200 << 20, Grace: grace, Server: n.newServer(t), Client: client,
			Holds: func(int) bool { return id != outsider },
			Peer:  peer,
			Slow:  func() bool { time.Sleep(time.Duration(n.delay.Load())); return false },
			Peers: func(int) (peers []placement.Node) {
				for _, slow := range []bool{false, true} {
					for _, other := range []placement.NodeID{1, 2, 3} {
						if n := peer(other); n.ID != id && n.Slow == slow {
							peers = append(peers, n)
						}
					}
				}
				return peers
			},
		})
		require.NoError(t, err)
	}
	return nodes
}

// newServer moves the node to an address that serves nothing yet.
func (n *node) newServer(t *testing.T) *wire.Server {
	server, addr := wiretest.Serve(t, n.tls)
	n.addr.Store(&addr)
	return server
}

func (n *node) stage(ctx context.Context, t *testing.T, size int) (*Writer, []byte) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	w := n.Create(ctx, 0)
	_, err := w.Write(data)
	require.NoError(t, err)
	require.NoError(t, w.Close())
	requireWritten(t, w, data)
	require.NoError(t, w.Durable(ctx))
	return w, data
}

func requireWritten(t *testing.T, w *Writer, want []byte) {
	if w.Held() == nil {
		requireContent(t, w.Path(), want)
		return
	}
	got := make([]byte, w.Held().Size())
	_, err := io.ReadFull(w.Held(), got)
	require.NoError(t, err)
	require.True(t, bytes.Equal(got, want), "the held file has other bytes")
}

func requireContent(t *testing.T, path string, want []byte) {
	got, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, string(got) == string(want), "%s has other bytes", path)
}

func TestFilesOfEverySizeArriveWhole(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	for _, size := range []int{0, 1, smallFile, smallFile + 1, cachedTail + sector, extentSize - 1, extentSize, extentSize + 1, bufferSize, 3*extentSize + sector + 1} {
		w, data := nodes[outsider].stage(t.Context(), t, size)
		for _, n := range nodes[1:] {
			require.NoError(t, n.Secure(t.Context(), 0, []File{w.File()}))
			require.True(t, n.Ready(0, []File{w.File()}))
			requireContent(t, n.path(key{0, w.File()}), data)
		}
	}
	left, err := filepath.Glob(filepath.Join(nodes[outsider].config.Dir, "*", "*"))
	require.NoError(t, err)
	require.Empty(t, left, "a node with no replica keeps nothing")
}

// The other replicas lose their copies, so the slow one could not fetch the file.
func TestSlowReplicaHoldsNobodyUpAndIsSentAFileOnce(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	slow := nodes[3]
	slow.delay.Store(int64(100 * time.Millisecond))
	w, data := nodes[outsider].stage(t.Context(), t, 32<<20)
	k := key{0, w.File()}
	require.NoFileExists(t, slow.path(k))
	for _, n := range nodes[1:3] {
		require.NoError(t, os.Remove(n.path(k)))
	}
	require.Eventually(t, func() bool { return slow.expects(t.Context(), k) }, time.Minute, time.Millisecond)

	secured := make(chan error)
	go func() { secured <- slow.Secure(t.Context(), 0, []File{k.File}) }()
	require.Eventually(t, slow.Behind, time.Minute, time.Millisecond)
	slow.delay.Store(0)
	require.NoError(t, <-secured)
	requireContent(t, slow.path(k), data)
	require.False(t, nodes[1].Behind())
}

func TestReplicaFetchesAFileWhoseStreamWasCut(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	slow := nodes[3]
	slow.delay.Store(int64(100 * time.Millisecond))
	w, data := nodes[1].stage(t.Context(), t, 32<<20)
	k := key{0, w.File()}
	secured := make(chan error)
	go func() { secured <- slow.Secure(t.Context(), 0, []File{k.File}) }()
	for _, st := range w.streams {
		st.cancel()
	}
	slow.delay.Store(0)
	require.NoError(t, <-secured)
	requireContent(t, slow.path(k), data)
}

func TestFileThatReachesNoReplicaIsNotDurable(t *testing.T) {
	t.Parallel()
	server, addr := wiretest.Serve(t, wiretest.TLS(t))
	s, err := Open(t.Context(), Config{
		Dir: t.TempDir(), Grace: grace, Server: server, Holds: func(int) bool { return false },
		Peers: func(int) []placement.Node { return []placement.Node{{ID: 1, Addr: addr}} },
	})
	require.NoError(t, err)
	w := s.Create(t.Context(), 0)
	_, err = io.WriteString(w, "a file")
	require.NoError(t, err)
	require.NoError(t, w.Close())
	require.True(t, fault.Is(w.Durable(t.Context()), fault.Unavailable))
}

// Its builder has no copy to fetch, so a build that outlasts the grace would be wasted.
func TestReplicasKeepAFileWhileItsBuildLasts(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	building, end := context.WithCancel(t.Context())
	defer end()
	w, _ := nodes[outsider].stage(building, t, 100)
	survives := func() bool {
		wait.Sleep(t.Context(), grace*3/2)
		require.NoError(t, nodes[1].Sweep(func(int) ([]File, error) { return nil, nil }, func() error { return nil }))
		_, err := os.Stat(nodes[1].path(key{0, w.File()}))
		return err == nil
	}
	require.True(t, survives())
	end()
	require.False(t, survives())
}

// A job whose files are all written has nothing else to show while slow replicas take them.
func TestSendingToSlowReplicasCountsAsProgress(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	delay := func(d time.Duration) {
		for _, n := range nodes[1:] {
			n.delay.Store(int64(d))
		}
	}
	delay(100 * time.Millisecond)
	w := nodes[outsider].Create(t.Context(), 0)
	_, err := w.Write(make([]byte, 64<<20))
	require.NoError(t, errors.Join(err, w.Close()))
	var beats atomic.Int64
	require.NoError(t, w.Durable(yield.WithProgress(t.Context(), func() {
		beats.Add(1)
		delay(0)
	})))
	require.Positive(t, beats.Load())
}

func TestFilesArriveWholeWhileAllDirectBuffersAreInUse(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	for _, n := range nodes {
		n.direct.free = nil
	}
	for _, size := range []int{1, cachedTail + sector, bufferSize - 1, bufferSize, 3*bufferSize + sector + 1} {
		w, data := nodes[outsider].stage(t.Context(), t, size)
		for _, n := range nodes[1:] {
			require.NoError(t, n.Secure(t.Context(), 0, []File{w.File()}))
			requireContent(t, n.path(key{0, w.File()}), data)
		}
	}
}
