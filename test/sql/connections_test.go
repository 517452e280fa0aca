package sql_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestNamedLockHoldsOnEveryNode(t *testing.T) {
	a := connect(t)
	b, name := a.on(2), a.database
	a.gives("1,1", "SELECT GET_LOCK(?, 0), GET_LOCK(?, 0)", name, name)
	b.gives("0,0,0", "SELECT GET_LOCK(?, 0.3), IS_FREE_LOCK(?), RELEASE_LOCK(?)", name, name, name)
	b.gives(a.query("SELECT CONNECTION_ID()"), "SELECT IS_USED_LOCK(?)", name)
	a.gives("1", "SELECT RELEASE_LOCK(?)", name)
	b.gives("0", "SELECT GET_LOCK(?, 0)", name)

	a.on(3).do("KILL " + a.query("SELECT CONNECTION_ID()"))
	b.gives("1", "SELECT GET_LOCK(?, 30)", name)
	require.Error(t, a.PingContext(t.Context()))
}

func TestNamedLockIsLostWithItsNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 3})
	a := client{t: t, cluster: cluster, database: testcluster.Database}.on(1)
	b := a.on(2)
	a.gives("1", "SELECT GET_LOCK('migration', 0)")
	cluster.Pause("node-1")
	b.gives("1", "SELECT GET_LOCK('migration', 60)")
	cluster.Resume("node-1")
	_, err := a.ExecContext(t.Context(), accounts)
	require.ErrorContains(t, err, "lost the lock 'migration'")
}

func TestKillReachesAnotherNode(t *testing.T) {
	a := connect(t)
	b, id := a.on(2), a.query("SELECT CONNECTION_ID()")
	for _, endless := range []string{
		"SLEEP(600)",
		"REPEAT('a', 4000000) LIKE CONCAT('%', REPEAT('a', 1000000), 'b')",
		"REPEAT('a', 4000000) REGEXP CONCAT(REPEAT('(?:a|b)*.?', 1000), 'c')",
		"REGEXP_REPLACE(REPEAT('a', 4000000), 'a(.*c)?', 'b')",
	} {
		ended := make(chan error, 1)
		go func() {
			_, err := a.ExecContext(t.Context(), "SELECT "+endless)
			ended <- err
		}()
		for len(ended) == 0 {
			time.Sleep(200 * time.Millisecond) // so that it has begun its work
			b.do("KILL QUERY " + id)
		}
		requireCode(t, 1317, <-ended, endless)
	}
	a.gives(id, "SELECT CONNECTION_ID()")
	b.fails(1094, "KILL 7")
}

// Both ways to check a password exchange further packets inside TLS, and one of them works only there.
func TestLoginsOverTLS(t *testing.T) {
	c := connect(t)
	for n, plugin := range []string{"mysql_native_password", "caching_sha2_password"} {
		user := c.database + strconv.Itoa(n)
		c.do("CREATE USER " + user + " IDENTIFIED WITH " + plugin + " BY 'right'")
		login := func(password string) error {
			return c.pool(func(config *mysql.Config) {
				config.User, config.Passwd, config.DBName, config.TLS, config.TLSConfig = user, password, "", nil, "skip-verify"
			}).PingContext(t.Context())
		}
		require.NoError(t, login("right"), plugin)
		requireCode(t, 1045, login("wrong"), plugin)
	}
}

func TestAccountMayRequireTLSOnLoopbackToo(t *testing.T) {
	c := connect(t)
	c.do("CREATE USER " + c.database + " IDENTIFIED BY 'right' REQUIRE SSL")
	login := func(tls string) error {
		return c.pool(func(config *mysql.Config) {
			config.User, config.Passwd, config.DBName, config.TLS, config.TLSConfig = c.database, "right", "", nil, tls
		}).PingContext(t.Context())
	}
	require.NoError(t, login("skip-verify"))
	requireCode(t, 1045, login("false"), "without TLS")
}

// MySQL 9's client has no mysql_native_password. Accounts from before 0.4 hold only that method's hash.
func TestLoginsWithoutNativePasswords(t *testing.T) {
	c := connect(t)
	for n, test := range []struct{ plugin, tls string }{{"", "false"}, {"", "skip-verify"}, {"WITH mysql_native_password", "skip-verify"}} {
		user := c.database + strconv.Itoa(n)
		c.do("CREATE USER " + user + " IDENTIFIED " + test.plugin + " BY 'right'")
		login := func(password string) error {
			return c.pool(func(config *mysql.Config) {
				config.User, config.Passwd, config.DBName, config.TLS, config.TLSConfig = user, password, "", nil, test.tls
				config.AllowNativePasswords = false
			}).PingContext(t.Context())
		}
		require.NoError(t, login("right"), test)
		requireCode(t, 1045, login("wrong"), user)
		requireCode(t, 1045, login(""), user)
	}
}

// USE does not heed KILL, so most tries strike between two writes.
func TestKilledConnectionRunsNoMoreOfItsBatch(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)")
	batch := strings.Repeat("INSERT INTO t VALUES (NULL);"+strings.Repeat("USE "+c.database+";", 200), 50) + "SELECT 1"
	for range 5 {
		victim, sent := c.with(func(config *mysql.Config) { config.MultiStatements = true }), make(chan struct{})
		id := victim.query("SELECT CONNECTION_ID()")
		victim.gives("1", "SELECT GET_LOCK(?, 0)", c.database)
		before := c.query("SELECT COUNT(*) FROM t")
		go func() {
			defer close(sent)
			_, _ = victim.ExecContext(t.Context(), batch) // it fails, unless the KILL comes too late
		}()
		c.awaits("1", "SELECT COUNT(*) > "+before+" FROM t")
		c.do("KILL " + id)
		atKill := c.query("SELECT COUNT(*) FROM t")
		<-sent
		c.awaits("1", "SELECT IS_FREE_LOCK('"+c.database+"')") // its session has ended
		c.gives("1", "SELECT COUNT(*) <= "+atKill+" + 1 FROM t")
	}
}
