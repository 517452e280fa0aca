//go:build testhooks

package virtual

import (
	"database/sql"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
)

// moment is longer than any step takes, and shorter than a batch waits before it becomes a job.
const moment = 100 * time.Millisecond

// ticking is a cluster whose batches all go through a loader.
type ticking struct {
	*Cluster
	*testing.T
	db    *sql.DB
	files atomic.Int64
}

// withTicks plays once as a small cluster would, and once as a large one.
func withTicks(t *testing.T, play func(k *ticking)) {
	t.Parallel()
	t.Run("direct", func(t *testing.T) { withHooks(t, play, "always-group") })
	t.Run("relayed", func(t *testing.T) { withHooks(t, play, "always-group", "always-relay") })
}

func withHooks(t *testing.T, play func(k *ticking), hooks ...string) {
	t.Parallel()
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		for _, hook := range hooks {
			testhook.Set(hook)
		}
		k := newTicking(t, c)
		play(k)
		_, err := sqlclient.Check(t.Context(), k.db, "t")
		require.NoError(t, err)
	})
}

func newTicking(t *testing.T, c *Cluster) *ticking {
	execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT PRIMARY KEY, code VARCHAR(8) UNIQUE, n INT, KEY (n))")
	k := &ticking{Cluster: c, T: t, db: c.Nodes[0].DB("d")}
	require.Empty(t, k.rows())
	return k
}

// batch returns the statement that imports a new file with some rows, which spaces part.
func (k *ticking) batch(rows, options string) string {
	name := fmt.Sprintf("b%d/rows.csv", k.files.Add(1))
	k.WriteFile(name, "id,code,n\n"+strings.ReplaceAll(rows, " ", "\n")+"\n")
	return strings.TrimSuffix(fmt.Sprintf("IMPORT INTO t FROM 's3://files/%s' WITH %s", name, options), " WITH ")
}

type outcome = func() (sqlclient.Job, error)

// send gives a statement a moment's start.
func (k *ticking) send(node int, statement string) outcome {
	return k.sendOn(k.Nodes[node%len(k.Nodes)].DB("d"), statement)
}

func (k *ticking) sendOn(db *sql.DB, statement string) outcome {
	wait := sync.OnceValues(func() (sqlclient.Job, error) {
		jobs, err := sqlclient.Jobs(k.Context(), db, statement)
		return append(jobs, sqlclient.Job{})[0], err
	})
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = wait()
	}()
	time.Sleep(moment)
	return func() (sqlclient.Job, error) {
		<-done
		return wait()
	}
}

func (k *ticking) together(statements ...string) (all []outcome) {
	defer testhook.Set("before-group")()
	for i, statement := range statements {
		all = append(all, k.send(i, statement))
	}
	return all
}

func (k *ticking) succeeds(o outcome) sqlclient.Job {
	k.Helper()
	job, err := o()
	require.NoError(k, err)
	return job
}

func (k *ticking) fails(o outcome, message string) {
	k.Helper()
	_, err := o()
	require.ErrorContains(k, err, message)
}

func (k *ticking) load(rows, options string) sqlclient.Job {
	k.Helper()
	return k.succeeds(k.send(0, k.batch(rows, options)))
}

func (k *ticking) rows() string {
	var rows sql.NullString
	require.NoError(k, k.db.QueryRow("SELECT GROUP_CONCAT(CONCAT_WS(',', id, code, n) ORDER BY id SEPARATOR ' ') FROM t").Scan(&rows))
	return rows.String
}

func (k *ticking) undo(job sqlclient.Job) outcome {
	return k.send(0, fmt.Sprint("UNDO IMPORT JOB ", job.ID))
}

// noneAlone holds up for good any import that stages its own rows.
func noneAlone() (release func()) { return testhook.Set("before-contend") }

const replacing, skipping = "on_duplicate = 'replace'", "on_duplicate = 'skip'"

