package wire_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
)

const secretRow = "a row that nobody on the network may read"

// faultyLink flips a bit in one byte of what a server sends.
type faultyLink struct {
	net.Listener
	t *testing.T
	// until counts down to that byte.
	until atomic.Int64
}

type faultyConn struct {
	net.Conn
	link *faultyLink
}

func (l *faultyLink) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return faultyConn{conn, l}, err
}

func (c faultyConn) Write(p []byte) (int, error) {
	assert.False(c.link.t, bytes.Contains(p, []byte(secretRow)), "a row was sent in the clear")
	size := int64(len(p))
	if at := c.link.until.Add(-size) + size; at >= 0 && at < size {
		p = bytes.Clone(p)
		p[at] ^= 1
	}
	return c.Conn.Write(p)
}

func TestAChangedByteNeverReachesAReader(t *testing.T) {
	config := wiretest.TLS(t)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, link := wire.NewServer(config), &faultyLink{Listener: listener, t: t}
	go func() { _ = server.Serve(link) }()
	defer server.Close()
	rows := bytes.Repeat([]byte(secretRow), 20_000)
	down.Handle(server, func(_ context.Context, size int, w io.Writer) error {
		_, err := w.Write(rows[:size])
		return err
	})
	download := func(client *wire.Client, size, step int) error {
		body, err := down.Open(wire.Urgent(t.Context()), client, link.Addr().String(), size)
		if err != nil {
			return err
		}
		defer body.Close()
		var got bytes.Buffer
		_, err = io.CopyBuffer(struct{ io.Writer }{&got}, body, make([]byte, step))
		require.True(t, bytes.HasPrefix(rows, got.Bytes()), "a reader got other bytes")
		require.True(t, err != nil || got.Len() == size, "a stream ended early, with no error")
		return err
	}
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 120 {
		// The first trials hit each byte of a short stream.
		size, at := 40, trial
		if trial >= 80 {
			size, at = len(rows), random.IntN(len(rows))
		}
		step := []int{7, 4 << 10, 1 << 20}[trial%3]
		client := wire.NewClient(config)
		link.until.Store(-1)
		require.NoError(t, download(client, size, step))
		link.until.Store(int64(at))
		err := download(client, size, step)
		require.True(t, fault.Is(err, fault.Unavailable), "byte %d of %d: %v", at, size, err)
		client.Close()
	}
}
