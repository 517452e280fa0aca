package gateway

import (
	"context"
	"net"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/sql/account"
)

const (
	// refreshTimeout bounds a login's wait for the catalog.
	refreshTimeout = 15 * time.Second
	// loginTimeout bounds all of a login.
	loginTimeout = time.Minute
)

var errNoAccounts = fault.New(fault.Unavailable, "the accounts are out of reach: no majority of the metas answers")

// login checks passwords by whichever method the client starts with, if the account's credential allows, and else by the other.
type login struct{ gateway *Gateway }

func (l login) DefaultAuthMethodDescription() mysql.AuthMethodDescription {
	return mysql.CachingSha2Password
}

func (l login) AuthMethods() []mysql.AuthMethod {
	return []mysql.AuthMethod{
		loginMethod{mysql.NewMysqlNativeAuthMethod(l, nil), l.gateway},
		loginMethod{mysql.NewSha2CachingAuthMethod(l, l, nil), l.gateway},
	}
}

// requestedAccount is the account that a connection asks for, as of its login.
type requestedAccount struct {
	account *mysql_db.User // or nil
	err     error
}

// findAccount refuses plain connections from other machines, and brings the accounts up to date.
func (g *Gateway) findAccount(peer *client, user string) *requestedAccount {
	from, ok := peer.RemoteAddr().(*net.TCPAddr)
	if !ok || !peer.encrypted && !from.IP.IsLoopback() {
		return &requestedAccount{err: mysql.NewSQLError(erInsecureTransport, "", "connections from other machines must use TLS")}
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), refreshTimeout, errNoAccounts)
	defer cancel()
	if err := g.admin.Refresh(ctx); err != nil {
		return &requestedAccount{err: g.unlessStopping(toMySQL(err))}
	}
	return &requestedAccount{account: g.admin.Accounts().Login(user, from.AddrPort().Addr())}
}

type loginMethod struct {
	mysql.AuthMethod
	gateway *Gateway
}

// HandleUser is the first that the library asks about a login, so here it learns of TLS.
func (m loginMethod) HandleUser(c *mysql.Conn, user string) bool {
	peer := c.Conn.(*client)
	if peer.encrypted {
		c.Capabilities |= mysql.CapabilityClientSSL
	}
	if peer.requested == nil {
		peer.requested = m.gateway.findAccount(peer, user)
	}
	// A client whose plugin is not the greeting's waits for a challenge. The library sends one if it is turned down once.
	if m.Name() == mysql.MysqlNativePassword && peer.awaitsChallenge {
		peer.awaitsChallenge = false
		return false
	}
	found := peer.requested.account
	return found == nil || account.Credential(found.AuthString).CanChallenge(m.Name()) || m.Name() == mysql.CachingSha2Password && peer.encrypted
}

// authenticate admits a connection that has proved the password of the account that it asks for.
func authenticate(c *mysql.Conn, user string, proves func(account.Credential) bool) (mysql.Getter, error) {
	a := c.Conn.(*client).requested
	switch {
	case a.err != nil:
		return nil, a.err
	case a.account == nil || a.account.Locked || a.account.SslType != "" && (a.account.SslType != "ANY" || !c.TLSEnabled()) ||
		!proves(account.Credential(a.account.AuthString)):
		return nil, mysql.NewSQLError(mysql.ERAccessDeniedError, mysql.SSAccessDeniedError, "Access denied for user '%v'", user)
	}
	return sql.MysqlConnectionUser{User: a.account.User, Host: a.account.Host}, nil
}

// UserEntryWithHash is mysql_native_password.
func (login) UserEntryWithHash(c *mysql.Conn, salt []byte, user string, answer []byte, _ net.Addr) (mysql.Getter, error) {
	return authenticate(c, user, func(stored account.Credential) bool { return stored.Answers(mysql.MysqlNativePassword, salt, answer) })
}

// UserEntryWithCacheHash is the short exchange of caching_sha2_password.
func (login) UserEntryWithCacheHash(c *mysql.Conn, salt []byte, user string, answer []byte, _ net.Addr) (mysql.Getter, mysql.CacheState, error) {
	if a := c.Conn.(*client).requested.account; a != nil && !account.Credential(a.AuthString).CanChallenge(mysql.CachingSha2Password) {
		return nil, mysql.AuthNeedMoreData, nil
	}
	admitted, err := authenticate(c, user, func(stored account.Credential) bool { return stored.Answers(mysql.CachingSha2Password, salt, answer) })
	return admitted, mysql.AuthAccepted, err
}

// UserEntryWithPassword is its long one, over TLS.
func (login) UserEntryWithPassword(c *mysql.Conn, user, password string, _ net.Addr) (mysql.Getter, error) {
	return authenticate(c, user, func(stored account.Credential) bool { return stored.Matches(password) })
}