func TestBatchesOfOneTickAreCountedAndUndoneApart(t *testing.T) {
	withTicks(t, func(k *ticking) {
		release := noneAlone()
		first := k.load("1,a,0 2,b,0 3,c,0", "")
		all := k.together(
			k.batch("10,j,1 30,l,1", ""),
			k.batch("1,x,2 20,k,2 2,a,2 1,b,2", replacing), // which swaps two codes
			k.batch("3,y,3 15,m,3 15,z,3", skipping),
		)
		plain, replaced, skipped := k.succeeds(all[0]), k.succeeds(all[1]), k.succeeds(all[2])
		release()
		require.Equal(k, []int64{3, 2, 1}, []int64{replaced.Rows, replaced.ReplacedRows, replaced.DuplicateRows})
		require.Equal(k, []int64{1, 0, 2}, []int64{skipped.Rows, skipped.ReplacedRows, skipped.DuplicateRows})
		require.Equal(k, "1,b,2 2,a,2 3,c,0 10,j,1 15,m,3 20,k,2 30,l,1", k.rows())

		k.fails(k.undo(first), fmt.Sprintf("by job %d", replaced.ID))
		k.succeeds(k.undo(replaced))
		require.Equal(k, "1,a,0 2,b,0 3,c,0 10,j,1 15,m,3 30,l,1", k.rows())
		k.succeeds(k.undo(first)) // although two of its rows were written in a tick of which other members stand
		k.succeeds(k.undo(plain))
		require.Equal(k, "15,m,3", k.rows())
		k.fails(k.undo(plain), "has already undone")
		k.fails(k.undo(replaced), "has already undone")
		k.succeeds(k.undo(skipped))
		k.fails(k.undo(skipped), "has already undone")
	})
}

func TestABadBatchFailsAloneAndTheRestOfItsTickIsLoaded(t *testing.T) {
	withTicks(t, func(k *ticking) {
		k.load("1,a,0", "")
		all := k.together(
			k.batch("10,j,1", ""), k.batch("11,a,1", ""), k.batch("12,j,1", ""), k.batch("13,m,x", ""), k.batch("14,n,1 14,o,1", ""),
			k.batch("15,p,1", ""),
		)
		k.succeeds(all[0])
		k.fails(all[1], "Duplicate entry 'a'")
		k.fails(all[2], "Duplicate entry 'j'")
		k.fails(all[3], "line 2")
		k.fails(all[4], "Duplicate entry '14'")
		k.succeeds(all[5])
		require.Equal(k, "1,a,0 10,j,1 15,p,1", k.rows())
	})
}

func TestOfTwoCorrectionsTheOneThatWasSentLaterWins(t *testing.T) {
	withTicks(t, func(k *ticking) {
		k.load("1,a,0", "")
		for _, o := range k.together(k.batch("1,a,1", replacing), k.batch("1,a,2", replacing)) {
			require.EqualValues(k, 1, k.succeeds(o).ReplacedRows)
		}
		require.Equal(k, "1,a,2", k.rows())
		// The earlier is still a batch without a job, has become a job, or has been overtaken by one.
		for i, late := range []struct {
			by      time.Duration
			options string
		}{{5 * moment, ""}, {5 * time.Second, ""}, {5 * moment, ", detached"}} {
			slow := k.batch(fmt.Sprintf("1,a,-1%d", i), replacing)
			k.StallObjects(fmt.Sprint("b", k.files.Load()), false, late.by)
			earlier := k.send(1, slow)
			k.load(fmt.Sprintf("1,a,1%d", i), replacing+late.options)
			require.EqualValues(k, 1, k.succeeds(earlier).DuplicateRows)
			require.Equal(k, fmt.Sprintf("1,a,1%d", i), k.rows())
		}
	})
}

func TestACorrectionSeesAWriteThatComesAfterItsLookup(t *testing.T) {
	withTicks(t, func(k *ticking) {
		k.load("1,a,0 2,b,0 3,c,0 4,d,0", "")
		for _, race := range []struct{ rows, options, write string }{
			{"1,x,1", replacing, "UPDATE t SET code = 'moved' WHERE id = 1"},
			{"2,y,1", skipping, "DELETE FROM t WHERE id = 2"},
			{"5,e,1", replacing, "INSERT INTO t VALUES (5, 'first', 9)"},
		} {
			release := testhook.Set("before-prepare")
			batch := k.send(1, k.batch(race.rows, race.options))
			execute(k.T, k.db, race.write)
			release()
			k.succeeds(batch)
		}
		require.Equal(k, "1,x,1 2,y,1 3,c,0 4,d,0 5,e,1", k.rows())

		release := testhook.Set("before-group-publish")
		batch := k.send(1, k.batch("3,z,1", skipping))
		deletion := k.send(2, "DELETE FROM t WHERE id = 3")
		require.Contains(k, k.rows(), "3,c,0", "the tick guards the row that it has skipped")
		release()
		k.succeeds(batch)
		_, _ = deletion()
	})
}

