package engine_test

import (
	"bytes"
	"database/sql"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/unmet"
)

// startMySQL runs a MySQL 8.4 of the test's own, which listens only on a socket in its folder.
func startMySQL(t *testing.T) *sql.DB {
	if version, _ := exec.CommandContext(t.Context(), "mysqld", "--version").Output(); !bytes.Contains(version, []byte("Ver 8.4.")) {
		unmet.Skip(t, "the comparison of generated statements with MySQL needs a mysqld of 8.4")
	}
	dir := t.TempDir()
	socket, log := filepath.Join(dir, "socket"), filepath.Join(dir, "log.err")
	t.Cleanup(func() {
		if text, _ := os.ReadFile(log); t.Failed() {
			t.Logf("MySQL's log:\n%s", text)
		}
	})
	mysqld := func(more ...string) *exec.Cmd {
		options := []string{"--no-defaults", "--user=root", "--datadir=" + filepath.Join(dir, "data"), "--log-error=" + log, "--innodb-flush-method=nosync"}
		return exec.CommandContext(t.Context(), "mysqld", append(options, more...)...)
	}
	require.NoError(t, mysqld("--initialize-insecure").Run())
	server := mysqld("--socket="+socket, "--skip-networking", "--mysqlx=off", "--skip-log-bin", "--innodb-flush-log-at-trx-commit=0")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the end of the test's context has killed it

	db := openDSN(t, "root@unix("+socket+")/mysql?multiStatements=true")
	require.EventuallyWithT(t, func(c *assert.CollectT) { assert.NoError(c, db.PingContext(t.Context())) }, time.Minute, 50*time.Millisecond)
	zone, err := exec.CommandContext(t.Context(), "mysql_tzinfo_to_sql", "/usr/share/zoneinfo/Europe/Oslo", "Europe/Oslo").Output()
	require.NoError(t, err)
	_, err = db.ExecContext(t.Context(), string(zone))
	require.NoError(t, err)
	return db
}
