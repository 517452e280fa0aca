package upgrade

import (
	"database/sql"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/compat"
	"bulkhead/test/testcluster"
	"bulkhead/test/upgrade/nextrelease"
)

// rolling is a cluster whose members run one of two releases, and that is loading a night whenever one restarts.
type rolling struct {
	*testcluster.Cluster
	t    *testing.T
	db   *sql.DB
	rows int
}

const nightRows = 3000

var signsOfTheNext = []string{
	"next release: a new command", "next release: a new field",
	"the store is of format 99", "the snapshot is of format 99", "a job follows rules 99",
}

func (c *rolling) cli(args ...string) (string, error) {
	out, err := exec.Command(testcluster.Binary(c.t), append(args, "--dir", c.Local.Dir())...).CombinedOutput()
	return string(out), err
}

func (c *rolling) says(want string, args ...string) {
	c.t.Helper()
	out, _ := c.cli(args...)
	require.Contains(c.t, out, want)
}

func (c *rolling) run(statement string) {
	c.t.Helper()
	_, err := sqlclient.Repeat(c.t.Context(), c.db, statement)
	require.NoError(c.t, err)
}

func (c *rolling) restart(name, binary string) { c.replace(name, binary, c.Stop) }

func (c *rolling) replace(name, binary string, stop func(...string)) {
	c.duringANight(func() {
		stop(name)
		c.Member(name).Binary = binary
		c.Restart(name)
	})
}

// duringANight holds the night back by the rate limit until the step is done.
func (c *rolling) duringANight(step func()) {
	night := []byte("id,tracking\n")
	for id := c.rows; id < c.rows+nightRows; id++ {
		night = fmt.Appendf(night, "%d,TR-%[1]d\n", id)
	}
	c.rows += nightRows
	load := fmt.Sprintf("IMPORT INTO test.parcels FROM '%s' WITH label = '%d'", c.WriteFile(fmt.Sprint(c.rows, ".csv"), night), c.rows)
	c.run("SET GLOBAL bulk_rate_limit = 2000")
	c.run(load + ", detached")
	step()
	c.run("SET GLOBAL bulk_rate_limit = DEFAULT")
	c.run(load)
	c.run(fmt.Sprintf("REPLACE INTO test.parcels VALUES (%d, 'TR-%[1]d')", c.rows-1))
	out, err := c.cli("status", "--wait", "1m")
	require.NoError(c.t, err, out)
}

func (c *rolling) logs() (all string) {
	for _, m := range c.Local.Members {
		all += c.Log(m.Name)
	}
	return all
}

func TestMembersAreUpgradedOneAtATimeAndCanGoBackUntilTheFinish(t *testing.T) {
	t.Parallel()
	this, next := testcluster.Binary(t), nextrelease.Build(t)
	c := &rolling{Cluster: testcluster.Start(t, testcluster.Options{Metas: 3, Shards: 3}), t: t}
	var err error
	c.db, err = c.Local.Target(c.Local.Nodes()...).Open()
	require.NoError(t, err)
	defer c.db.Close()
	c.run("CREATE TABLE test.parcels (id INT PRIMARY KEY, tracking VARCHAR(16) UNIQUE)")
	c.says("no upgrade is under way", "upgrade", "finish")

	c.run("CREATE TABLE test.filler (id INT PRIMARY KEY, text MEDIUMTEXT)")
	for began := time.Now(); !strings.Contains(c.Log("node-1"), "the snapshot is of format"); {
		require.Less(t, time.Since(began), 2*time.Minute, "the old release refills the new, once a log has been cut")
		c.run("REPLACE INTO test.filler VALUES (1, REPEAT(UUID(), 40000))")
		c.replace("node-1", next, c.Wipe)
	}
	for _, name := range []string{"meta-1", "meta-2", "node-2", "meta-3"} {
		c.restart(name, next)
	}
	c.says("Still to upgrade: node 'node-3'.", "upgrade", "status")
	c.says("cannot be finished until these run the new release: node 'node-3'", "upgrade", "finish")
	c.replace("node-3", this, c.Wipe)
	require.Contains(t, c.logs(), "sending a snapshot from the next release", "which refills the old")
	c.restart("node-3", next)
	c.says("Every member runs the new release", "upgrade", "status")
	for _, name := range []string{"node-1", "meta-1"} {
		c.restart(name, this)
	}
	c.says("cannot be finished until these run the new release: meta 'meta-1', node 'node-1'", "upgrade", "finish")
	for _, sign := range signsOfTheNext {
		require.NotContains(t, c.logs(), sign)
	}

	c.restart("meta-1", next)
	c.restart("node-1", next)
	ungated := []string{"SET GLOBAL bulk_rate_limit = " + nextrelease.UngatedLimit, "REPLACE INTO test.parcels VALUES (0, '" + nextrelease.UngatedValue + "')"}
	for _, statement := range ungated {
		_, err := c.DB(1).Exec(statement)
		require.ErrorContains(t, err, "run bulkhead upgrade finish first")
	}
	c.duringANight(func() { c.says(fmt.Sprint("The cluster is at version ", compat.Newest+1), "upgrade", "finish") })
	require.NotContains(t, c.logs(), "rules 99", "the night keeps its rules")
	for _, statement := range ungated {
		c.run(statement)
	}
	c.replace("node-2", next, c.Wipe)
	c.restart("node-2", next)
	for _, sign := range signsOfTheNext {
		require.Contains(t, c.logs(), sign)
	}

	for _, name := range []string{"node-3", "meta-3"} {
		for _, spoil := range []func(...string){c.Stop, c.Wipe} { // its folder refuses the old release, or else the cluster
			spoil(name)
			refusals := strings.Count(c.Log(name), "this binary knows only")
			c.Member(name).Binary = this
			c.Launch(name)
			require.Eventually(t, func() bool {
				pid, _ := c.Local.Running(c.Member(name))
				return pid == 0
			}, time.Minute, 20*time.Millisecond)
			require.Greater(t, strings.Count(c.Log(name), "this binary knows only"), refusals)
		}
		c.Member(name).Binary = next
		c.Restart(name)
	}
	c.says("OK", "check", "test.parcels")
	var count, sum int
	require.NoError(t, c.DB(3).QueryRow("SELECT COUNT(*), SUM(id) FROM parcels").Scan(&count, &sum))
	require.Equal(t, []int{c.rows, c.rows * (c.rows - 1) / 2}, []int{count, sum})
}
