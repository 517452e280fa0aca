package migrate_test

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// migrations are raced against an import of 500 rows into the 2 of createParcels.
var migrations = []struct {
	name, statement string
	// breaksPlan is set if an import that has not claimed yet cannot go on afterwards.
	breaksPlan bool
	// query gives with if the import got in first or re-planned, and without if it failed.
	query, with, without string
	// replanned replaces with for an import that re-planned, where the order shows.
	replanned string
	// table is what to check at the end, if not parcels.
	table string
}{
	{
		name: "add unique index", statement: "CREATE UNIQUE INDEX by_code ON parcels (code)",
		query: "SELECT id FROM parcels FORCE INDEX (by_code) WHERE code IN ('P2', 'P1499') ORDER BY id", with: "2;1499",
	},
	{
		name: "add index", statement: "ALTER TABLE parcels ADD INDEX by_both (kg, code)",
		query: "SELECT COUNT(*) FROM parcels FORCE INDEX (by_both) WHERE kg = 1", with: "51",
	},
	{
		name: "drop index", statement: "DROP INDEX by_kg ON parcels",
		query: "SELECT COUNT(*), (SELECT COUNT(*) FROM information_schema.statistics WHERE table_schema = DATABASE()) FROM parcels", with: "502,1",
	},
	{
		name: "rename index", statement: "ALTER TABLE parcels RENAME INDEX by_kg TO by_weight",
		query: "SELECT COUNT(*) FROM parcels FORCE INDEX (by_weight) WHERE kg = 2", with: "51",
	},
	{
		name: "add column", statement: "ALTER TABLE parcels ADD COLUMN hub CHAR(3) NOT NULL DEFAULT 'OSL' AFTER id",
		query: "SELECT hub, COUNT(*) FROM parcels GROUP BY hub", with: "OSL,502",
	},
	{
		name: "drop a column that the files lack", statement: "ALTER TABLE parcels DROP COLUMN note",
		query: "SELECT * FROM parcels WHERE id IN (1, 1001) ORDER BY id", with: "1,P1,1;1001,P1001,1",
	},
	{
		name: "drop a column of the files", statement: "ALTER TABLE parcels DROP COLUMN kg", breaksPlan: true,
		query: "SELECT * FROM parcels WHERE id IN (1, 1001) ORDER BY id", with: "1,P1,old;1001,P1001,NULL", without: "1,P1,old",
	},
	{
		name: "rename column", statement: "ALTER TABLE parcels RENAME COLUMN kg TO mass", breaksPlan: true,
		query: "SELECT SUM(mass) FROM parcels", with: "2253", without: "3",
	},
	{
		name: "widen columns", statement: "ALTER TABLE parcels MODIFY id BIGINT, MODIFY kg INT NOT NULL, MODIFY code VARCHAR(40) NOT NULL",
		query: "SELECT COUNT(*), MAX(id), MAX(code) FROM parcels WHERE kg = 9", with: "50,1499,P1499",
	},
	{
		name:      "several clauses",
		statement: "ALTER TABLE parcels ADD COLUMN hub CHAR(3) DEFAULT 'OSL', ADD KEY by_hub (hub, code), ADD UNIQUE (code), DROP INDEX by_kg, DROP COLUMN note",
		query:     "SELECT * FROM parcels FORCE INDEX (by_hub) WHERE hub = 'OSL' AND code = 'P1001'", with: "1001,P1001,1,OSL",
	},
	{
		name: "truncate", statement: "TRUNCATE parcels",
		query: "SELECT COUNT(*) FROM parcels", with: "0", replanned: "500",
	},
	{
		name: "rename table", statement: "RENAME TABLE parcels TO boxes", breaksPlan: true, table: "boxes",
		query: "SELECT COUNT(*) FROM boxes", with: "502", without: "2",
	},
	{
		name: "drop table", statement: "DROP TABLE parcels", breaksPlan: true, table: "none",
		query: "SHOW TABLES",
	},
}

