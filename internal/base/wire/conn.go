package wire

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
)

const (
	tlsRecord = 16 << 10
	burst     = 256 << 10
)

var bursts = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, burst) }}

// conn is a TLS connection whose large writes reach the kernel in bursts.
// crypto/tls makes a system call per 16 KiB record, which costs more than the cipher.
type conn struct {
	net.Conn // the TLS side
	socket   *corked
}

func (c conn) Write(p []byte) (int, error) {
	if len(p) <= tlsRecord {
		return c.Conn.Write(p)
	}
	c.socket.cork()
	n, err := c.Conn.Write(p)
	if flushErr := c.socket.uncork(); err == nil && flushErr != nil {
		return 0, flushErr
	}
	return n, err
}

// Close skips TLS's goodbye, which would wait on a paused peer. HTTP's framing already shows a cut.
func (c conn) Close() error { return c.socket.Close() }

type corked struct {
	net.Conn
	mu     sync.Mutex
	buffer *bufio.Writer
}

func (c *corked) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffer != nil {
		return c.buffer.Write(p)
	}
	return c.Conn.Write(p)
}

func (c *corked) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.buffer = bursts.Get().(*bufio.Writer)
	c.buffer.Reset(c.Conn)
}

func (c *corked) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.buffer.Flush()
	c.buffer.Reset(nil)
	bursts.Put(c.buffer)
	c.buffer = nil
	return err
}

func dial(ctx context.Context, addr string, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*silence)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	socket := &corked{Conn: raw}
	secure := tls.Client(socket, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn{secure, socket}, nil
}

type listener struct {
	net.Listener
	config *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := &corked{Conn: raw}
	return conn{tls.Server(socket, l.config), socket}, nil
}
