package staging

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
)

func TestSlowReplicaIsSentAFileOnlyIfAMajorityNeedsIt(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	for slow, want := range [][]placement.NodeID{{1, 2, 3}, {2, 3}, {3, 1}, {1, 2}} {
		if slow > 0 {
			nodes[slow].calledSlow.Store(true)
		}
		w, data := nodes[outsider].stage(t.Context(), t, 2*smallFile+slow)
		var sentTo []placement.NodeID
		for _, st := range w.streams {
			sentTo = append(sentTo, st.peer.ID)
		}
		require.Equal(t, want, sentTo, "with %d slow replicas", slow)
		for _, n := range nodes[1:] {
			require.NoError(t, n.Secure(t.Context(), 0, []File{w.File()}))
			requireContent(t, n.path(key{0, w.File()}), data)
		}
	}
}

// stageOnAllButThree leaves node 3, the leader, without a file that the others have.
func stageOnAllButThree(t *testing.T, nodes [4]*node) (k key, data []byte) {
	w, data := nodes[outsider].stage(t.Context(), t, 2*smallFile)
	k = key{0, w.File()}
	for _, n := range nodes[1:] {
		require.NoError(t, n.Secure(t.Context(), 0, []File{k.File}))
	}
	require.NoError(t, os.Remove(nodes[3].path(k)))
	return k, data
}

// crawl has a node answer at once for a file, and then never finish it.
func (n *node) crawl(t *testing.T, began func()) {
	getFile.Handle(n.newServer(t), func(ctx context.Context, _ key, w io.Writer) error {
		for err := error(nil); err == nil && wait.Sleep(ctx, 10*time.Millisecond); began() {
			_, err = w.Write(make([]byte, 64<<10))
		}
		return ctx.Err()
	})
}

func (n *node) spread(t *testing.T, k key) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, n.Spread(ctx, 0, []File{k.File}, n.config.Peers(0)))
}

func TestSpreadLeavesASourceThatTurnsSlow(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	k, data := stageOnAllButThree(t, nodes)
	nodes[1].crawl(t, func() { nodes[1].calledSlow.Store(true) })
	nodes[3].spread(t, k)
	requireContent(t, nodes[3].path(k), data)
}

func TestSpreadTakesAFileFromABusyPeerRatherThanASlowOne(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	k, data := stageOnAllButThree(t, nodes)
	nodes[1].calledSlow.Store(true)
	nodes[1].crawl(t, func() {})
	busy := nodes[2].newServer(t)
	secureFiles.Handle(busy, func(context.Context, secureRequest) (struct{}, error) { return struct{}{}, nil })
	getFile.Handle(busy, func(ctx context.Context, k key, w io.Writer) error {
		wait.Sleep(ctx, 2*askNextAfter)
		return nodes[2].send(ctx, k, w)
	})
	nodes[3].spread(t, k)
	requireContent(t, nodes[3].path(k), data)
}

func TestSpreadWaitsForNoStreamOfASlowSender(t *testing.T) {
	t.Parallel()
	nodes := openNodes(t)
	k, data := stageOnAllButThree(t, nodes)
	isSending.Handle(nodes[1].newServer(t), func(context.Context, sendingRequest) (bool, error) {
		nodes[1].calledSlow.Store(true)
		nodes[3].heardFrom(1)
		return true, nil
	})
	nodes[3].heardFrom(1)
	nodes[3].spread(t, k)
	requireContent(t, nodes[3].path(k), data)
}
