package replica_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type laggingConn struct {
	net.Conn
	late *io.PipeReader
}

func (c laggingConn) Read(p []byte) (int, error) { return c.late.Read(p) }

func (c laggingConn) Close() error {
	_ = c.late.Close()
	return c.Conn.Close()
}

// lagging delivers everything, late, as the queues of a busy node do.
func lagging(conn net.Conn, lag func() time.Duration) net.Conn {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan chunk, 1<<12)
	r, w := io.Pipe()
	go func() {
		defer close(chunks)
		for {
			data := make([]byte, 4<<10)
			n, err := conn.Read(data)
			if err != nil {
				return
			}
			chunks <- chunk{data[:n], time.Now().Add(lag())}
		}
	}()
	go func() {
		for c := range chunks {
			time.Sleep(time.Until(c.due))
			_, _ = w.Write(c.data)
		}
		_ = w.Close()
	}()
	return laggingConn{conn, r}
}

// With a zone away, the restarted node's vote is needed, and only its peer may stand.
func TestALeaderIsElectedThoughEachAnswerOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	var lag atomic.Int64
	c := newCluster(t, options{lag: func() time.Duration { return time.Duration(lag.Load()) }})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 2, 3)
	c.kill(3)
	c.expire(3)
	c.mustWrite(0, "b")
	c.stop(2)
	c.eventually(func(collect *assert.CollectT) {
		require.Error(collect, c.node(1).ReadBarrier(t.Context(), 0)) // a leader that sleeps misses nobody
		require.False(collect, c.node(1).Leads(0))
	})
	lag.Store(int64(18 * tick))
	c.start(2)
	c.mustWrite(0, "c")
}

func TestAQuickDiskIsElectedBySlowOnes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 2, 3)
	c.isolate(3)
	c.mustWrite(0, "b") // so that only node 2 can win
	c.kill(1)
	c.expire(1)
	c.node(3).SlowLog(60 * tick)
	c.sever()
	c.eventually(func(t *assert.CollectT) { require.True(t, c.node(2).Leads(0)) })
}
