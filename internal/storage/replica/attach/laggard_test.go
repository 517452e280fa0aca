package attach

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
	"bulkhead/internal/cluster/placement"
)

func TestAQuarterOfTheTimeIsForgiven(t *testing.T) {
	const step = 100 * time.Millisecond
	outlasts := func(delay time.Duration) bool {
		var d debt
		for i, now := 0, time.Now(); i < 1000; i++ {
			if now = now.Add(step); d.add(delay, now) {
				return true
			}
		}
		return false
	}
	require.False(t, outlasts(step/5))
	require.True(t, outlasts(step/3))
}

// No one file waits long enough to give the peer up.
func TestPeerThatDelaysEveryFileIsLeftBehindAndTold(t *testing.T) {
	config := wiretest.TLS(t)
	client := wire.NewClient(config)
	defer client.Close()
	told := make(chan placement.NodeID, 2)
	var peers []placement.Node
	for id, delay := range map[placement.NodeID]time.Duration{2: 0, 3: patience / 2} {
		server, addr := wiretest.Serve(t, config)
		peers = append(peers, placement.Node{ID: id, Addr: addr, Live: true})
		putFile.Handle(server, func(_ context.Context, _ int, body io.Reader) (File, error) {
			_, err := io.Copy(io.Discard, body)
			time.Sleep(delay)
			return File{}, err
		})
		leftBehind.Handle(server, func(_ context.Context, _ placement.NodeID) (struct{}, error) {
			told <- id
			return struct{}{}, nil
		})
	}
	server, _ := wiretest.Serve(t, config)
	s, err := Open(t.Context(), Config{
		Dir: t.TempDir(), Memory: 200 << 20, Peers: func(int) []placement.Node { return peers }, Server: server, Client: client,
	})
	require.NoError(t, err)

	var w *Writer
	for i := 0; w == nil || len(w.streams) == 2; i++ {
		require.Less(t, i, 100)
		w = s.Create(t.Context(), 0)
		_, err := w.Write(make([]byte, 2*smallFile))
		require.NoError(t, err)
		require.NoError(t, w.Close())
		require.NoError(t, w.Durable(t.Context()))
	}
	require.EqualValues(t, 2, w.streams[0].peer.ID)
	require.EqualValues(t, 3, <-told)

	for _, peer := range []placement.NodeID{3, 2} {
		_, err = s.fallBehind(t.Context(), peer)
		require.NoError(t, err)
		require.Equal(t, peer == 2, s.Behind(), "only the quick peer is believed")
	}
}
