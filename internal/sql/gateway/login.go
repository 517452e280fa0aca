package gateway

import (
	"context"
	"net"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
)

const (
	// refreshTimeout bounds a login's wait for the catalog.
	refreshTimeout = 15 * time.Second
	// loginPatience bounds all of a login.
	loginPatience = time.Minute
)

var errNoAccounts = fault.New(fault.Unavailable, "the accounts are out of reach: no majority of the metas answers")

// login adds two steps to each of the engine's ways to check a password: it
// refuses plain connections from other machines, and brings the users up to date.
type login struct {
	mysql.AuthServer
	gateway *Gateway
}

func (l login) AuthMethods() (methods []mysql.AuthMethod) {
	for _, method := range l.AuthServer.AuthMethods() {
		methods = append(methods, loginMethod{method, l.gateway})
	}
	return methods
}

type loginMethod struct {
	mysql.AuthMethod
	gateway *Gateway
}

// HandleUser is the first that the library asks about a login, so here it learns of TLS.
func (m loginMethod) HandleUser(c *mysql.Conn, user string) bool {
	if peer, ok := c.Conn.(*client); ok && peer.encrypted {
		c.Capabilities |= mysql.CapabilityClientSSL
	}
	return m.AuthMethod.HandleUser(c, user)
}

func (m loginMethod) HandleAuthPluginData(c *mysql.Conn, user string, challenge, answer []byte, from net.Addr) (mysql.Getter, error) {
	if peer, ok := from.(*net.TCPAddr); !c.TLSEnabled() && (!ok || !peer.IP.IsLoopback()) {
		return nil, mysql.NewSQLError(erInsecureTransport, "", "connections from other machines must use TLS")
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), refreshTimeout, errNoAccounts)
	defer cancel()
	if err := m.gateway.admin.Refresh(ctx); err != nil {
		return nil, m.gateway.unlessStopping(toMySQL(err))
	}
	return m.AuthMethod.HandleAuthPluginData(c, user, challenge, answer, from)
}
