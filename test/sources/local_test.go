package sources_test

import (
	"context"
	"crypto/rand"
	"database/sql"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
	"bulkhead/test/unmet"
)

const asCSV = "INTO TABLE t FIELDS TERMINATED BY ',' IGNORE 1 LINES"

// clientFile returns the name under which the driver sends what a reader has.
func clientFile(t testing.TB, content io.Reader) string {
	name := rand.Text()
	mysql.RegisterReaderHandler(name, func() io.Reader { return content })
	t.Cleanup(func() { mysql.DeregisterReaderHandler(name) })
	return "Reader::" + name
}

type executor interface {
	ExecContext(context.Context, string, ...any) (sql.Result, error)
}

func loadData(t testing.TB, db executor, content, clauses string) (affected int64, _ error) {
	statement := fmt.Sprintf("LOAD DATA LOCAL INFILE '%s' %s", clientFile(t, strings.NewReader(content)), clauses)
	result, err := db.ExecContext(t.Context(), statement)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

func TestLoadDataGivesTheSameRowsAsAJobAndInATransaction(t *testing.T) {
	for _, k := range []struct {
		name, content, clauses string
		affected               int64
		rows, refusal          string
	}{
		{name: "defaults", content: "2\tb\t\\N\n3\t\t4", clauses: "INTO TABLE t", affected: 2, rows: "1|a|0 2|b|<null> 3||4"},
		{
			name: "every clause", content: "id<>x>2||'\xe5<>'||u||u||250<>", affected: 1, rows: "1|a|0 2|å<>|7",
			clauses: `INTO TABLE t CHARACTER SET latin1 COLUMNS OPTIONALLY ENCLOSED BY '''' TERMINATED BY 0x7c7c ESCAPED BY ''
				LINES STARTING BY 'x>' TERMINATED BY '<>' IGNORE 1 ROWS (id, note, @x, @x, @cents) SET n = @cents / 50 - @session`,
		},
		{name: "empty", clauses: "INTO TABLE t", rows: "1|a|0"},
		{name: "bad row", content: "h\n2,b,1\n3,c,x\n", clauses: asCSV, rows: "1|a|0", refusal: "line 3, column n"},
		{name: "short row", content: "h\n2,b\n", clauses: asCSV, rows: "1|a|0", refusal: "2 fields"},
		{name: "short row and SET", content: "2\t4\n", clauses: "INTO TABLE t SET note = 'b'", rows: "1|a|0", refusal: "2 fields"},
		{name: "other separator", content: "h\n2;b;1\n", clauses: asCSV, rows: "1|a|0", refusal: "separator of fields"},
		{name: "other character set", content: "h\n2,\xe5,1\n", clauses: asCSV, rows: "1|a|0", refusal: "CHARACTER SET"},
		{name: "CRLF", content: "h\r\n2,b\r\n", clauses: asCSV + " (id, note)", rows: "1|a|0", refusal: "carriage return"},
		{
			name: "a value's own return", content: "2\tb\r\n3\tc\n", affected: 2, rows: "1|a|0 2|b\r|9 3|c|9",
			clauses: `INTO TABLE t LINES TERMINATED BY '\n' (id, note)`,
		},
		{
			name: "from Excel", content: "\ufeff\"2\",b\r\n", affected: 1, rows: "1|a|0 2|b|9",
			clauses: `INTO TABLE t FIELDS TERMINATED BY ',' ENCLOSED BY '"' LINES TERMINATED BY '\r\n' (id, note)`,
		},
		{name: "duplicate", content: "h\n2,b,1\n1,c,1\n", clauses: asCSV, rows: "1|a|0", refusal: "1062"},
		{name: "ignore", content: "h\n1,x,1\n2,b,1\n2,c,1\n3,d,x\n4,e,-1\n", clauses: "IGNORE " + asCSV, affected: 1, rows: "1|a|0 2|b|1"},
		{name: "replace", content: "h\n1,x,1\n2,b,1\n2,c,1\n", clauses: "REPLACE " + asCSV, affected: 5, rows: "1|x|1 2|c|1"},
		{name: "ignore by another key", content: "h\n2,a,1\n3,c,1\n", clauses: "IGNORE " + asCSV, affected: 1, rows: "1|a|0 3|c|1"},
		{name: "replace by another key", content: "h\n2,a,1\n", clauses: "REPLACE " + asCSV, affected: 2, rows: "2|a|1"},
		{name: "generated ids", content: "b\nc\n", clauses: "INTO TABLE t (note)", affected: 2, rows: "1|a|0 2|b|9 3|c|9"},
		{name: "fixed width", clauses: "INTO TABLE t FIELDS TERMINATED BY ''", rows: "1|a|0", refusal: "fixed width"},
	} {
		for _, opening := range []string{"SET autocommit = 1", "BEGIN"} {
			t.Run(k.name+", "+opening, func(t *testing.T) {
				t.Parallel()
				c := connect(t, shared.Get(t))
				c.db.SetMaxOpenConns(1)
				c.lines("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(9) UNIQUE, n INT DEFAULT 9 CHECK (n >= 0))")
				for _, statement := range []string{"INSERT INTO t VALUES (1, 'a', 0)", "SET @session = -2", opening} {
					c.lines("%s", statement)
				}
				affected, err := loadData(t, c.db, k.content, k.clauses)
				if k.refusal != "" {
					require.ErrorContains(t, err, k.refusal)
				} else {
					require.NoError(t, err)
				}
				require.Equal(t, k.affected, affected)
				c.lines("COMMIT")
				require.Equal(t, k.rows, strings.Join(c.lines("SELECT * FROM t ORDER BY id"), " "))
			})
		}
	}
}

func TestRollbackUndoesALoad(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, note VARCHAR(200))")
	tx, err := c.db.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	_, err = loadData(t, tx, numbered(0, 3000), asCSV)
	require.NoError(t, err)
	_, err = loadData(t, tx, numbered(0, 3), asCSV+" WITH label = 'n'")
	require.ErrorContains(t, err, "inside a transaction")
	var count int
	require.NoError(t, tx.QueryRowContext(t.Context(), "SELECT COUNT(*) FROM t").Scan(&count))
	require.Equal(t, 3000, count)
	require.NoError(t, tx.Rollback())
	c.requireCount(0)
}