func TestMigrationInTheListingWindow(t *testing.T) {
	for _, m := range migrations {
		t.Run(m.name, func(t *testing.T) {
			w := newWorld(t)
			c := w.connect(2)
			c.createParcels()
			id, release := w.holdImport("before-claim")
			c.exec(m.statement)
			release()

			job, reader := w.await(c, id), w.connect(3)
			if m.breaksPlan {
				require.Equal(t, "failed", job["state"])
				reader.want(m.query, m.without)
			} else {
				require.Equal(t, "succeeded", job["state"], job["error"])
				require.Equal(t, "1", job["replans"])
				reader.want(m.query, cmp.Or(m.replanned, m.with))
			}
			if m.table != "none" {
				reader.checkTable(cmp.Or(m.table, "parcels"))
			}
		})
	}
}

func TestMigrationAfterTheClaim(t *testing.T) {
	for _, m := range migrations {
		t.Run(m.name, func(t *testing.T) {
			w := newWorld(t)
			c := w.connect(3)
			c.createParcels()
			id, release := w.holdImport("after-claim")
			before := c.text("SHOW CREATE TABLE parcels")
			done := w.connect(2).start(m.statement)
			require.Equal(t, id, w.awaitQueue(c, 1)[0]["waiting_for"])
			c.want("SHOW CREATE TABLE parcels", before)
			c.want("SELECT COUNT(*) FROM parcels", "2")
			release()

			require.NoError(t, <-done)
			job := w.records(c, "SHOW IMPORT JOB "+id)[0]
			require.Equal(t, "succeeded", job["state"], job["error"])
			require.Equal(t, "0", job["replans"])
			c.want(m.query, m.with)
			if m.table != "none" {
				c.checkTable(cmp.Or(m.table, "parcels"))
			}
		})
	}
}

func TestWaitersGiveUpNamingTheJob(t *testing.T) {
	w := newWorld(t)
	c := w.connect(2)
	c.createParcels()
	before := c.text("SHOW CREATE TABLE parcels")
	id, release := w.holdImport("before-publish")

	var waiters []<-chan error
	statements := []string{w.correction(5000), "DROP DATABASE " + w.database}
	for _, m := range migrations {
		statements = append(statements, m.statement)
	}
	for i, statement := range statements {
		waiter := w.connect(2 + i%2)
		waiter.exec("SET lock_wait_timeout = 1")
		waiters = append(waiters, waiter.start(statement))
	}
	for _, done := range waiters {
		requireError(t, <-done, 1205, "job "+id)
	}
	w.awaitQueue(c, 0)
	release()
	require.Equal(t, "succeeded", w.await(c, id)["state"])
	c.want("SHOW CREATE TABLE parcels", before)
	c.want("SELECT COUNT(*) FROM parcels", "502")
}

// Each statement leaves a trace that shows which of the others ran before it.
func TestWaitersAreServedInOrder(t *testing.T) {
	w := newWorld(t)
	c := w.connect(3)
	c.createParcels()
	c.exec("ALTER TABLE parcels ALTER note SET DEFAULT 'first'")
	_, release := w.holdImport("before-publish")

	var waiters []<-chan error
	for i, statement := range []string{
		"ALTER TABLE parcels ALTER note SET DEFAULT 'second', ADD a INT",
		w.night(2000),
		"ALTER TABLE parcels ALTER note SET DEFAULT 'third', ADD b INT, ADD UNIQUE KEY by_code (code)",
		w.night(3000),
		"ALTER TABLE parcels ALTER note SET DEFAULT 'fourth', ADD c INT",
	} {
		waiters = append(waiters, w.connect(2+i%2).start(statement))
		w.awaitQueue(c, i+1)
	}
	release()
	for _, done := range waiters {
		require.NoError(t, <-done)
	}
	c.want("SELECT id, note FROM parcels WHERE id IN (1000, 2000, 3000) ORDER BY id", "1000,first;2000,second;3000,third")
	names := c.table("SELECT * FROM parcels LIMIT 1").Columns
	require.Equal(t, []string{"id", "code", "kg", "note", "a", "b", "c"}, names)
	c.checkTable("parcels")
}

