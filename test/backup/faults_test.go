package backup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

var (
	seed   = flag.Uint64("seed", 1, "of the seeded rounds")
	rounds = flag.Int("rounds", 3, "how many seeded rounds to run")
)

func withHooks(t *testing.T) client {
	t.Parallel()
	c := connect(t, testcluster.Start(t, testcluster.Options{Hooks: true}))
	url := c.WriteFile("first.csv", night(0, 5000))
	c.do("CREATE TABLE keyed "+parcels, "CREATE TABLE keyless (id INT, code TEXT, kg DOUBLE)",
		"IMPORT INTO keyed FROM '"+url+"'", "IMPORT INTO keyless FROM '"+url+"'")
	return c
}

func TestABackupIsOneSnapshotAndStopsNothing(t *testing.T) {
	c := withHooks(t)
	want := c.contents()
	publish, scan, export := c.Hook("before-publish"), c.Hook("before-backup-scan"), c.Hook("before-export-scan")
	late := "IMPORT INTO keyed FROM '" + c.WriteFile("late.csv", night(5000, 6000)) + "' WITH label = 'late', skip_loaded"
	claimed := c.row(late + ", detached")
	publish.Reached()
	jobs := []map[string]string{c.row("BACKUP DATABASE $db TO 'file://b' WITH detached"), c.row("EXPORT INTO 'file://e' FROM TABLE keyless WITH detached")}
	scan.Reached()
	export.Reached()
	publish.Release()
	c.succeeds(claimed)
	c.do("DELETE FROM keyed WHERE id < 100", "UPDATE keyed SET kg = 0 WHERE id < 200", "CREATE INDEX later ON keyed (kg, code)",
		"DROP TABLE keyless", "SET GLOBAL version_retention_seconds = 1")
	c.Kill("node-1")
	time.Sleep(5 * time.Second) // for all that is not pinned to be collected
	scan.Release()
	export.Release()

	c = c.in(2, c.database)
	c.do("SET GLOBAL version_retention_seconds = 120")
	for _, job := range jobs {
		c.succeeds(job)
	}
	c.do("RESTORE DATABASE $db AS earlier FROM 'file://b'")
	c = c.in(3, "earlier")
	require.Equal(t, want, c.contents())
	require.Equal(t, "0", c.row(late)["attached"])
	require.Len(t, c.rowsOf("keyed"), 6000)
	c.do("TRUNCATE keyless", "IMPORT INTO keyless FROM 'file://e/*'")
	require.Equal(t, want["keyless"], c.contents()["keyless"])
}

func TestAnIndexThatIsBeingBuiltIsLeftOut(t *testing.T) {
	c := withHooks(t)
	want := c.contents()
	check := c.Hook("before-index-check")
	built := make(chan error, 1)
	go func() {
		_, err := c.db.Exec("ALTER TABLE keyed ADD COLUMN hub INT DEFAULT 4, ADD UNIQUE later (hub, code)")
		built <- err
	}()
	check.Reached()
	c.do("BACKUP DATABASE $db TO 'file://b'", "RESTORE DATABASE $db AS earlier FROM 'file://b'")
	check.Release()
	require.NoError(t, <-built)
	require.Equal(t, want, c.in(2, "earlier").contents())
}

func TestJobsThatDoNotSucceedLeaveNothing(t *testing.T) {
	c := withHooks(t)
	c.do("BACKUP DATABASE $db TO 'file://b'", "UPDATE keyed SET kg = kg + 1", "UPDATE keyless SET kg = kg + 1")
	before := c.files("")
	for name, statement := range map[string]string{
		"before-backup-scan": "BACKUP DATABASE $db TO 'file://b'", "before-export-scan": "EXPORT INTO 'file://e' FROM TABLE keyed",
	} {
		c.do("SET GLOBAL bulk_rate_limit = 1000", "SET GLOBAL bulk_workers = 1")
		job := c.row(statement + " WITH detached")
		require.Eventually(t, func() bool { return c.row("SHOW IMPORT JOB " + job["job_id"])["files"] != "0" }, patience, 20*time.Millisecond)
		if name == "before-export-scan" {
			c.refuses("IMPORT INTO keyless FROM 'file://e/*'", "uncommitted")
		}
		c.do("CANCEL IMPORT JOB " + job["job_id"])
		require.Eventually(t, func() bool { return len(c.files("")) == len(before) }, patience, 50*time.Millisecond)
	}
	c.do("SET GLOBAL bulk_rate_limit = 0")
	require.Equal(t, before, c.files(""))

	const restore = "RESTORE DATABASE $db AS again FROM 'file://b' WITH detached"
	publish := c.Hook("before-publish")
	job := c.row(restore)
	publish.Reached()
	require.Equal(t, []string{"2"}, c.lines("SELECT COUNT(*) FROM information_schema.tables WHERE table_name LIKE '%keyed' OR table_name LIKE '%keyless'"))
	c.do("CANCEL IMPORT JOB " + job["job_id"])
	publish.Release()

	naming := c.Hook("before-naming")
	job = c.row(restore)
	naming.Reached()
	c.refuses("SELECT * FROM `restore "+job["job_id"]+" `.`again.keyed`", "1049")
	c.do("CREATE DATABASE again", "CREATE TABLE again.keyless (mine INT)")
	naming.Release()
	require.Contains(t, c.await(job)["error"], "already exists")
	require.Equal(t, []string{"keyless"}, c.lines("SHOW TABLES FROM again"))
}

