package wire

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"bulkhead/internal/base/fault"
)

const (
	// silence is how long a peer may send neither data nor heartbeats before a call gives up.
	silence        = 5 * time.Second
	idleConnection = 90 * time.Second
)

// ErrUnreachable marks the fault.Unavailable errors that come from the connection, not from the handler.
var ErrUnreachable = errors.New("cannot reach member")

var errHungUp = errors.New("it closed the connection")

// Client calls other members. It is safe for concurrent use.
type Client struct {
	transport *http.Transport
	scheme    string
	silence   time.Duration
	deputies  *deputies
}

// NewClient makes a client that presents and checks certificates as config says.
func NewClient(config *tls.Config) *Client {
	config = config.Clone()
	config.NextProtos = nil
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1) // all members have one name
	config.DynamicRecordSizingDisabled = true
	return &Client{scheme: "https://", silence: silence, transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			secure, err := dial(ctx, addr, config)
			if err != nil {
				return nil, err
			}
			open, closed := context.WithCancel(context.Background())
			return dialled{secure, open, closed}, nil
		},
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     idleConnection,
		DisableCompression:  true,
	}}
}

// dialled is a connection that tells when it is closed.
type dialled struct {
	net.Conn
	open   context.Context
	closed context.CancelFunc
}

func (d dialled) Close() error {
	d.closed()
	return d.Conn.Close()
}

// Patient returns a client on the same connections, whose calls bear so much more silence.
func (c *Client) Patient(extra time.Duration) *Client {
	return &Client{transport: c.transport, scheme: c.scheme, silence: c.silence + extra}
}

// LimitIdle bounds the memory of the connections that wait for another call. It must come before the first.
func (c *Client) LimitIdle(bytes int64) {
	const perConnection = 64 << 10 // buffers, and two goroutines' stacks
	c.transport.MaxIdleConns = int(bytes / perConnection)
}

// Close drops the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

func (c *Client) exchange(ctx context.Context, addr, name string, req any, stream io.Reader) (*answer, error) {
	encoded, err := Marshal(req)
	if err != nil {
		return nil, err
	}
	head := append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(encoded)), uint32(len(encoded))), encoded...)

	a := &answer{caller: ctx, addr: addr, silence: c.silence}
	a.call, a.cancel = context.WithCancelCause(ctx)
	var body io.Reader = bytes.NewReader(head)
	if stream != nil {
		body = streamBody(a.call, body, stream)
	}
	a.watchdog = time.AfterFunc(c.silence, func() { a.cancel(fmt.Errorf("no sign of life for %s", c.silence)) })
	unwatch := func() bool { return false }
	traced := httptrace.WithClientTrace(a.call, &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			if unwatch(); stream != nil { // or an idle stream would learn of a dead peer only at its next write
				unwatch = context.AfterFunc(got.Conn.(dialled).open, func() { a.cancel(errHungUp) })
			}
		},
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			a.watchdog.Reset(c.silence)
			return nil
		},
	})
	request, err := http.NewRequestWithContext(traced, http.MethodPost, c.scheme+addr+protocol+name, body)
	if err == nil {
		request.Header["User-Agent"] = nil
		a.response, err = c.transport.RoundTrip(request) //nolint:bodyclose // answer.Close does
	}
	a.watchdog.Stop()
	unwatch()
	if err != nil {
		defer a.cancel(nil)
		return nil, a.broken(err)
	}
	if a.response.StatusCode != http.StatusOK {
		// A member that is starting listens before all its methods are there.
		err = fault.New(fault.Unavailable, "%s answered %s with %s: it is still starting, or runs another version", addr, name, a.response.Status)
	} else {
		err = handlerError(a.response.Header)
	}
	if err != nil {
		_ = a.Close()
		return nil, err
	}
	return a, nil
}

// streamBody joins a request to its stream. net/http waits for a blocked read
// of the body before it gives up a call, so the end of the call closes the stream.
func streamBody(call context.Context, head, stream io.Reader) io.Reader {
	if closer, ok := stream.(io.Closer); ok {
		context.AfterFunc(call, func() { _ = closer.Close() })
	}
	return io.MultiReader(head, stream)
}
