package wire_test

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
)

// triangle is a caller, a deputy and a member that echoes.
type triangle struct {
	config     *tls.Config
	deputy     *wire.Server
	deputyAddr string
	addr       string
	handshakes atomic.Int32 // the caller's
}

func newTriangle(t *testing.T, handle func(context.Context, string) (string, error)) *triangle {
	tr := &triangle{config: wiretest.TLS(t)}
	tr.deputy, tr.deputyAddr = wiretest.Serve(t, tr.config)
	wire.NewClient(tr.config).WithDeputies(tr.deputy, nil)
	var member *wire.Server
	member, tr.addr = wiretest.Serve(t, tr.config)
	echo.Handle(member, handle)
	return tr
}

func (tr *triangle) caller(deputy string) *wire.Client {
	counting := tr.config.Clone()
	counting.VerifyConnection = func(tls.ConnectionState) error { tr.handshakes.Add(1); return nil }
	return wire.NewClient(counting).WithDeputies(wire.NewServer(tr.config), func(string) string { return deputy })
}

func TestLongCallsShareOneConnectionToTheDeputy(t *testing.T) {
	t.Parallel()
	tr := newTriangle(t, func(_ context.Context, s string) (string, error) {
		time.Sleep(6 * time.Second) // past the silence that a call bears
		return s, nil
	})
	client := tr.caller(tr.deputyAddr)
	var calls errgroup.Group
	got := make([]string, 50)
	for i := range got {
		calls.Go(func() (err error) {
			got[i], err = echo.Call(wire.FanOut(t.Context()), client, tr.addr, string(rune('A'+i)))
			return err
		})
	}
	require.NoError(t, calls.Wait())
	for i := range got {
		require.Equal(t, string(rune('A'+i)), got[i])
	}
	require.EqualValues(t, 1, tr.handshakes.Load())
}

func TestDeputyPassesOnFailuresAndCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(wire.FanOut(t.Context()))
	cancelled := make(chan struct{})
	tr := newTriangle(t, func(ctx context.Context, s string) (string, error) {
		if s == "hang" {
			cancel()
			<-ctx.Done()
			close(cancelled)
		}
		return "", fault.New(fault.Duplicate, "%s", s).WithCode(1062)
	})
	client := tr.caller(tr.deputyAddr)
	_, err := echo.Call(ctx, client, tr.addr, "twice")
	require.Equal(t, &fault.Error{Kind: fault.Duplicate, Message: "twice", Code: 1062}, err)

	gone, goneAddr := wiretest.Serve(t, tr.config)
	gone.Close()
	_, err = echo.Call(ctx, client, goneAddr, "")
	require.ErrorIs(t, err, wire.ErrUnreachable)
	require.ErrorContains(t, err, "through "+tr.deputyAddr)
	_, err = echo.Call(ctx, client, goneAddr, "")
	require.NotContains(t, err.Error(), "through", "the fault may have been the deputy's link")

	_, err = echo.Call(ctx, client, tr.addr, "hang")
	require.ErrorIs(t, err, context.Canceled)
	<-cancelled
	require.EqualValues(t, 1, tr.handshakes.Load())
}

func TestCallsGoRoundAFailedDeputy(t *testing.T) {
	t.Parallel()
	var tr *triangle
	tr = newTriangle(t, func(_ context.Context, s string) (string, error) {
		if s == "dies" {
			tr.deputy.Close()
		}
		return s, nil
	})
	paused, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = paused.Close() }()
	for name, deputy := range map[string]string{"dies": tr.deputyAddr, "is paused": paused.Addr().String(), "lacks the method": tr.addr} {
		got, err := echo.Call(wire.FanOut(t.Context()), tr.caller(deputy), tr.addr, name)
		require.NoError(t, err, name)
		require.Equal(t, name, got)
	}
}
