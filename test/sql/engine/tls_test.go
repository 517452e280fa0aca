package engine_test

import (
	"crypto/tls"
	"database/sql"
	"net"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

// distant is a loopback listener whose clients seem to be on another machine.
type distant struct{ net.Listener }

func (l distant) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return distantConn{conn}, err
}

type distantConn struct{ net.Conn }

func (distantConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1} }

func TestOtherMachinesNeedTLS(t *testing.T) {
	g, member := startNode(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = g.Serve(distant{listener}) }()

	ping := func(secure *tls.Config) error {
		config := mysql.NewConfig()
		config.Addr, config.User, config.Passwd, config.TLS = listener.Addr().String(), "root", password, secure
		connector, err := mysql.NewConnector(config)
		require.NoError(t, err)
		db := sql.OpenDB(connector)
		defer db.Close()
		return db.PingContext(t.Context())
	}
	require.ErrorIs(t, ping(nil), &mysql.MySQLError{Number: 3159})
	require.NoError(t, ping(&tls.Config{RootCAs: member.RootCAs, ServerName: member.ServerName, MinVersion: tls.VersionTLS13}))
}
