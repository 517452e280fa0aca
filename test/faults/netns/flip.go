//go:build linux

package netns

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
)

// divertTable delivers every packet to the router itself.
const divertTable = 100

// Flipper sits between one host's port and its callers, and flips bits in large transfers.
type Flipper struct {
	left, flipped atomic.Int64
}

// Flipped counts the bits so far.
func (f *Flipper) Flipped() int { return int(f.flipped.Load()) }

// Flip breaks the callers' connections to the host's port, and damages that many of their next ones.
func Flip(bits int, host *Host, port int, callers ...*Host) (*Flipper, Undo, error) {
	address := fmt.Sprintf("%s:%d", host.IP, port)
	// A transparent socket may answer from an address that is not the router's.
	transparent := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		return errors.Join(socket.Control(func(fd uintptr) {
			err = syscall.SetsockoptInt(int(fd), syscall.SOL_IP, syscall.IP_TRANSPARENT, 1)
		}), err)
	}}
	transparent.SetMultipathTCP(false)
	listener, err := transparent.Listen(context.Background(), "tcp4", address)
	if err != nil {
		return nil, nil, err
	}
	f := &Flipper{}
	f.left.Store(int64(bits))
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go f.relay(ctx, caller, address)
		}
	}()
	var rules []Undo
	for _, caller := range callers {
		undo, failed := rule(fmt.Sprintf("from %s to %s ipproto tcp dport %d table %d", caller.IP, host.IP, port, divertTable))
		rules, err = append(rules, undo), errors.Join(err, failed)
	}
	return f, func() (err error) {
		for _, undo := range rules {
			err = errors.Join(err, undo())
		}
		cancel()
		return errors.Join(err, listener.Close())
	}, err
}

func (f *Flipper) relay(ctx context.Context, caller net.Conn, address string) {
	defer caller.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer server.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, pair := range [][2]net.Conn{{caller, server}, {server, caller}} {
		go func() {
			_, _ = io.Copy(damaging{f, pair[0]}, pair[1]) // either end's failure closes both
			cancel()
		}()
	}
	<-ctx.Done()
}

type damaging struct {
	*Flipper
	to io.Writer
}

func (d damaging) Write(p []byte) (int, error) {
	const large = 8 << 10 // more than a handshake or a row
	if len(p) >= large && d.left.Add(-1) >= 0 {
		p = append([]byte(nil), p...)
		p[len(p)/2] ^= 4
		d.flipped.Add(1)
	}
	return d.to.Write(p)
}
