package wire_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/wire/wiretest"
)

func echoes(server *wire.Server) {
	echo.Handle(server, func(ctx context.Context, s string) (string, error) {
		if s == "hang" {
			<-ctx.Done()
		}
		return s, ctx.Err()
	})
}

func requireEcho(t *testing.T, client *wire.Client, addr string) {
	got, err := echo.Call(t.Context(), client, addr, "hello")
	require.NoError(t, err)
	require.Equal(t, "hello", got)
}

func TestCancelledCallsCostNoConnection(t *testing.T) {
	server, client, addr := start(t)
	echoes(server)
	link := wiretest.NewLink(t, addr)
	var calls sync.WaitGroup
	for i := range 1000 {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i)*50*time.Microsecond)
			defer cancel()
			_, err := echo.Call(ctx, client, link.Addr, "hang")
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		})
	}
	calls.Wait()
	requireEcho(t, client, link.Addr)
	require.EqualValues(t, 1, link.Dials.Load())
}

type member struct {
	client *wire.Client
	link   *wiretest.Link
}

func pairOfMembers(t *testing.T) (members [2]member) {
	config := wiretest.TLS(t)
	for i := range members {
		l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server, m := wire.NewServer(config), member{wire.NewClient(config), wiretest.NewLink(t, l.Addr().String())}
		m.client.Pair(server, m.link.Addr, 1<<20)
		echoes(server)
		go func() { _ = server.Serve(l) }()
		t.Cleanup(server.Close)
		t.Cleanup(m.client.Close)
		members[i] = m
	}
	return members
}

func TestMemberIsCalledBackOnItsOwnConnection(t *testing.T) {
	m := pairOfMembers(t)
	requireEcho(t, m[0].client, m[1].link.Addr)
	requireEcho(t, m[1].client, m[0].link.Addr)
	require.Zero(t, m[0].link.Dials.Load())
	requireEcho(t, m[0].client, m[0].link.Addr)
}

func TestMembersThatDialAtOnceKeepTheSameConnection(t *testing.T) {
	t.Parallel()
	m := pairOfMembers(t)
	var calls sync.WaitGroup
	for i := range m {
		time.AfterFunc(100*time.Millisecond, m[i].link.Hold())
		calls.Go(func() { requireEcho(t, m[i].client, m[1-i].link.Addr) })
	}
	calls.Wait()
	time.Sleep(12 * time.Second) // the spare one is closed by now
	for i := range m {
		requireEcho(t, m[i].client, m[1-i].link.Addr)
		require.EqualValues(t, 1, m[1-i].link.Dials.Load())
	}
}

func TestPausedPeerFailsItsCallsAndComesBack(t *testing.T) {
	t.Parallel()
	server, client, addr := start(t)
	echoes(server)
	link := wiretest.NewLink(t, addr)
	requireEcho(t, client, link.Addr)
	resume := link.Hold()
	defer resume()
	_, err := echo.Call(t.Context(), client, link.Addr, "hello")
	require.ErrorIs(t, err, wire.ErrUnreachable)
	require.True(t, client.Liveness(link.Addr).Silent())
	resume()
	require.Eventually(t, func() bool { return !client.Liveness(link.Addr).Silent() }, time.Minute, 10*time.Millisecond)
	requireEcho(t, client, link.Addr)
}

func TestStreamThatIsNotReadHoldsUpNothingAndLittleMemory(t *testing.T) {
	server, client, addr := start(t)
	echoes(server)
	var written atomic.Int64
	down.Handle(server, func(_ context.Context, n int, w io.Writer) error {
		for chunk := make([]byte, 1<<10); n > 0; n -= len(chunk) {
			if _, err := w.Write(chunk); err != nil {
				return err
			}
			written.Add(int64(len(chunk)))
		}
		return nil
	})
	ctx := wire.Urgent(t.Context()) // all on one connection
	unread, err := down.Open(ctx, client, addr, 1<<30)
	require.NoError(t, err)
	defer unread.Close()
	read, err := down.Open(ctx, client, addr, 8<<20)
	require.NoError(t, err)
	n, err := io.Copy(io.Discard, read)
	require.NoError(t, err)
	require.EqualValues(t, 8<<20, n)
	requireEcho(t, client, addr)
	require.LessOrEqual(t, written.Load(), int64(9<<20))
}

