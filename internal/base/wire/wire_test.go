package wire_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
)

const (
	echo = wire.Method[string, string]("echo")
	down = wire.Download[int]("down")
	up   = wire.Upload[string, int64]("up")
)

func start(t testing.TB) (*wire.Server, *wire.Client, string) {
	config := wiretest.TLS(t)
	server, addr := wiretest.Serve(t, config)
	return server, wire.NewClient(config), addr
}

func TestErrorKindSurvives(t *testing.T) {
	server, client, addr := start(t)
	echo.Handle(server, func(_ context.Context, s string) (string, error) {
		return "", fault.New(fault.Duplicate, "%s", s).WithCode(1062)
	})
	_, err := echo.Call(t.Context(), client, addr, "line\nbreak \xff")
	require.Equal(t, &fault.Error{Kind: fault.Duplicate, Message: "line\nbreak \xff", Code: 1062}, err)
}

func TestStrangerIsRefused(t *testing.T) {
	config := wiretest.TLS(t)
	server, addr := wiretest.Serve(t, config)
	echo.Handle(server, func(_ context.Context, s string) (string, error) { return s, nil })
	stranger := wiretest.TLS(t)
	stranger.RootCAs = config.RootCAs
	_, err := echo.Call(t.Context(), wire.NewClient(stranger), addr, "hello")
	require.True(t, fault.Is(err, fault.Unavailable), err)
}

func TestSlowHandlerIsWaitedFor(t *testing.T) {
	t.Parallel()
	server, client, addr := start(t)
	up.Handle(server, func(_ context.Context, _ string, r io.Reader) (int64, error) { return io.Copy(io.Discard, r) })
	r, w := io.Pipe()
	time.AfterFunc(7*time.Second, func() {
		_, err := w.Write([]byte("late"))
		w.CloseWithError(err)
	})
	n, err := up.Send(t.Context(), client, addr, "", r)
	require.NoError(t, err)
	require.EqualValues(t, 4, n)
}

func TestSilentPeerIsUnavailable(t *testing.T) {
	t.Parallel()
	paused, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = paused.Close() }()
	_, err = echo.Call(t.Context(), wire.NewClient(wiretest.TLS(t)), paused.Addr().String(), "anyone?")
	require.True(t, fault.Is(err, fault.Unavailable), err)
}

func TestFailedDownloadNeverEndsCleanly(t *testing.T) {
	server, client, addr := start(t)
	down.Handle(server, func(_ context.Context, n int, w io.Writer) error {
		if _, err := w.Write(make([]byte, n)); err != nil {
			return err
		}
		return fault.New(fault.Corrupt, "bad block")
	})
	for _, n := range []int{0, 10, 3 << 20} {
		r, err := down.Open(t.Context(), client, addr, n)
		if err == nil {
			_, err = io.ReadAll(r)
			require.NoError(t, r.Close())
		}
		require.True(t, fault.Is(err, fault.Corrupt), "%d bytes: %v", n, err)
	}
}

func TestIdleUploadEndsWithItsPeer(t *testing.T) {
	server, client, addr := start(t)
	up.Handle(server, func(_ context.Context, _ string, r io.Reader) (int64, error) {
		server.Close()
		return io.Copy(io.Discard, r)
	})
	idle, _ := io.Pipe()
	_, err := up.Send(t.Context(), client, addr, "", idle)
	require.True(t, fault.Is(err, fault.Unavailable), err)
	require.NotContains(t, err.Error(), "no sign of life", "it need not wait for silence")
}

func TestUploadCanBeRefusedEarly(t *testing.T) {
	server, client, addr := start(t)
	up.Handle(server, func(context.Context, string, io.Reader) (int64, error) {
		return 0, fault.New(fault.NoSpace, "full")
	})
	idle, _ := io.Pipe()
	_, err := up.Send(t.Context(), client, addr, "", idle)
	require.True(t, fault.Is(err, fault.NoSpace), err)
}

func TestCallerLeavingCancelsHandler(t *testing.T) {
	server, client, addr := start(t)
	ctx, leave := context.WithCancel(t.Context())
	cancelled := make(chan error)
	echo.Handle(server, func(ctx context.Context, _ string) (string, error) {
		leave()
		<-ctx.Done()
		cancelled <- ctx.Err()
		return "", ctx.Err()
	})
	_, err := echo.Call(ctx, client, addr, "")
	require.ErrorIs(t, err, context.Canceled)
	require.Error(t, <-cancelled)
}

func BenchmarkCall(b *testing.B) {
	server, client, addr := start(b)
	echo.Handle(server, func(_ context.Context, s string) (string, error) { return s, nil })
	for b.Loop() {
		_, err := echo.Call(b.Context(), client, addr, "hello")
		require.NoError(b, err)
	}
}

func BenchmarkUpload(b *testing.B) {
	server, client, addr := start(b)
	up.Handle(server, func(_ context.Context, _ string, r io.Reader) (int64, error) { return io.Copy(io.Discard, r) })
	payload := make([]byte, 64<<20)
	b.SetBytes(int64(len(payload)))
	for b.Loop() {
		_, err := up.Send(b.Context(), client, addr, "", bytes.NewReader(payload))
		require.NoError(b, err)
	}
}

func TestSurveyLeavesOutThoseThatFail(t *testing.T) {
	config := wiretest.TLS(t)
	server, answering := wiretest.Serve(t, config)
	echo.Handle(server, func(_ context.Context, s string) (string, error) { return s, nil })
	_, starting := wiretest.Serve(t, config)
	answers := wire.Survey(t.Context(), wire.NewClient(config), echo, map[int]string{1: answering, 2: starting}, "hello")
	require.Equal(t, map[int]string{1: "hello"}, answers)
}

func TestPatientClientBearsSilenceWithinAnAnswer(t *testing.T) {
	t.Parallel()
	server, client, addr := start(t)
	down.Handle(server, func(_ context.Context, size int, w io.Writer) error {
		_, err := w.Write(make([]byte, size))
		time.Sleep(6 * time.Second)
		return err
	})
	body, err := down.Open(t.Context(), client.Patient(time.Minute), addr, 1<<20)
	require.NoError(t, err)
	defer body.Close()
	n, err := io.Copy(io.Discard, body)
	require.NoError(t, err)
	require.EqualValues(t, 1<<20, n)
}
