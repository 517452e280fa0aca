package gateway

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/pki"
)

// accept returns the gateway's end of a connection whose peer has sent these bytes.
func accept(t *testing.T, patience time.Duration, sent []byte) *client {
	certs := pki.Dir(t.TempDir())
	require.NoError(t, certs.Create(nil))
	member, err := certs.Member()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	_, err = peer.Write(sent)
	require.NoError(t, err)
	conn, err := clients{listener, pki.Public(member), patience, make(chan struct{}, 1)}.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn.(*client)
}

func header(size int, sequence byte) []byte {
	return binary.LittleEndian.AppendUint32(nil, uint32(size)|uint32(sequence)<<24)
}

func loginPacket(flags uint32, sequence byte) []byte {
	return slices.Concat(header(32, sequence), binary.LittleEndian.AppendUint32(nil, flags), make([]byte, 28))
}

func TestBytesSentAheadOfTheHandshakeNeverCountAsEncrypted(t *testing.T) {
	const flags = mysql.CapabilityClientProtocol41 | mysql.CapabilityClientSSL
	c := accept(t, time.Minute, slices.Concat(loginPacket(flags, 1), loginPacket(flags, 2)))
	n, err := c.Read(make([]byte, 100))
	require.ErrorAs(t, err, new(tls.RecordHeaderError))
	require.Zero(t, n)
	require.False(t, c.encrypted)
}

func TestPeerThatNeverLogsInIsDropped(t *testing.T) {
	_, err := io.ReadAll(accept(t, time.Millisecond, nil))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestLoginMayNotBeLong(t *testing.T) {
	_, err := accept(t, time.Minute, slices.Concat(header(longestLogin, 1), make([]byte, 8))).Read(make([]byte, headerLen))
	require.ErrorIs(t, err, errLongLogin)
}
