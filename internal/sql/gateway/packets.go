package gateway

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/sql/gateway/protocol"
)

// watchAfter is how long a statement runs before its client is watched. Most are over by then.
const watchAfter = 20 * time.Millisecond

// packets reads a client's commands and writes the replies. Deadlines can only fail to be set on a closed socket, which the next call reports.
type packets struct {
	peer *client
	// out is nil between replies, so that a connection which waits has no buffer for them.
	out      *bufio.Writer
	sequence byte
	// patience is how long the peer may take over each part of a reply, and stalling is told when it is waited for.
	patience time.Duration
	stalling func(bool)
	// failed is the first error in writing. It ends the connection.
	failed error
}

func newPackets(peer *client, stalling func(bool)) *packets {
	return &packets{peer: peer, stalling: stalling}
}

var replyBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferBytes) }}

// readCommand waits up to patience for each part of a command. It tells admit its length so far before it reads each packet.
// Of one that is refused, it gives the start and the refusal.
func (p *packets) readCommand(admit func(length int) error, patience time.Duration) (command []byte, refusal error) {
	var header [headerLen]byte
	p.sequence = 0
	for size := mysql.MaxPacketSize; size == mysql.MaxPacketSize; p.sequence++ {
		_ = p.peer.SetReadDeadline(time.Now().Add(patience))
		if _, err := io.ReadFull(p.peer.from, header[:]); err != nil {
			return nil, err
		}
		if size = protocol.BodyLen(header[:]); header[sequenceAt] != p.sequence || size+len(command) == 0 {
			return nil, errors.New("the packet is no command")
		}
		if refusal == nil {
			refusal = admit(len(command) + size)
		}
		if refusal == nil {
			command = slices.Grow(command, size)
		}
		for left := size; left > 0; {
			part := min(left, longCommand)
			if part > p.peer.from.Buffered() {
				_ = p.peer.SetReadDeadline(time.Now().Add(patience))
			}
			command, left = slices.Grow(command, part)[:len(command)+part], left-part
			if _, err := io.ReadFull(p.peer.from, command[len(command)-part:]); err != nil {
				return nil, err
			}
			if refusal != nil {
				command = command[:min(len(command), longCommand)]
			}
		}
	}
	return command, refusal
}

// send adds one message to the reply.
func (p *packets) send(body []byte) {
	if p.out == nil {
		p.out = replyBuffers.Get().(*bufio.Writer)
		p.out.Reset(p)
	}
	for more := true; more && p.failed == nil; p.sequence++ {
		size := min(len(body), mysql.MaxPacketSize)
		_, _ = p.out.Write(protocol.AppendHeader(p.out.AvailableBuffer(), size, p.sequence)) // its error lasts
		_, p.failed = p.out.Write(body[:size])
		body, more = body[size:], size == mysql.MaxPacketSize
	}
}

// flush ends a reply.
func (p *packets) flush() error {
	if p.out != nil {
		p.failed = cmp.Or(p.failed, p.out.Flush())
		p.out.Reset(nil)
		replyBuffers.Put(p.out)
		p.out = nil
	}
	return p.failed
}

// Write is for the buffer.
func (p *packets) Write(data []byte) (written int, err error) {
	p.stalling(true)
	defer p.stalling(false)
	for part := range slices.Chunk(data, 4*bufferBytes) {
		_ = p.peer.SetWriteDeadline(time.Now().Add(p.patience))
		n, err := p.peer.to.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// watch calls gone if the peer closes its end before stop is called. Commands that it sends meanwhile stay in the buffer.
func (p *packets) watch(gone func()) (stop func()) {
	_ = p.peer.SetReadDeadline(time.Time{})
	done := make(chan struct{})
	watcher := time.AfterFunc(watchAfter, func() {
		defer close(done)
		var err error
		for from := p.peer.from; err == nil; {
			_, err = from.Peek(from.Buffered() + 1)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, bufio.ErrBufferFull) {
			gone()
		}
	})
	return func() {
		if !watcher.Stop() {
			_ = p.peer.SetReadDeadline(time.Unix(1, 0))
			<-done
		}
	}
}
