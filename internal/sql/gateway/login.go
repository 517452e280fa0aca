package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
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

// newKeyring derives the keys for stored passwords from the two secrets that every node has.
// The name of the certificate's authority is random, so it salts them.
func newKeyring(member tls.Certificate, firstRootPassword string) (account.Keyring, error) {
	memberKey, err := x509.MarshalPKCS8PrivateKey(member.PrivateKey)
	if err != nil {
		return account.Keyring{}, err
	}
	return account.NewKeyring(member.Leaf.RawIssuer, string(memberKey), firstRootPassword)
}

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
	user       string
	account    *mysql_db.User // or nil
	credential account.Credential
	err        error
}

// findAccount refuses plain connections from other machines, and brings the accounts up to date.
func (g *Gateway) findAccount(peer *client, user string) *requestedAccount {
	from, ok := peer.RemoteAddr().(*net.TCPAddr)
	if !ok || !peer.encrypted && !from.IP.IsLoopback() {
		return &requestedAccount{err: mysql.NewSQLError(erInsecureTransport, "", "connections from other machines must use TLS")}
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), refreshTimeout, errNoAccounts)
	defer cancel()
	if _, err := g.logins.Do(ctx, struct{}{}); err != nil {
		return &requestedAccount{err: g.unlessStopping(toMySQL(err))}
	}
	found := g.admin.Accounts().Login(user, from.AddrPort().Addr())
	if found == nil {
		return &requestedAccount{}
	}
	return &requestedAccount{account: found, credential: g.admin.Keyring.Open(found)}
}

// refreshAccounts serves all the logins that wait with one read of the catalog, since they come in crowds under overload.
func (g *Gateway) refreshAccounts(logins []struct{}) ([]struct{}, error) {
	ctx, cancel := context.WithTimeoutCause(g.config.Catalog.UntilIsolated(), refreshTimeout, errNoAccounts)
	defer cancel()
	return logins, g.admin.Refresh(ctx)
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
		peer.requested.user = user
	}
	// A client whose plugin is not the greeting's waits for a challenge. The library sends one if it is turned down once.
	if m.Name() == mysql.MysqlNativePassword && peer.awaitsChallenge {
		peer.awaitsChallenge = false
		return false
	}
	return m.Name() == mysql.CachingSha2Password || peer.requested.credential.CanChallenge(m.Name())
}

// HandleAuthPluginData leaves all to the library, unless the password itself is needed and there is no TLS.
func (m loginMethod) HandleAuthPluginData(c *mysql.Conn, user string, challenge, answer []byte, from net.Addr) (mysql.Getter, error) {
	peer := c.Conn.(*client)
	switch {
	case peer.requested.credential.CanChallenge(m.Name()):
	case len(answer) <= 1: // the client has no password, and expects no further question
		return nil, accessDenied(user)
	case !peer.encrypted:
		password, err := peer.askPassword(bytes.TrimSuffix(challenge, []byte{0}))
		if err != nil {
			return nil, accessDenied(user)
		}
		return login{m.gateway}.UserEntryWithPassword(c, user, password, from)
	}
	return m.AuthMethod.HandleAuthPluginData(c, user, challenge, answer, from)
}

func accessDenied(user string) error {
	return mysql.NewSQLError(mysql.ERAccessDeniedError, mysql.SSAccessDeniedError, "Access denied for user '%v'", user)
}

// authenticate admits a connection that has proved the password of the account that it asks for.
func authenticate(c *mysql.Conn, user string, proves func(account.Credential) bool) (mysql.Getter, error) {
	a := c.Conn.(*client).requested
	switch {
	case a.err != nil:
		return nil, a.err
	case a.account == nil || a.account.Locked || a.account.SslType != "" && (a.account.SslType != "ANY" || !c.TLSEnabled()) ||
		!proves(a.credential):
		return nil, accessDenied(user)
	}
	return sql.MysqlConnectionUser{User: a.account.User, Host: a.account.Host}, nil
}

// UserEntryWithHash is mysql_native_password.
func (login) UserEntryWithHash(c *mysql.Conn, salt []byte, user string, answer []byte, _ net.Addr) (mysql.Getter, error) {
	return authenticate(c, user, func(stored account.Credential) bool { return stored.Answers(mysql.MysqlNativePassword, salt, answer) })
}

// UserEntryWithCacheHash is the short exchange of caching_sha2_password.
func (login) UserEntryWithCacheHash(c *mysql.Conn, salt []byte, user string, answer []byte, _ net.Addr) (mysql.Getter, mysql.CacheState, error) {
	if !c.Conn.(*client).requested.credential.CanChallenge(mysql.CachingSha2Password) {
		return nil, mysql.AuthNeedMoreData, nil
	}
	admitted, err := authenticate(c, user, func(stored account.Credential) bool { return stored.Answers(mysql.CachingSha2Password, salt, answer) })
	return admitted, mysql.AuthAccepted, err
}

// UserEntryWithPassword is its long one, in which the client sends the password itself.
func (l login) UserEntryWithPassword(c *mysql.Conn, user, password string, _ net.Addr) (mysql.Getter, error) {
	admitted, err := authenticate(c, user, func(stored account.Credential) bool { return stored.Matches(password) })
	if requested := c.Conn.(*client).requested; err == nil && requested.credential.IsSealed() {
		ctx, cancel := context.WithTimeout(l.gateway.life, refreshTimeout)
		defer cancel()
		if err := l.gateway.admin.RestoreDigests(ctx, requested.account, password); err != nil {
			slog.Warn("cannot store a password under the new credentials yet", "user", user, "error", err)
		}
	}
	return admitted, err
}
