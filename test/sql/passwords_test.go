package sql_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

func (c client) requireLogin(user, tls string) {
	c.t.Helper()
	login := func(password string) error {
		return c.pool(func(config *mysql.Config) {
			config.User, config.Passwd, config.DBName, config.TLS, config.TLSConfig = user, password, "", nil, tls
		}).PingContext(c.t.Context())
	}
	requireCode(c.t, 1045, login("wrong"), user)
	requireCode(c.t, 1045, login(""), user)
	require.NoError(c.t, login("right"), user)
}

func (c client) storedPassword(user string) string {
	return c.query("SELECT authentication_string FROM mysql.user WHERE user = ?", user)
}

func TestNoPasswordIsStoredWithoutSalt(t *testing.T) {
	c := connect(t)
	unsalted := c.query("SELECT UPPER(SHA1(UNHEX(SHA1('right'))))")
	var seen []string
	for n, clause := range []string{
		"BY 'right'", "BY 'right'", "WITH mysql_native_password BY 'right'",
		"WITH mysql_native_password AS '*" + unsalted + "'", "WITH caching_sha2_password BY 'right'",
	} {
		user := c.database + strconv.Itoa(n)
		c.do("CREATE USER " + user + " IDENTIFIED " + clause)
		stored := c.storedPassword(user)
		require.NotContains(t, stored, unsalted, clause)
		require.NotContains(t, seen, stored, clause)
		seen = append(seen, stored)
		c.requireLogin(user, "false")
		c.requireLogin(user, "skip-verify")
	}
}

// After a cluster has got new credentials, only the salted hash of an account is of use.
func TestSaltedHashAloneAdmitsAndGetsItsDigestsBack(t *testing.T) {
	c := connect(t)
	c.do("CREATE USER " + c.database + " IDENTIFIED BY 'right'")
	whole := c.storedPassword(c.database)
	hash := strings.Join(strings.Split(whole, "$")[:4], "$")
	for n, tls := range []string{"false", "skip-verify"} {
		user := c.database + strconv.Itoa(n)
		c.do("CREATE USER " + user + " IDENTIFIED WITH caching_sha2_password AS '" + hash + "'")
		c.requireLogin(user, tls)
		require.Len(t, c.storedPassword(user), len(whole))
		c.requireLogin(user, tls)
	}
}
