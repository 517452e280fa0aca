// Package brief makes the system calls that cannot block, without telling Go's scheduler.
//
// An ordinary call wakes the thread that watches for blocked ones, which then looks every 20 µs until the process is
// idle again. On a node that gets a few statements a second, those wake-ups cost more than the statements do.
package brief

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// Conn makes a TCP connection's reads and short writes brief. It returns any other as it is.
func Conn(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil { // it is closed, as its first use will tell
		return conn
	}
	c := &socket{Conn: conn, raw: raw}
	c.reading.try, c.writing.try = c.tryRead, c.tryWrite
	return c
}

// socket takes one reader and one writer at a time.
type socket struct {
	net.Conn
	raw              syscall.RawConn
	reading, writing transfer
}

// transfer keeps a call's arguments and results, so that it needs no closure of its own.
type transfer struct {
	try   func(fd uintptr) (done bool)
	bytes []byte
	n     int
	err   error
}

func (c *socket) tryRead(fd uintptr) bool {
	r := &c.reading
	r.n, r.err = Read(fd, r.bytes)
	return !errors.Is(r.err, syscall.EAGAIN)
}

func (c *socket) tryWrite(fd uintptr) bool {
	c.writing.n, _ = Write(fd, c.writing.bytes) // the write of the rest meets any error again
	return true
}

func (c *socket) Read(p []byte) (int, error) {
	r := &c.reading
	r.bytes = p
	err := c.raw.Read(r.try)
	r.bytes = nil
	switch {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, os.NewSyscallError("read", r.err)
	case r.n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return r.n, nil
}

func (c *socket) Write(p []byte) (int, error) {
	w := &c.writing
	w.bytes, w.n = p, 0
	err := c.raw.Write(w.try)
	w.bytes = nil
	if err != nil || w.n == len(p) {
		return w.n, err
	}
	rest, err := c.Conn.Write(p[w.n:])
	return w.n + rest, err
}
