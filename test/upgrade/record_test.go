//go:build recorder

package upgrade

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/test/testcluster"
)

var (
	binary  = flag.String("binary", "", "the release, built with the testhooks tag")
	release = flag.String("release", "", "its name")
)

// TestRecord has a release store the history, kills it at work, and archives
// its folders together with the answers that it gives once it is started again.
func TestRecord(t *testing.T) {
	shape := options(t, "")
	shape.Binary = *binary
	// The archive remembers these addresses, so they are ones at which no other test listens.
	shape.Arrange = func(m *local.Member) {
		m.Listen = strings.Replace(m.Listen, "127.0.0.1", "127.66.0.1", 1)
		m.Advertise = m.Listen
	}
	c := testcluster.Start(t, shape)
	for _, statement := range statements(t, "history.sql") {
		if statement == "RESTART" {
			c.Stop(names(c)...)
			c.Restart(names(c)...)
			continue
		}
		query(t, c.DB(1), statement)
	}
	_, err := c.DB(1).Exec("IMPORT INTO parcels FROM 's3://nights/2.csv' WITH label = 'refused', reload")
	require.Equal(t, 1062, testcluster.ErrorCode(err), "%v", err)

	hooks := holdWork(t, c)
	c.Kill(names(c)...)
	kept := t.TempDir()
	run(t, c.Local.Dir(), "cp", append(append([]string{"-a", "--sparse=always"}, names(c)...), kept)...)

	for _, hook := range hooks {
		hook.Release()
	}
	c.Restart(names(c)...)
	text, err := json.MarshalIndent(answers(t, c.DB(1), append(statements(t, "questions.sql"), "SELECT * FROM corrected ORDER BY id")), "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(kept, answersFile), text, 0o600))
	run(t, ".", "tar", "-c", "--sparse", "--sort=name", "--owner=0", "--group=0", "-I", "zstd -19 --long=25",
		"-f", filepath.Join("testdata", *release+".tar.zst"), "-C", kept, ".")
}

// holdWork starts work on the nodes, and holds each piece at a step.
func holdWork(t *testing.T, c *testcluster.Cluster) (hooks []*testcluster.Hook) {
	query(t, c.DB(1), "CREATE TABLE corrected LIKE staged")
	query(t, c.DB(1), "IMPORT INTO corrected FROM 's3://nights/?.csv'")
	queue := func() {
		for i, statement := range []string{
			"IMPORT INTO corrected FROM 's3://nights/3.csv' WITH replace_where = 'seen >= ''2027-01-03''', label = 'queued'",
			"CREATE UNIQUE INDEX by_both ON corrected (tracking, kg)",
		} {
			db := c.DB(3)
			go func() { _, _ = db.Exec(statement) }()
			require.Eventually(t, func() bool { return len(query(t, db, "SHOW IMPORT QUEUE").Rows) > i }, time.Minute, 10*time.Millisecond)
		}
	}
	for _, work := range []struct {
		node            int
		hook, statement string
	}{
		{2, "before-publish", "IMPORT INTO staged FROM 's3://nights/2.csv' WITH label = 'night-2'"},
		{1, "before-publish", "CREATE UNIQUE INDEX by_tracking ON indexing (tracking)"},
		{1, "after-claim", "IMPORT INTO claimed FROM 's3://nights/2.csv' WITH label = 'night-2'"},
		{3, "after-restamp", "IMPORT INTO corrected FROM 's3://nights/2.csv' WITH replace_where = 'id > 1000 AND id <= 3000', on_duplicate = 'replace'"},
		{1, "before-decision", "UPDATE balances SET amount = 0 WHERE id IN (1, 2, 3, 4, 5, 6)"},
		{2, "before-cleanup", "UPDATE balances SET amount = 20 WHERE id IN (7, 8, 9, 10, 11, 12)"},
		// Last, since the shards link it by themselves within seconds.
		{3, "before-link", "IMPORT INTO unlinked FROM 's3://nights/2.csv' WITH label = 'night-2'"},
	} {
		hook, db := c.Hook(work.hook, c.Node(work.node).Name), c.DB(work.node)
		go func() { _, _ = db.Exec(work.statement) }() // its node is killed
		hook.Reached()
		if hooks = append(hooks, hook); work.hook == "after-restamp" {
			queue()
		}
	}
	return hooks
}

// statements reads a file with one statement a line.
func statements(t *testing.T, name string) []string {
	text, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	return slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool {
		return line == "" || strings.HasPrefix(line, "--")
	})
}

func run(t *testing.T, dir, program string, args ...string) {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", out)
}
