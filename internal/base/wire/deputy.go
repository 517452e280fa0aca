package wire

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/fault"
)

// A member that calls a thousand others would spend its memory on connections, and its core on opening
// and scanning them. Such calls go to a few deputies, which pass them on. Each has one HTTP/2 connection.

const (
	passOn = Upload[passed, passedBack]("wire.pass")
	// bypassFor is how long calls go round a deputy that has failed, or a member that its deputy did not reach.
	bypassFor = time.Minute
	// mostPassed is how many calls share a connection.
	mostPassed = 1000
)

type passed struct {
	Addr, Method string
	Request      cbor.RawMessage
}

// passedBack carries even a failure, to tell it from one of the deputy's own.
type passedBack struct {
	Response    cbor.RawMessage `cbor:",omitempty"`
	Failure     *fault.Error    `cbor:",omitempty"`
	Unreachable bool            `cbor:",omitempty"`
}

type fanOutKey struct{}

// FanOut marks the calls of a Method under ctx as some of many, to members all over the
// cluster. They may pass through a deputy, and are sent again directly if that fails.
func FanOut(ctx context.Context) context.Context { return context.WithValue(ctx, fanOutKey{}, true) }

type deputies struct {
	of       func(addr string) string
	client   *Client
	bypassed sync.Map // since when, by address
}

// WithDeputies returns a client on the same connections for which FanOut has
// an effect, and makes s a deputy for others. deputyOf gives "" for a direct call.
func (c *Client) WithDeputies(s *Server, deputyOf func(addr string) string) *Client {
	passOn.Handle(s, whole(c.pass))
	shared := &http.Transport{
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			return c.transport.DialTLSContext(ctx, network, addr)
		},
		Protocols:          new(http.Protocols),
		HTTP2:              &http.HTTP2Config{SendPingTimeout: bypassFor / 4, PingTimeout: bypassFor / 4},
		MaxConnsPerHost:    1,
		IdleConnTimeout:    idleConnection,
		DisableCompression: true,
	}
	shared.Protocols.SetUnencryptedHTTP2(true) // as net/http sees it: the dialler does the TLS
	with := *c
	with.deputies = &deputies{of: deputyOf, client: &Client{transport: shared, scheme: "http://", silence: c.silence}}
	return &with
}

func (c *Client) pass(ctx context.Context, call passed) (passedBack, error) {
	response, err := Upload[cbor.RawMessage, cbor.RawMessage](call.Method).Send(ctx, c, call.Addr, call.Request, nil)
	return passedBack{response, fault.From(err), errors.Is(err, ErrUnreachable)}, ctx.Err()
}

// try reports whether a deputy has dealt with the call.
func (d *deputies) try(ctx context.Context, addr, method string, req, resp any) (dealt bool, err error) {
	if d == nil || ctx.Value(fanOutKey{}) == nil {
		return false, nil
	}
	deputy := d.of(addr)
	if deputy == "" || d.bypasses(deputy) || d.bypasses(addr) {
		return false, nil
	}
	encoded, err := Marshal(req)
	if err != nil {
		return true, err
	}
	back, err := passOn.Send(ctx, d.client, deputy, passed{addr, method, encoded}, nil)
	switch {
	case err != nil && ctx.Err() != nil:
		return true, err
	case err != nil: // it may be of a version before 0.3.0
		d.bypassed.Store(deputy, time.Now())
		return false, nil
	case back.Unreachable: // the silence has been waited out once, so the caller decides about another try
		d.bypassed.Store(addr, time.Now())
		return true, fault.New(fault.Unavailable, "%w %s through %s: %v", ErrUnreachable, addr, deputy, back.Failure)
	case back.Failure != nil:
		return true, back.Failure
	}
	return true, Unmarshal(back.Response, resp)
}

func (d *deputies) bypasses(addr string) bool {
	since, found := d.bypassed.Load(addr)
	return found && time.Since(since.(time.Time)) < bypassFor
}