func TestABackupWhoseCoordinatorIsLostAfterItsManifestCountsOnce(t *testing.T) {
	c := withHooks(t)
	manifest := c.Hook("after-manifest", "node-1")
	job := c.row("BACKUP DATABASE $db TO 'file://b' WITH detached")
	c.Kill(manifest.Reached())
	c = c.in(2, c.database)
	c.succeeds(job)
	require.Len(t, c.lines("SHOW BACKUPS IN 'file://b'"), 1)
	require.Equal(t, "10000", c.row("RESTORE DATABASE $db FROM 'file://b' WITH dry_run")["rows"])
}

func TestABackupKeepsItsProgressThroughARestartOfEveryMember(t *testing.T) {
	c := withHooks(t)
	want := c.rowsOf("keyed")
	c.do("SET GLOBAL bulk_rate_limit = 2000", "SET GLOBAL bulk_workers = 1")
	scan := c.Hook("before-backup-scan", "node-2", "node-3")
	job := c.row("BACKUP TABLE keyed TO 'file://b' WITH detached")
	const shards, early = 12, 6
	parts := func() int {
		return len(slices.DeleteFunc(c.files("b"), func(path string) bool { return !strings.Contains(path, "/shard-") }))
	}
	require.Eventually(t, func() bool { return parts() >= early }, patience, 20*time.Millisecond)
	all := []string{"meta-1", "node-1", "node-2", "node-3"}
	c.Kill(all...)
	before := parts()
	require.Less(t, before, shards)
	scan.Release()
	c.Restart(all...)

	c = c.in(2, c.database)
	c.do("SET GLOBAL bulk_rate_limit = 0")
	c.succeeds(job)
	require.Less(t, parts(), before+shards, "not every shard is written again")
	c.do("RESTORE TABLE keyed AS again FROM 'file://b'")
	require.Equal(t, want, c.rowsOf("again"))
}

// change makes a random write, import, correction or migration.
func (c client) change(random *rand.Rand, step int) {
	table, from := []string{"keyed", "keyless"}[random.IntN(2)], random.IntN(5000)
	some := fmt.Sprintf("id BETWEEN %d AND %d", from, from+299)
	load := func(from, to int) string {
		return fmt.Sprintf("IMPORT INTO %s FROM '%s' WITH label = '%d'", table, c.WriteFile(fmt.Sprint(step, ".csv"), night(from, to)), step)
	}
	c.do([]func() string{
		func() string { return "UPDATE " + table + " SET kg = kg + 1 WHERE " + some },
		func() string { return "DELETE FROM " + table + " WHERE id % 3 = 0 AND " + some },
		func() string { return load(10_000+500*step, 10_500+500*step) },
		func() string { return load(from, from+100) + ", replace_where = '" + some + "'" },
		func() string {
			return fmt.Sprintf("ALTER TABLE %s ADD COLUMN c%d VARCHAR(9) DEFAULT 'x%[2]d'", table, step)
		},
		func() string { return fmt.Sprintf("CREATE INDEX i%d ON %s (kg, id)", step, table) },
	}[random.IntN(6)]())
}

// underFault runs a job, and kills or pauses a random node once the job has reached one of some hooks.
func (c client) underFault(random *rand.Rand, statement string, hooks ...string) {
	coordinator, victim, pause, at := 1+random.IntN(3), 1+random.IntN(3), random.IntN(3) == 0, hooks[random.IntN(len(hooks))]
	name := fmt.Sprint("node-", victim)
	c.t.Logf("%s on node-%d: %s is struck at %s; paused: %v", statement, coordinator, name, at, pause)
	hook := c.Hook(at)
	job := c.in(coordinator, c.database).row(statement + " WITH detached")
	hook.Reached()
	if pause {
		c.Pause(name)
		defer c.Resume(name)
	} else {
		c.Kill(name)
		defer c.Restart(name)
	}
	hook.Release()
	c.in(1+victim%3, c.database).succeeds(job)
}

func TestSeededChangesComeThroughBackupsUnderFaults(t *testing.T) {
	c, random := withHooks(t), rand.New(rand.NewPCG(*seed, 39))
	for round := range *rounds {
		for step := range 5 {
			c.change(random, 5*round+step)
		}
		want, next := c.contents(), fmt.Sprint("round", round)
		c.underFault(random, "BACKUP DATABASE $db TO 'file://b'", "before-plan", "before-backup-scan", "before-publish")
		c.underFault(random, "RESTORE DATABASE $db AS "+next+" FROM 'file://b'", "before-plan", "before-claim", "after-claim", "before-publish", "before-naming")
		c = c.in(1, next) // the next round goes on from what was restored
		require.Equal(t, want, c.contents())
	}
}