func TestABatchWithNoRecordEndsWithItsGatewayAndItsLabelIsExact(t *testing.T) {
	for victim := range 3 {
		for _, hook := range []string{"before-group", "before-group-publish"} {
			t.Run(fmt.Sprint(hook, victim), func(t *testing.T) {
				withTicks(t, func(k *ticking) {
					release := testhook.Set(hook)
					var statements []string
					var all []outcome
					for node := range k.Nodes {
						statements = append(statements, k.batch(fmt.Sprintf("%d,c%[1]d,1", node), fmt.Sprintf("label = 'l%d'", node)))
						all = append(all, k.send(node, statements[node]))
					}
					defer noneAlone()() // not even for the keys that a lost tick still guards
					k.Nodes[victim].Kill()
					release()
					survivor := (victim + 1) % len(all)
					k.db = k.Nodes[survivor].DB("d")
					for node, statement := range statements {
						again := k.succeeds(k.send(survivor, statement))
						if node != victim {
							require.Equal(k, again.ID, k.succeeds(all[node]).ID)
						}
					}
					require.Equal(k, "0,c0,1 1,c1,1 2,c2,1", k.rows())
					execute(k.T, k.db, "ALTER TABLE t COMMENT 'free'")
					k.Nodes[victim].Start()
					k.AwaitServing()
				})
			})
		}
	}
}

func TestAGatewayFencesTheLoaderThatItHasLost(t *testing.T) {
	withTicks(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE keyless (id INT, code TEXT, n INT)")
		for i, gateway := range k.Nodes {
			release := testhook.Set("before-group-publish")
			batch := k.send(i, strings.Replace(k.batch(fmt.Sprint(i, ",a,1"), "reload"), "INTO t", "INTO keyless", 1))
			for _, other := range k.Nodes {
				if other != gateway {
					k.Cut(gateway, other)
					k.Cut(other, gateway)
				}
			}
			time.Sleep(time.Duration(i) * 6 * time.Second)
			release()
			time.Sleep(10 * time.Second)
			k.Heal()
			k.succeeds(batch)
			k.AwaitServing()
		}
		require.Equal(k, len(k.Nodes), count(k.T, k.db, "SELECT COUNT(*) FROM keyless"))
	})
}

func TestBatchesAreLoadedOnceIfTheReplyToTheirPublicationIsLost(t *testing.T) {
	withTicks(t, func(k *ticking) {
		defer testhook.Set("lose-publish-reply")()
		for _, o := range k.together(k.batch("1,a,1", "reload"), k.batch("2,b,1", "skip_loaded")) {
			require.EqualValues(k, 1, k.succeeds(o).Rows)
		}
		require.Equal(k, "1,a,1 2,b,1", k.rows())
	})
}

func TestMigrationsGetTheirTurnsInAStreamOfBatches(t *testing.T) {
	withTicks(t, func(k *ticking) {
		defer noneAlone()()
		var all []outcome
		var migrations []outcome
		for i := range 60 {
			all = append(all, k.send(i, k.batch(fmt.Sprintf("%d,c%[1]d,%[1]d", i), "")))
			switch i {
			case 10:
				migrations = append(migrations, k.send(0, "CREATE UNIQUE INDEX by_n ON t (n)"))
			case 30:
				migrations = append(migrations, k.send(0, "ALTER TABLE t ADD COLUMN extra INT"))
			}
		}
		began := time.Now()
		for _, o := range migrations {
			k.succeeds(o)
		}
		require.Zero(k, time.Since(began), "they ended while batches were still coming")
		for _, o := range all {
			k.succeeds(o)
		}
		require.Equal(k, len(all), count(k.T, k.db, "SELECT COUNT(*) FROM t"))
	})
}

func TestAnOpenTickTakesNoBatchThatWasSentAfterATruncation(t *testing.T) {
	withTicks(t, func(k *ticking) {
		for _, o := range k.together(k.batch("1,a,1", ""), k.batch("2,b,1", "")) {
			k.succeeds(o)
		}
		release := testhook.Set("before-group")
		earlier := k.send(1, k.batch("3,c,1", ""))
		truncation := k.send(0, "TRUNCATE t")
		later := k.send(2, k.batch("4,d,1", ""))
		release()
		for _, o := range []outcome{earlier, truncation, later} {
			k.succeeds(o)
		}
		require.Equal(k, "4,d,1", k.rows())
	})
}