// Go's driver drops its connection after a load that fails, so this is where a transaction goes on after one.
func TestMySQLsOwnClientsLoadFiles(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("mysqlimport"); err != nil {
		unmet.Skip(t, "needs mysql and mysqlimport")
	}
	c := connect(t, shared.Get(t), notes)
	config, err := mysql.ParseDSN(c.cluster.DSN(1, c.name))
	require.NoError(t, err)
	host, port, _ := net.SplitHostPort(config.Addr)
	dir := t.TempDir()
	run := func(script, program string, args ...string) string {
		cmd := exec.Command(program, append([]string{"--no-defaults", "-h" + host, "-P" + port, "-uroot", c.name}, args...)...)
		cmd.Dir, cmd.Env, cmd.Stdin = dir, []string{"MYSQL_PWD=" + config.Passwd}, strings.NewReader(script)
		output, _ := cmd.CombinedOutput() // the output tells
		return string(output)
	}
	for name, content := range map[string]string{"t.csv": numbered(0, 10), "good": numbered(10, 20), "bad": numbered(20, 3000) + "x,y\n"} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	require.Contains(t, run("", "mysqlimport", "--local", "--fields-terminated-by=,", "--ignore-lines=1", "t.csv"), "Records: 10  Deleted: 0  Skipped: 0")
	load := func(name string) string { return "LOAD DATA LOCAL INFILE '" + name + "' " + asCSV + ";\n" }
	require.Contains(t, run(load("good"), "mysql", "--local-infile=0"), "ERROR")
	output := run("BEGIN;\n"+load("good")+load("bad")+load("missing")+"COMMIT;", "mysql", "--local-infile", "--force")
	require.Contains(t, output, "line 2982")
	c.requireCount(20)
}

func TestLoadDataTakesAnImportsOptions(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), "CREATE TABLE t (id INT, note VARCHAR(200))")
	path := filepath.Join(t.TempDir(), "night.csv")
	mysql.RegisterLocalFile(path)
	load := func(content, options string) string {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return fmt.Sprintf("LOAD DATA LOCAL INFILE '%s' %s %s", path, asCSV, options)
	}
	for _, step := range []struct {
		options string
		count   int
	}{
		{"WITH dry_run", 0}, {"WITH label = 'n'", 10}, {"WITH label = 'n'", 10}, {"WITH skip_loaded", 10}, {"", 20},
		{"WITH replace_where = 'id < 50'", 10},
	} {
		c.lines("%s", load(numbered(0, 10), step.options))
		c.requireCount(step.count)
	}
	c.refused(load("", "WITH replace_where = 'id < 50'"), "could not open")
	c.refused(load("", "WITH format = 'csv'"), "the option format")
	c.refused("IMPORT INTO t FROM 'local://night.csv'", "has not sent")
	c.requireCount(10)
}

