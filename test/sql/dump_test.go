package sql_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/unmet"
)

// program runs one of MySQL's commands on the client's database, and returns what it prints.
func (c client) program(name, input string, options ...string) string {
	output, err := c.tryProgram(name, input, options...)
	require.NoError(c.t, err)
	return output
}

func (c client) tryProgram(name, input string, options ...string) (string, error) {
	config, err := mysql.ParseDSN(c.cluster.DSN(2, c.database))
	require.NoError(c.t, err)
	host, port, err := net.SplitHostPort(config.Addr)
	require.NoError(c.t, err)
	command := exec.CommandContext(c.t.Context(), name, "--no-defaults", "--protocol=tcp", "--host="+host, "--port="+port, "--user="+config.User)
	var complaints strings.Builder
	command.Args = append(append(command.Args, options...), c.database)
	command.Env, command.Stdin, command.Stderr = append(os.Environ(), "MYSQL_PWD="+config.Passwd), strings.NewReader(input), &complaints
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &complaints)
	}
	return string(output), err
}

func TestADumpAtItsDefaultsIsToldItsFlags(t *testing.T) {
	c := connect(t, keys)
	_, message := c.fails(1235, "FLUSH TABLES WITH READ LOCK")
	require.Contains(t, message, "mydumper --no-locks --threads 1")
	if _, err := exec.LookPath("mysqldump"); err != nil {
		unmet.Skip(t, "mysqldump is not installed")
	}
	_, err := c.tryProgram("mysqldump", "")
	require.ErrorContains(t, err, "--single-transaction --skip-add-locks")
}

// restored takes the client's database through the manual's dump into a new one.
func (c client) restored() client {
	if _, err := exec.LookPath("mysqldump"); err != nil {
		unmet.Skip(c.t, "mysqldump is not installed")
	}
	restored := client{t: c.t, cluster: c.cluster, database: c.cluster.NewDatabase()}.on(1)
	restored.program("mysql", c.program("mysqldump", "", "--single-transaction", "--skip-add-locks"))
	return restored
}

// contents has each table's definition and rows. Widening a FLOAT shows all of its digits.
func (c client) contents() (all []string) {
	c.do("SET time_zone = '+00:00'")
	for n := range dumpedTables {
		all = append(all, c.query("SHOW CREATE TABLE "+dumpedName(n)), c.query("SELECT *, exact + 0e0 FROM "+dumpedName(n)+" ORDER BY id"))
	}
	return all
}

const dumpedTables = 40

func dumpedName(n int) string {
	return fmt.Sprintf("`%s%d`", []string{"t", "a``b", "it's ", "é", "*/"}[n%5], n)
}

func withRandomTables(t *testing.T) client {
	c, random := connect(t), rand.New(rand.NewPCG(29, 11))
	for n := range dumpedTables {
		body, rows := randomDefinition(random)
		c.do("SET time_zone = "+pick(random, "'+00:00'", "'Europe/Oslo'", "'-08:00'"), "CREATE TABLE "+dumpedName(n)+" (exact FLOAT, "+body[1:])
		for i := range rows {
			rows[i] = fmt.Sprintf("(%e, %s)", random.NormFloat64(), rows[i])
		}
		c.do("INSERT IGNORE INTO " + dumpedName(n) + " VALUES " + strings.Join(rows, ", "))
	}
	return c
}

func TestRandomTablesComeThroughTheManualsDump(t *testing.T) {
	c := withRandomTables(t)
	require.Equal(t, c.contents(), c.restored().contents())
}

func TestRandomTablesComeThroughABackup(t *testing.T) {
	c := withRandomTables(t)
	restored := client{t: t, cluster: c.cluster, database: c.cluster.NewDatabase()}.on(1)
	place := "'file://backups/" + c.database + "'"
	c.do("BACKUP DATABASE "+c.database+" TO "+place, "RESTORE DATABASE "+c.database+" AS "+restored.database+" FROM "+place)
	require.Equal(t, c.contents(), restored.contents())
}

func TestADumpKeepsValuesThatPrintLikeOthers(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, d DOUBLE, f FLOAT, e ENUM('a', ''), n ENUM('0', ''))",
		"INSERT IGNORE INTO t VALUES (1, '-0', '-0', 'lost', 'lost'), (2, 0, 0, '', ''), (3, 1, 1, 'a', '0')")
	c.restored().gives("-0,-0,0,0 0,0,2,2 1,1,1,1", "SELECT d, f, e + 0, n + 0 FROM t ORDER BY id")
}