func TestTheLedgerKnowsTheFilesOfATick(t *testing.T) {
	withTicks(t, func(k *ticking) {
		execute(k.T, k.db, "DROP TABLE t", "CREATE TABLE t (k INT AUTO_INCREMENT PRIMARY KEY, id INT, code VARCHAR(8), n INT)")
		const rows = "1,a,1 2,b,1 3,c,1 4,d,1"
		original := k.batch(rows, "")
		all := k.together(original, k.batch(rows, ""), k.batch("5,e,1", ""))
		first := k.succeeds(all[0])
		k.fails(all[1], fmt.Sprint("job ", first.ID))
		k.succeeds(all[2])
		for i := range 3 { // by now only the ledger remembers that tick
			k.load(fmt.Sprint(10+i, ",x,1"), "")
		}
		k.fails(k.send(1, original), fmt.Sprint("job ", first.ID))
		require.EqualValues(k, 1, k.succeeds(k.send(1, original+" WITH skip_loaded")).SkippedFiles)
		k.succeeds(k.undo(first))

		// A job that has the same file finds the tick, which is not yet published.
		release := testhook.Set("before-group-publish")
		again, rival := k.send(1, original), k.send(2, original+" WITH detached")
		release()
		k.succeeds(again)
		ended, err := sqlclient.Follow(k.Context(), k.db, k.succeeds(rival), func(sqlclient.Job) {})
		require.NoError(k, err)
		require.Equal(k, "failed", ended.State)
		require.Equal(k, 8, count(k.T, k.db, "SELECT COUNT(DISTINCT k) FROM t"))
	})
}

func TestStalledBatchesKeepNoOtherOut(t *testing.T) {
	withTicks(t, func(k *ticking) {
		var stalled []outcome
		for i := range 20 {
			statement := k.batch(fmt.Sprintf("%d,c%[1]d,1", i), "")
			k.StallObjects(fmt.Sprint("b", k.files.Load()), false, 20*time.Second)
			stalled = append(stalled, k.send(i, statement))
		}
		time.Sleep(3 * time.Second)
		began := time.Now()
		k.load("100,x,1", "")
		require.Less(k, time.Since(began), time.Second)
		for _, o := range stalled {
			k.succeeds(o)
		}
	})
}

func TestALoaderTakesABurstAndRefusesAtOnceWhatWouldWaitLong(t *testing.T) {
	t.Parallel()
	Test(t, Config{Shards: 1}, func(t *testing.T, c *Cluster) {
		const burst, late, rows = 60, 6, 1500 // which fill several ticks of so small a table
		testhook.Set("always-group")
		defer noneAlone()()
		createTable(t, c)
		send := func(i int) error {
			c.WriteFile(fmt.Sprint(i, ".csv"), nightFile(i, rows))
			_, err := c.Nodes[i%3].DB("d").Exec(fmt.Sprintf("IMPORT INTO t FROM 'file://%d.csv'", i))
			return err
		}
		release := testhook.Set("before-group")
		var sending sync.WaitGroup
		for i := range burst {
			sending.Go(func() { assert.NoError(t, send(i)) })
			time.Sleep(time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		began := time.Now()
		for i := range late {
			require.ErrorContains(t, send(burst+i), "1297")
		}
		require.Less(t, time.Since(began), time.Second)
		release()
		sending.Wait()
		time.Sleep(time.Second)
		require.NoError(t, send(burst))
		require.Equal(t, (burst+1)*rows, count(t, c.Nodes[0].DB("d"), "SELECT COUNT(*) FROM t"))
	})
}

func TestLoadDataGoesThroughATick(t *testing.T) {
	withTicks(t, func(k *ticking) {
		defer noneAlone()()
		for _, load := range []struct {
			mode, rows string
			affected   int64
		}{{"", "1\ta\t1\n2\tb\t1\n", 2}, {"REPLACE", "2\tb\t2\n3\tc\t2\n", 3}, {"IGNORE", "3\tc\t3\n4\td\t3\n", 1}} {
			mysql.RegisterReaderHandler("feed", func() io.Reader { return strings.NewReader(load.rows) })
			result, err := k.db.Exec("LOAD DATA LOCAL INFILE 'Reader::feed' " + load.mode + " INTO TABLE t")
			require.NoError(k, err)
			affected, err := result.RowsAffected()
			require.NoError(k, err)
			require.Equal(k, load.affected, affected)
		}
		require.Equal(k, "1,a,1 2,b,2 3,c,2 4,d,3", k.rows())
		execute(k.T, k.db, "TRUNCATE t") // no place is left in the queue
	})
}