func TestTheFileOfALoadDataJobIsNotImportedAgain(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), keyless)
	c.db.SetMaxOpenConns(1)
	url := c.write("a.csv", numbered(0, 230_000)) // over one block of a sum
	mysql.RegisterLocalFile(c.path("a.csv"))
	c.run("LOAD DATA LOCAL INFILE '"+c.path("a.csv")+"' "+asCSV, "SEND LOCAL INFILE '"+c.path("a.csv")+"' AS 'a.csv' FOR TABLE t")
	c.refused(importOf("local://a.csv", ""), "already loaded")
	c.refused(importOf(url, "skip_loaded"), "already loaded")
}

func TestAnImportRefillsWhatALoadDataJobStoredOnceAllOfItIsGone(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	url := c.write("a.csv", numbered(0, 2))
	mysql.RegisterLocalFile(c.path("a.csv"))
	c.run("LOAD DATA LOCAL INFILE '"+c.path("a.csv")+"' "+asCSV, "DELETE FROM t WHERE id = 0")
	c.refused(importOf(url, "skip_loaded, on_duplicate = 'skip'"), "already loaded")
	c.refused(importOf(url, "on_duplicate = 'skip'"), "already loaded", "reload") // the two statements may read its keys differently
	c.run("DELETE FROM t WHERE id = 1", importOf(url, ""))
	c.requireCount(2)
}

func TestLoadDataNeedsOnlyInsert(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, "CREATE TABLE other (id INT)")
	c.lines("CREATE USER %s", c.name)
	c.lines("GRANT INSERT ON t TO %s", c.name)
	config, err := mysql.ParseDSN(c.cluster.DSN(1, c.name))
	require.NoError(t, err)
	config.User, config.Passwd = c.name, ""
	db := openWith(t, config)
	_, err = loadData(t, db, numbered(0, 5), asCSV)
	require.NoError(t, err)
	for _, clauses := range []string{"REPLACE " + asCSV, "INTO TABLE other", asCSV + " WITH label = 'n'"} {
		_, err = loadData(t, db, numbered(5, 9), clauses)
		require.ErrorContains(t, err, "denied")
	}
	_, err = db.ExecContext(t.Context(), "SEND LOCAL INFILE 'f' FOR TABLE t")
	require.ErrorContains(t, err, "denied")
	c.requireCount(5)
}

func TestOneSentFileFillsSeveralTablesThatTheAccountMayWrite(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes, "CREATE TABLE u LIKE t")
	config, err := mysql.ParseDSN(c.cluster.DSN(1, c.name))
	require.NoError(t, err)
	config.User, config.Passwd = c.name, "secret"
	c.run("CREATE USER "+c.name+" IDENTIFIED BY 'secret'", "GRANT LOCK TABLES ON "+c.name+".* TO "+c.name,
		"GRANT INSERT ON t TO "+c.name)
	user := *c
	user.db = openWith(t, config)
	user.db.SetMaxOpenConns(1)
	send := fmt.Sprintf("SEND LOCAL INFILE '%s' AS 'a.csv' FOR TABLE t", clientFile(t, strings.NewReader(numbered(0, 5))))
	_, err = user.db.ExecContext(t.Context(), send)
	require.NoError(t, err)
	const both = "IMPORT INTO t FROM 'local://a.csv' WHERE id < 2 ALSO INTO u FROM 'local://a.csv' WHERE id >= 2"
	user.refused(both, "denied")
	c.run("GRANT INSERT ON u TO " + c.name)
	user.run(both)
	require.Equal(t, []string{"2|3"}, c.lines("SELECT (SELECT COUNT(*) FROM t), (SELECT COUNT(*) FROM u)"))
}