func TestNeitherMigrationsNorImportsStarve(t *testing.T) {
	w := newWorld(t)
	c := w.connect(1)
	c.createParcels()
	var streams errgroup.Group
	var imported atomic.Bool
	var rounds [3]atomic.Int64
	for i := range rounds {
		migrator := w.connect(1 + i)
		streams.Go(func() error {
			for ; !imported.Load(); rounds[i].Add(1) {
				for _, clause := range []string{"ADD c%d INT DEFAULT 1", "ADD INDEX i%d (c%[1]d, code)", "DROP INDEX i%d, DROP c%[1]d"} {
					if err := migrator.try("ALTER TABLE parcels " + fmt.Sprintf(clause, i)); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	// Imports go on until every stream of migrations has got through several times beside them.
	nights := 0
	for ; nights < 5 || min(rounds[0].Load(), rounds[1].Load(), rounds[2].Load()) < 3; nights++ {
		require.Less(t, nights, 100, "the migrations do not get their turns")
		c.exec(w.night(1000 * (nights + 1)))
	}
	imported.Store(true)
	require.NoError(t, streams.Wait())
	c.want("SELECT COUNT(*) FROM parcels", fmt.Sprint(2+500*nights))
	c.checkTable("parcels")
}

func TestAWaiterFollowsTheNameWhenItsTableIsReplaced(t *testing.T) {
	w := newWorld(t)
	c := w.connect(3)
	c.createParcels()
	_, release := w.holdImport("after-claim")
	var waiters []<-chan error
	for i, statement := range []string{"TRUNCATE parcels", "ALTER TABLE parcels DROP note", "CREATE UNIQUE INDEX by_code ON parcels (code)"} {
		waiters = append(waiters, w.connect(2).start(statement))
		w.awaitQueue(c, i+1)
	}
	release()
	for _, done := range waiters {
		require.NoError(t, <-done)
	}
	c.exec("INSERT INTO parcels VALUES (1, 'P1', 1)")
	c.refuse("INSERT INTO parcels VALUES (2, 'P1', 1)", 1062, "by_code")
}

func TestKillQueryEndsAWaitAndCancelsABuild(t *testing.T) {
	w := newWorld(t)
	c, builder, waiter := w.connect(2), w.connect(2), w.connect(2)
	c.createParcels()
	before := c.text("SHOW CREATE TABLE parcels")
	builderID, waiterID := builder.text("SELECT CONNECTION_ID()"), waiter.text("SELECT CONNECTION_ID()")
	held := w.Hook("before-publish")
	built := builder.start("ALTER TABLE parcels ADD hub INT DEFAULT 7, ADD UNIQUE KEY by_code (code, hub)")
	held.Reached()
	waited := waiter.start("TRUNCATE parcels")
	w.awaitQueue(c, 1)

	job := w.records(c, "SHOW IMPORT JOBS")[0]
	require.Equal(t, "index_build", job["kind"])
	require.NotEqual(t, "0", job["progress"])
	c.exec("INSERT INTO parcels VALUES (3, 'P3', 3, NULL)", "KILL QUERY "+waiterID)
	requireError(t, <-waited, 1317, "")
	c.exec("KILL QUERY " + builderID)
	requireError(t, <-built, 1317, "")
	held.Release()

	require.Equal(t, "cancelled", w.await(c, job["job_id"])["state"])
	builder.want("SHOW CREATE TABLE parcels", before)
	builder.exec("INSERT INTO parcels VALUES (4, 'P3', 4, NULL)", "ALTER TABLE parcels ADD hub INT DEFAULT 8")
	builder.want("SELECT COUNT(*), SUM(hub) FROM parcels", "4,32")
	builder.checkTable("parcels")
}
