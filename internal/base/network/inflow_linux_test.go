package network

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func socketPair(t testing.TB) (client, accepted net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	return client, accepted
}

func TestTheKernelCountsAndDatesWhatIsStillUnread(t *testing.T) {
	client, accepted := socketPair(t)
	inflow := inflowOfSocket(accepted)
	_, err := client.Write([]byte("request"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return inflow().Segments == 1 }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return time.Since(inflow().Last) > time.Second/10 }, time.Minute, 10*time.Millisecond)
}

func BenchmarkArrivals(b *testing.B) {
	_, accepted := socketPair(b)
	for a := ArrivalsOf(accepted); b.Loop(); a.Answered() {
		a.Next(false)
	}
}