func openWith(t *testing.T, config *mysql.Config) *sql.DB {
	connector, err := mysql.NewConnector(config)
	require.NoError(t, err)
	db := sql.OpenDB(connector)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

type readerFunc func() error

func (f readerFunc) Read([]byte) (int, error) { return 0, f() }

func TestABrokenConnectionIsNotTheFilesEnd(t *testing.T) {
	t.Parallel()
	c := connect(t, shared.Get(t), notes)
	config, err := mysql.ParseDSN(c.cluster.DSN(1, c.name))
	require.NoError(t, err)
	var socket net.Conn
	config.DialFunc = func(ctx context.Context, network, addr string) (_ net.Conn, err error) {
		socket, err = new(net.Dialer).DialContext(ctx, network, addr)
		return socket, err
	}
	config.Logger = &mysql.NopLogger{}
	// The node sees an orderly close, between two packets and after a whole row.
	cut := io.MultiReader(strings.NewReader(numbered(0, 100)), readerFunc(func() error { _ = socket.Close(); return io.EOF }))
	name := clientFile(t, cut)
	_, err = openWith(t, config).ExecContext(t.Context(), "LOAD DATA LOCAL INFILE '"+name+"' "+asCSV)
	require.Error(t, err)
	require.Eventually(t, func() bool { return !strings.Contains(fmt.Sprint(c.lines("SHOW FULL PROCESSLIST")), name) }, time.Minute, 10*time.Millisecond)
	require.Empty(t, c.lines("SHOW IMPORT JOBS WHERE database_name = '%s'", c.name))
	c.requireCount(0)
}

// copies lists the files that clients have sent, by the nodes that hold them.
func (c *client) copies() map[string]string {
	paths, err := filepath.Glob(filepath.Join(c.cluster.Local.Dir(), "*", "uploads", "*"))
	require.NoError(c.t, err)
	held := map[string]string{}
	for _, path := range paths {
		held[filepath.Base(filepath.Dir(filepath.Dir(path)))] = path
	}
	return held
}

func TestASentFileOutlastsTheLossOfEitherCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Hooks: true})
	const rows, receiver = 100_000, "node-1"
	damage := func(path string) { require.NoError(t, os.Truncate(path, 300_000)) }
	for _, k := range []struct {
		name, state string
		strike      func(held map[string]string, other string) (away []string)
	}{
		{"the receiver dies", "succeeded", func(map[string]string, string) []string { cluster.Wipe(receiver); return []string{receiver} }},
		{"the other holder dies", "succeeded", func(_ map[string]string, other string) []string { cluster.Kill(other); return []string{other} }},
		{"one copy is damaged, and the other's node restarts", "succeeded", func(held map[string]string, other string) []string {
			damage(held[other])
			cluster.Restart(receiver)
			return nil
		}},
		{"both are lost", "failed", func(held map[string]string, other string) []string {
			damage(held[receiver])
			require.NoError(t, os.Remove(held[other]))
			return nil
		}},
	} {
		t.Log(k.name)
		c := connect(t, cluster, notes)
		hook := cluster.Hook("before-plan")
		_, err := loadData(t, c.db, numbered(0, rows), asCSV+" WITH detached")
		require.NoError(t, err)
		hook.Reached()
		held := c.copies()
		require.Len(t, held, 2)
		others := slices.DeleteFunc([]string{"node-2", "node-3"}, func(name string) bool { return held[name] == "" })
		away := k.strike(held, others[0])
		hook.Release()

		c.db = cluster.Open(map[string]int{"node-2": 3, "node-3": 2}[others[0]], c.name)
		var job map[string]string
		require.Eventually(t, func() bool {
			job = c.job("SHOW IMPORT JOBS WHERE database_name = '%s'", c.name)
			return job["state"] != "running"
		}, 2*time.Minute, 20*time.Millisecond)
		require.Equal(t, k.state, job["state"], job["error"])
		if k.state == "failed" {
			require.Contains(t, job["error"], "send it again")
			c.requireCount(0)
		} else {
			require.Equal(t, []string{fmt.Sprint(rows, "|", rows*(rows-1)/2)}, c.lines("SELECT COUNT(*), SUM(id) FROM t"))
		}
		if away != nil {
			cluster.Restart(away...)
		}
		c.lines("CHECK TABLE t")
		require.Eventually(t, func() bool { return len(c.copies()) == 0 }, time.Minute, 20*time.Millisecond, "the copies stay")
	}
}
