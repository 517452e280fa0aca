// Package network is how a member opens its ports and reaches others. A test gives it one that lives in memory.
package network

import (
	"context"
	"net"
)

// Network makes connections that behave as TCP's do.
type Network interface {
	Listen(addr string) (net.Listener, error)
	// Dial gives up at the dialer's Timeout, or when ctx ends.
	Dial(ctx context.Context, dialer *net.Dialer, addr string) (net.Conn, error)
}

// TCP is the operating system's network.
type TCP struct{}

// Listen opens a port.
func (TCP) Listen(addr string) (net.Listener, error) { return net.Listen("tcp", addr) }

// Dial connects to a port.
func (TCP) Dial(ctx context.Context, dialer *net.Dialer, addr string) (net.Conn, error) {
	return dialer.DialContext(ctx, "tcp", addr)
}

// OrTCP returns n, or TCP in place of nil.
func OrTCP(n Network) Network {
	if n == nil {
		return TCP{}
	}
	return n
}