func TestInterleavedCallsAndStreamsArriveWhole(t *testing.T) {
	const mirror = wire.Upload[struct{}, []byte]("mirror")
	server, client, addr := start(t)
	echoes(server)
	noise := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	mirror.Handle(server, func(_ context.Context, _ struct{}, r io.Reader) ([]byte, error) { return io.ReadAll(r) })
	down.Handle(server, func(_ context.Context, n int, w io.Writer) error {
		_, err := w.Write(noise[:n])
		return err
	})
	var calls sync.WaitGroup
	for shift := range 22 {
		for _, size := range []int{1<<shift - 1, 1 << shift, 1<<shift + 1} {
			want := noise[:size]
			calls.Go(func() {
				got, err := echo.Call(t.Context(), client, addr, string(want))
				assert.True(t, err == nil && got == string(want), "a call of %d bytes: %v", size, err)
			})
			for _, body := range []io.Reader{bytes.NewReader(want), io.LimitReader(strings.NewReader(string(want)), int64(size))} {
				calls.Go(func() {
					got, err := mirror.Send(t.Context(), client, addr, struct{}{}, body)
					assert.True(t, err == nil && bytes.Equal(got, want), "an upload of %d bytes: %v", size, err)
				})
			}
			calls.Go(func() {
				r, err := down.Open(t.Context(), client, addr, size)
				if assert.NoError(t, err) {
					got, err := io.ReadAll(r)
					assert.True(t, err == nil && bytes.Equal(got, want), "a download of %d bytes: %v", size, err)
				}
			})
		}
	}
	calls.Wait()
}

func TestCallOnACutConnectionEndsThoughItsPeerIsHeardOnAnother(t *testing.T) {
	t.Parallel()
	m := pairOfMembers(t)
	requireEcho(t, m[0].client, m[1].link.Addr)
	defer m[1].link.Hold()() // nobody can dial the second any more, but it can dial out
	go func() { _, _ = echo.Call(t.Context(), m[1].client, m[0].link.Addr, "hello") }()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := echo.Call(ctx, m[0].client.Patient(time.Hour), m[1].link.Addr, "hello")
	require.ErrorIs(t, err, wire.ErrUnreachable)
	requireEcho(t, m[0].client, m[1].link.Addr)
}

func TestConnectDialsOnlyWhereThereIsNoConnection(t *testing.T) {
	m := pairOfMembers(t)
	require.NoError(t, m[0].client.Connect(t.Context(), m[1].link.Addr))
	require.EqualValues(t, 1, m[1].link.Dials.Load())
	requireEcho(t, m[0].client, m[1].link.Addr)
	require.NoError(t, m[1].client.Connect(t.Context(), m[0].link.Addr))
	require.EqualValues(t, 1, m[0].link.Dials.Load()+m[1].link.Dials.Load())
}

func TestGreedyDownloadWaitsForNoCredit(t *testing.T) {
	server, client, addr := start(t)
	written := make(chan error)
	down.Handle(server, func(_ context.Context, n int, w io.Writer) error {
		_, err := w.Write(make([]byte, n))
		written <- err
		return err
	})
	unread, err := down.Open(wire.Greedy(t.Context()), client, addr, 2<<20)
	require.NoError(t, err)
	defer unread.Close()
	require.NoError(t, <-written)
}

func TestDownloadThatEndsWithItsLastWriteArrivesWhole(t *testing.T) {
	server, client, addr := start(t)
	down.Handle(server, func(_ context.Context, n int, w io.Writer) error {
		wire.EndAfterNextWrite(w)
		_, err := w.Write(bytes.Repeat([]byte{7}, n))
		if n > 0 {
			<-t.Context().Done() // the caller does not wait for the handler
		}
		return err
	})
	for _, n := range []int{0, 10, 256 << 10, 9 << 20} {
		r, err := down.Open(t.Context(), client, addr, n)
		require.NoError(t, err)
		got, err := io.ReadAll(r)
		require.NoError(t, err)
		require.Equal(t, n, bytes.Count(got, []byte{7}))
	}
}
