package wire

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
)

// ErrDisconnected is the cause of a handler's context if the caller's connection has closed, as it does when that dies.
var ErrDisconnected = fmt.Errorf("the caller has disconnected: %w", context.Canceled)

// mostCalls is how many may be open on one connection. More are turned away before they are decoded.
const mostCalls = 16 << 10

// Server answers the methods that were given to it with Handle.
type Server struct {
	tls      *tls.Config
	windows  *windows
	roster   *roster
	client   *pool    // nil unless paired
	handlers sync.Map // of handler, by name
	serving  chan struct{}
	began    sync.Once
	ctx      context.Context
	close    context.CancelFunc

	mu sync.Mutex
	// held has the listeners and the sessions that Close must end, and how.
	held map[any]func()
}

type handler func(st *stream, request []byte) (response any, err error)

// NewServer makes a server that admits only callers with a certificate from config's ClientCAs.
func NewServer(config *tls.Config) *Server {
	config = config.Clone()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.NextProtos = offered
	config.SetSessionTicketKeys([][32]byte{ticketKey(config.Certificates[0])})
	config.DynamicRecordSizingDisabled = true
	s := &Server{tls: config, windows: newWindows(), roster: new(roster), serving: make(chan struct{}), held: map[any]func(){}}
	s.ctx, s.close = context.WithCancel(context.Background())
	return s
}

// ticketKey is the same on all members, which share one certificate. So a ticket from any spares the
// next handshake with any other its signatures, and only a holder of the private key can make or read one.
func ticketKey(certificate tls.Certificate) [32]byte {
	secret := must(x509.MarshalPKCS8PrivateKey(certificate.PrivateKey))
	return [32]byte(must(hkdf.Key(sha256.New, secret, nil, "bulkhead session tickets", 32)))
}

// Serve answers calls on l until Close.
func (s *Server) Serve(l net.Listener) error {
	s.mu.Lock()
	s.held[l] = func() { _ = l.Close() }
	s.mu.Unlock()
	defer l.Close()
	s.began.Do(func() { close(s.serving) })
	for s.ctx.Err() == nil {
		conn, err := l.Accept()
		errno, _ := errors.AsType[syscall.Errno](err)
		switch {
		case err == nil:
			go s.accept(conn)
		case errno.Temporary(): // out of file descriptors
			slog.Warn("cannot accept a member's connection", "error", err)
			wait.Sleep(s.ctx, time.Second)
		case s.ctx.Err() == nil:
			return err
		}
	}
	return nil
}

func (s *Server) accept(conn net.Conn) {
	session, err := handshake(s.ctx, conn, s.tls, false, hello{}, s.windows, s.roster)
	if err != nil {
		slog.Debug("a handshake failed", "from", conn.RemoteAddr().String(), "error", err)
		return
	}
	session.server = s
	s.hold(session)
	if s.client != nil && session.theirs.Addr != "" {
		p := s.client.peer(session.theirs.Addr)
		p.adopt(&p.main, session)
	}
	go session.run() // on a new stack, which the handshake has not grown
}

// hold makes the session end with the server.
func (s *Server) hold(session *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		session.close(errClosed)
	} else if s.held[session] == nil {
		s.held[session] = func() { session.close(errClosed) }
		context.AfterFunc(session.ctx, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.held, session)
		})
	}
}

// Close drops every connection that has brought calls, which cancels those in flight.
func (s *Server) Close() {
	s.close()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, end := range s.held {
		end()
	}
}

func route[Req any](s *Server, name string, handle func(*stream, Req) (any, error)) {
	_, taken := s.handlers.LoadOrStore(name, handler(func(st *stream, request []byte) (any, error) {
		var req Req
		if err := Unmarshal(request, &req); err != nil {
			return nil, err
		}
		return handle(st, req)
	}))
	if taken {
		panic("two handlers for " + name)
	}
}

// answer runs a call that found so many others on its connection. s is nil for a client that takes no calls.
func (s *Server) answer(st *stream, others int) {
	defer st.cancel(nil)
	defer st.session.remove(st)
	k := kindReply
	message, err := s.dispatch(st, others)
	if err != nil {
		k, message = kindFailure, must(Marshal(Flatten(err)))
	}
	if st.ctx.Err() == nil {
		_ = st.session.sendMessage(st.ctx, k, st.id, message) // it fails only if the caller has left
	}
}

// Flatten returns a handler's error as its caller is to see it, or nil.
func Flatten(err error) *fault.Error {
	flat := fault.From(err)
	if errors.Is(err, context.Canceled) && flat.Kind == fault.Internal {
		flat.Kind = fault.Unavailable // if the caller is still there, this member is stopping
	}
	return flat
}

func (s *Server) dispatch(st *stream, others int) (response []byte, err error) {
	message := st.message
	st.message = nil
	if s == nil || len(message) == 0 || len(message) <= int(message[0]) {
		return nil, fault.New(fault.BadInput, "a call was not expected, or has no name")
	}
	name, request := string(message[1:1+int(message[0])]), message[1+int(message[0]):]
	if st.session.dialled {
		s.hold(st.session)
	}
	serving := s.awaitServing(st.ctx)
	handle, known := s.handlers.Load(name)
	switch {
	case !known || !serving:
		return nil, fault.New(fault.Unavailable, "the member does not serve %s: it is still starting, or runs another version", name)
	case others >= mostCalls:
		return nil, fault.New(fault.Unavailable, "the member is overloaded: %d calls from this one are open", others)
	}
	defer goroutines.Recover(name, &err)
	result, err := handle.(handler)(st, request)
	if err != nil {
		return nil, err
	}
	if response, err = Marshal(result); len(response) > maxMessage {
		return nil, fault.New(fault.BadInput, "a response of %d bytes is over the limit of %d", len(response), maxMessage)
	}
	return response, err
}

// awaitServing is for a member that has dialled its peers while it starts, and is called back at once.
func (s *Server) awaitServing(ctx context.Context) bool {
	const patience = 2 * time.Second
	select {
	case <-s.serving:
		return true
	default:
	}
	select {
	case <-s.serving:
		return true
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return false
}
