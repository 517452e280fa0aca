package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/brief"
	"bulkhead/internal/base/network"
	"bulkhead/internal/sql/gateway/protocol"
)

const (
	headerLen = protocol.HeaderLen
	// sequenceAt is where a header numbers its packet. A command starts again from 0.
	sequenceAt = 3
	// bufferBytes is the size of a reply's buffer. Each connection has one of readBytes, which long commands bypass.
	bufferBytes, readBytes = 16 << 10, 4 << 10
	// longestLogin is the longest packet before the login has ended. The library makes room for whatever a header announces.
	longestLogin = 128 << 10
	// loginUserAt is where the user's name starts in a login's packet.
	loginUserAt = headerLen + 32
)

var errLongLogin = errors.New("the packet is too long for a login")

// clients makes a client of each connection.
type clients struct {
	net.Listener
	tls *tls.Config
	// patience is how long a peer may take to log in.
	patience time.Duration
	// places has an element for each open connection.
	places chan struct{}
}

func (l clients) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		accepted := conn
		conn = brief.Conn(conn)
		_ = conn.SetDeadline(time.Now().Add(l.patience)) // fails only if it is closed, as the first read will tell
		select {
		case l.places <- struct{}{}:
			c := &client{Conn: conn, tls: l.tls, from: bufio.NewReaderSize(conn, readBytes), to: conn, leave: sync.OnceFunc(func() { <-l.places })}
			c.arrivals = network.ArrivalsOf(accepted)
			c.alive, c.left = context.WithCancelCause(context.Background())
			return c, nil
		default:
			refusal := protocol.Error(mysql.NewSQLError(mysql.ERConCount, "08004", "Too many connections: this node's --memory allows %d", cap(l.places)))
			_, _ = conn.Write(append(protocol.AppendHeader(nil, len(refusal), 0), refusal...)) // it is turned away in any case
			_ = conn.Close()
		}
	}
}

// client is a peer's socket. The protocol library logs the peer in, and never sees a command: its first read after that runs serve.
// So that serve can read them in the clear, client answers a request for TLS itself, and the library sees a login without one.
type client struct {
	net.Conn
	tls   *tls.Config
	from  *bufio.Reader
	to    io.Writer
	leave func()
	// records is what TLS reads from, if the peer has asked for that.
	records *records
	// arrivals dates its commands.
	arrivals *network.Arrivals
	// alive ends when the peer is seen to have left, or is killed.
	alive context.Context
	left  context.CancelCauseFunc
	// serve is set once the peer has logged in. It returns when the connection is to end.
	serve func()

	greeted, encrypted bool
	// unseen counts the login's packets that the library has not seen. Its numbers are lower by so many.
	unseen byte
	// sequence is the number of the last packet that the peer has sent in its login.
	sequence byte
	// flags are the capabilities that the peer claims.
	flags uint32
	// atPrompt is set if a person types its statements.
	atPrompt bool
	// awaitsChallenge is set if the peer has named mysql_native_password and sent no answer.
	awaitsChallenge bool
	requested       *requestedAccount
	// owner is set once it has a session. KILL reads it.
	owner atomic.Pointer[owner]
	// reading and writing are what is left of the login's present packets.
	reading, writing int
}

func packetLen(header []byte) int { return headerLen + protocol.BodyLen(header) }

func (c *client) Read(p []byte) (int, error) {
	if c.serve != nil {
		c.serve()
		return 0, io.EOF
	}
	if c.reading == 0 {
		if err := c.nextPacket(); err != nil {
			return 0, err
		}
	}
	n, err := c.from.Read(p[:min(len(p), c.reading)])
	c.reading -= n
	return n, err
}

