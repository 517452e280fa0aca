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
	conn, err := clients{listener, pki.Public(member), patience, 1 << 20}.Accept()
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

func TestOnlyALoggedInPeerMaySendLongPackets(t *testing.T) {
	long := slices.Concat(header(longestLogin, 1), make([]byte, 8))
	_, err := accept(t, time.Minute, long).Read(make([]byte, headerLen))
	require.ErrorIs(t, err, errLongLogin)

	c := accept(t, time.Nanosecond, long)
	require.NoError(t, c.admit())
	_, err = c.Read(make([]byte, headerLen))
	require.NoError(t, err, "and its time is no longer limited")
}

func command(kind byte, statement uint32, size int) []byte {
	return slices.Concat(header(5+size, 0), binary.LittleEndian.AppendUint32([]byte{kind}, statement), make([]byte, size))
}

func TestParametersCountUntilTheLibraryDropsThem(t *testing.T) {
	const limit = 1000
	ahead := func(statement uint32) []byte { return command(mysql.ComStmtSendLongData, statement, limit/2) }
	ping := command(mysql.ComPing, 0, 0)
	for name, test := range map[string]struct {
		between []byte
		want    error
	}{
		"nothing":                    {nil, errLongStatement},
		"a ping":                     {ping, errLongStatement},
		"another statement's close":  {command(mysql.ComStmtClose, 3, 0), errLongStatement},
		"an execute that never runs": {command(mysql.ComStmtExecute, 1, 0), errLongStatement},
		"its close":                  {command(mysql.ComStmtClose, 1, 0), nil},
		"its reset":                  {command(mysql.ComStmtReset, 1, 0), nil},
		"the connection's reset":     {command(mysql.ComResetConnection, 0, 0), nil},
	} {
		// The last close makes room too late: what was dropped must not be missed in silence.
		sent := slices.Concat(ahead(1), test.between, ahead(2), command(mysql.ComStmtClose, 1, 0), ping)
		c := accept(t, time.Minute, sent)
		c.greeted, c.quota.limit = true, limit
		require.NoError(t, c.admit())
		_, err := io.ReadFull(c, make([]byte, len(sent)))
		require.ErrorIs(t, err, test.want, name)
	}
}
