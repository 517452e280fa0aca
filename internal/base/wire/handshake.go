package wire

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const handshakeLimit = 15 * time.Second

var errVersion = errors.New("it runs another version")

// hello is all that each end says in TLS's own records.
type hello struct {
	// Addr is set by a dialler that takes calls on this connection. It is where others would dial it.
	Addr string
	// Replaces says that the dialler has given up on the connection that the two had.
	Replaces bool
	// Window is how much of each stream may be sent to this end before any credit.
	Window   int
	Identity Identity
}

var otherVersions sync.Map

// noteVersion logs such a member once a minute. Most callers just take it for one that is down.
func noteVersion(addr string, dialled bool) {
	if !dialled { // a caller's port says nothing
		addr, _, _ = net.SplitHostPort(addr)
	}
	pace, _ := otherVersions.LoadOrStore(addr, &rate.Sometimes{Interval: time.Minute})
	pace.(*rate.Sometimes).Do(func() { slog.Warn("a member runs another version", "address", addr) })
}

// handshake sets up a connection, which it closes on failure. The session reads nothing more until run.
func handshake(
	ctx context.Context, conn net.Conn, config *tls.Config, dialled bool, ours hello, windows *windows, roster *roster,
) (_ *session, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	defer func() {
		if err == nil && !stop() || err != nil && ctx.Err() != nil {
			err = fmt.Errorf("no handshake: %w", ctx.Err())
		}
	}()
	s := &session{windows: windows, dialled: dialled, born: time.Now(), streams: map[uint64]*stream{}}
	if s.socket, err = newSocket(conn); err != nil {
		return nil, err
	}
	side := tls.Server
	if dialled {
		side, s.lastCall = tls.Client, 1
	}
	secured := side(bytewise{s.socket}, config)
	if err := s.agreeOnKeys(secured); err != nil {
		return nil, err
	}
	ours.Window, ours.Identity = windows.first(), roster.identity()
	if err := s.greet(secured, ours); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.socket.onRead = s.noteHeard
	s.replaces = ours.Replaces || s.theirs.Replaces
	return s, roster.admit(s)
}

func (s *session) agreeOnKeys(conn *tls.Conn) (err error) {
	if err := conn.Handshake(); err != nil { //nolint:noctx // the caller's context closes the connection
		return err
	}
	state := conn.ConnectionState()
	if !slices.Contains(spoken, state.NegotiatedProtocol) {
		noteVersion(conn.RemoteAddr().String(), s.dialled)
		return errVersion
	}
	if s.sending, err = exportKeys(state, s.dialled); err != nil {
		return err
	}
	s.receiving, err = exportKeys(state, !s.dialled)
	return err
}

func (s *session) greet(conn *tls.Conn, ours hello) error {
	greeting := must(Marshal(ours))
	if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(greeting))), greeting...)); err != nil {
		return err
	}
	var size uint16
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return err
	}
	greeting = make([]byte, size)
	if _, err := io.ReadFull(conn, greeting); err != nil {
		return err
	}
	return Unmarshal(greeting, &s.theirs)
}

// bytewise keeps crypto/tls from reading ahead, into the frames that follow the hello.
type bytewise struct{ *socket }

func (b bytewise) Read(p []byte) (int, error) { return b.socket.Read(p[:min(len(p), 1)]) }