func (c *client) nextPacket() error {
	first := !c.greeted
	if c.greeted = true; first {
		if err := c.secure(); err != nil {
			return err
		}
	}
	packet, err := c.from.Peek(headerLen)
	if err != nil {
		return err
	}
	if c.reading = packetLen(packet); c.reading > longestLogin {
		return errLongLogin
	}
	if packet, err = c.from.Peek(min(c.reading, readBytes)); err != nil {
		return err
	}
	c.sequence = packet[sequenceAt]
	packet[sequenceAt] -= c.unseen
	if first && len(packet) > loginUserAt {
		c.flags = binary.LittleEndian.Uint32(packet[headerLen:])
		c.atPrompt = isAtPrompt(c.flags, packet)
		_, answer, _ := bytes.Cut(packet[loginUserAt:], []byte{0})
		c.awaitsChallenge = c.flags&mysql.CapabilityClientPluginAuth != 0 && bytes.HasPrefix(answer, []byte{0}) &&
			bytes.Contains(answer, []byte(mysql.MysqlNativePassword))
	}
	return nil
}

// secure starts TLS if the first packet asks for it, and takes that wish out of the login that follows.
// All that has come after the request goes to the handshake, so nothing sent in the clear is read as a packet.
func (c *client) secure() error {
	const flagsEnd = headerLen + 4
	request, err := c.from.Peek(flagsEnd)
	if err != nil || c.tls == nil || binary.LittleEndian.Uint32(request[headerLen:])&mysql.CapabilityClientSSL == 0 {
		return err
	}
	if _, err := c.from.Discard(packetLen(request)); err != nil {
		return err
	}
	c.records = &records{Conn: c.Conn, from: c.from}
	conn := tls.Server(c.records, c.tls)
	c.from, c.to = bufio.NewReaderSize(conn, readBytes), conn
	login, err := c.from.Peek(flagsEnd)
	if err != nil {
		return err
	}
	c.encrypted, c.unseen = true, 1
	binary.LittleEndian.PutUint32(login[headerLen:], binary.LittleEndian.Uint32(login[headerLen:])&^mysql.CapabilityClientSSL)
	return nil
}

// exchange sends more data of a login and returns the peer's answer. The library sees neither.
func (c *client) exchange(data []byte) ([]byte, error) {
	request := append(protocol.AppendHeader(nil, 1+len(data), c.sequence+1), mysql.AuthMoreDataPacket)
	if _, err := c.to.Write(append(request, data...)); err != nil {
		return nil, err
	}
	if err := c.nextPacket(); err != nil {
		return nil, err
	}
	c.unseen += 2
	answer := make([]byte, c.reading)
	if _, err := io.ReadFull(c, answer); err != nil {
		return nil, err
	}
	return answer[headerLen:], nil
}

// Write counts on the library to start a write with each header, as it does during a login.
func (c *client) Write(p []byte) (int, error) {
	if c.unseen > 0 {
		if c.writing == 0 {
			c.writing, p = packetLen(p), bytes.Clone(p)
			p[sequenceAt] += c.unseen
		}
		c.writing -= len(p)
	}
	return c.to.Write(p)
}

func (c *client) Close() error {
	c.leave()
	return c.Conn.Close()
}

// hasReadAhead reports whether bytes have left the socket that came after the latest command. Those of its last TLS record did not.
func (c *client) hasReadAhead() bool {
	return c.from.Buffered() > 0 || c.records != nil && (c.records.left > 0 || c.records.from.Buffered() > 0)
}

// records is a connection that gives TLS one record at a time, since TLS does not tell what it has read ahead.
type records struct {
	net.Conn
	from *bufio.Reader
	// left is what the present record lacks.
	left int
}

func (r *records) Read(p []byte) (int, error) {
	const lengthAt, recordHeaderLen = 3, 5
	if r.left == 0 {
		header, err := r.from.Peek(recordHeaderLen)
		if err != nil {
			return 0, err
		}
		r.left = recordHeaderLen + int(binary.BigEndian.Uint16(header[lengthAt:]))
	}
	n, err := r.from.Read(p[:min(len(p), r.left)])
	r.left -= n
	return n, err
}
