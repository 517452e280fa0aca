package gateway

import (
	"errors"
	"io"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/sql/gateway/protocol"
	"bulkhead/internal/sql/session"
)

var (
	errNotPreparable = fault.New(fault.BadInput, "This command is not supported in the prepared statement protocol yet").WithCode(1295)
	errNoLocalFiles  = fault.New(fault.BadInput, "Loading local data is disabled; this must be enabled on the client side").WithCode(3948)
)

// readFile asks the client for a file, and has read take all of it. The reader gives io.EOF only once the client has said that it is whole.
func (c *connection) readFile(ctx *sql.Context, name string, read func(io.Reader) error) error {
	if c.peer.flags&mysql.CapabilityClientLocalFiles == 0 {
		return errNoLocalFiles
	}
	c.unwatch()
	defer func() { c.unwatch = c.watch(c.gone) }()
	c.send(append([]byte{mysql.LocalInfilePacket}, name...))
	file := &clientFile{packets: c.packets, patience: session.WaitTimeout(ctx), end: c.flush()}
	c.stalling(true)
	defer c.stalling(false)
	defer c.peer.arrivals.Skip()
	err := read(interruptible{ctx, file})
	if _, broken := io.Copy(io.Discard, file); broken != nil { // a client reads no reply until it has sent all
		c.gone()
		return fault.New(fault.Unavailable, "the connection broke before the file's end: %v", broken)
	}
	return err
}

type interruptible struct {
	ctx *sql.Context
	in  io.Reader
}

func (i interruptible) Read(p []byte) (int, error) {
	if err := i.ctx.Err(); err != nil {
		return 0, err
	}
	return i.in.Read(p)
}

// clientFile reads packets up to an empty one.
type clientFile struct {
	*packets
	patience time.Duration
	// left is what remains of the present packet. One of the greatest length is continued by the next, even if that is empty.
	left      int
	continued bool
	// end is the answer to every later read.
	end error
}

func (f *clientFile) Read(p []byte) (n int, err error) {
	_ = f.peer.SetReadDeadline(time.Now().Add(f.patience))
	for f.left == 0 && f.end == nil {
		f.end = f.nextPacket()
	}
	if f.end != nil {
		return 0, f.end
	}
	n, err = f.peer.from.Read(p[:min(len(p), f.left)])
	f.left, f.end = f.left-n, unexpected(err)
	return n, f.end
}

func (f *clientFile) nextPacket() error {
	var header [headerLen]byte
	if _, err := io.ReadFull(f.peer.from, header[:]); err != nil {
		return unexpected(err)
	} else if header[sequenceAt] != f.sequence {
		return errors.New("a packet is out of order")
	}
	f.sequence++
	if f.left = protocol.BodyLen(header[:]); f.left == 0 && !f.continued {
		return io.EOF
	}
	f.continued = f.left == mysql.MaxPacketSize
	return nil
}

// unexpected keeps the end of a connection from passing for that of its file.
func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
