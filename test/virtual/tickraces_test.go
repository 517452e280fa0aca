//go:build testhooks

package virtual

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
)

// atOnce sends statements to two gateways in one instant.
func (k *ticking) atOnce(statements ...string) (jobs []sqlclient.Job, errs []error) {
	jobs, errs = make([]sqlclient.Job, len(statements)), make([]error, len(statements))
	var sending sync.WaitGroup
	start := time.Now().Add(time.Second)
	for i, statement := range statements {
		db := k.Nodes[i%2].DB("d")
		sending.Go(func() {
			assert.NoError(k, db.Ping())
			time.Sleep(time.Until(start))
			var found []sqlclient.Job
			found, errs[i] = sqlclient.Jobs(k.Context(), db, statement)
			jobs[i] = append(found, sqlclient.Job{})[0]
		})
	}
	sending.Wait()
	return jobs, errs
}

func TestBatchesThatAreSentInOneInstantAreUndoneApart(t *testing.T) {
	withTicks(t, func(k *ticking) {
		testhook.Set("retire-any-rows")
		for _, node := range k.Nodes {
			k.Delay(node, k.Meta, 20*time.Millisecond) // so that requests for the time share a call
		}
		var statements []string
		for i := range 12 {
			statements = append(statements, k.batch(fmt.Sprintf("%d,a%[1]d,%[1]d %d,b%[1]d,%[1]d", i, 100+i), ""))
		}
		jobs, errs := k.atOnce(statements...)
		for i, job := range jobs {
			require.NoError(k, errs[i])
			require.EqualValues(k, 2, k.succeeds(k.undo(job)).DeletedRows)
			require.Equal(k, 2*(len(jobs)-1-i), count(k.T, k.db, fmt.Sprint("SELECT COUNT(*) FROM t WHERE n > ", i)))
		}
		require.Empty(k, k.rows())
	})
}

func TestALabelOrAFileThatIsSentSeveralTimesInOneInstantLoadsOnce(t *testing.T) {
	withTicks(t, func(k *ticking) {
		execute(k.T, k.db, "DROP TABLE t", "CREATE TABLE t (id INT, code VARCHAR(8), n INT)")
		for i, options := range []string{"label = 'l'", "label = 'r', reload", "", "skip_loaded"} {
			s := k.batch(fmt.Sprint(i, ",a,1"), options)
			jobs, errs := k.atOnce(s, s, s, s, s, s)
			require.Equal(k, i+1, count(k.T, k.db, "SELECT COUNT(*) FROM t"), options)
			for j, job := range jobs {
				if strings.HasPrefix(options, "label") {
					require.NoError(k, errs[j])
					require.Equal(k, jobs[0].ID, job.ID)
				}
			}
		}
	})
}

func TestALabelIsExactAcrossAPauseOfItsLoaderOrItsGateway(t *testing.T) {
	for _, hook := range []string{"before-prepare", "before-group-publish"} {
		t.Run(hook, func(t *testing.T) {
			withTicks(t, func(k *ticking) {
				execute(k.T, k.db, "DROP TABLE t", "CREATE TABLE t (id INT, code VARCHAR(8), n INT)")
				sent := 0
				for victim, paused := range k.Nodes {
					release := testhook.Set(hook)
					var statements []string
					var all []outcome
					for node := range k.Nodes {
						sent++
						statements = append(statements, k.batch(fmt.Sprint(sent, ",a,1"), fmt.Sprintf("reload, label = 'l%d'", sent)))
						all = append(all, k.send(node, statements[node]))
					}
					k.Pause(paused)
					release()
					var again []outcome
					for _, statement := range statements {
						again = append(again, k.send(victim+1, statement))
					}
					time.Sleep(time.Duration(1+7*victim) * time.Second)
					k.Heal()
					for i := range all {
						require.Equal(k, k.succeeds(again[i]).ID, k.succeeds(all[i]).ID)
					}
					k.AwaitServing()
					require.Equal(k, sent, count(k.T, k.db, "SELECT COUNT(*) FROM t"))
				}
			})
		})
	}
}

func TestOddBatchesGoThroughALoaderAsTheyWouldAlone(t *testing.T) {
	withTicks(t, func(k *ticking) {
		execute(k.T, k.db, "DROP TABLE t",
			"CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(8) COLLATE utf8mb4_0900_ai_ci UNIQUE, n INT, CHECK (n < 50))")
		all := k.together(
			k.batch("1,a,1", "dry_run"), k.batch("2,b,1", "mark_loaded"), k.batch("", ""), k.batch("", replacing),
			k.batch("3,c,1", "")+" WHERE n > 1", k.batch("4,d,x 5,e,1 6,f,77", "max_bad_rows = 2"), k.batch("7,g,x", "max_bad_rows = 2"),
			k.batch("9000000,h,1", ""), k.batch("8,É,1", ""), k.batch(`9,\N,1 10,\N,1`, ""),
		)
		for i, o := range all {
			_, err := o()
			assert.Equal(k, i == 8, err != nil, "%d: %v", i, err)
		}
		assert.Equal(k, "5,e,1 9,1 10,1 9000000,h,1", k.rows())
		bad := k.succeeds(all[5])
		assert.EqualValues(k, 2, bad.SkippedRows)
		assert.EqualValues(k, 1, k.succeeds(all[4]).FilteredRows)
		causes, err := k.db.Query(fmt.Sprint("SHOW IMPORT ERRORS ", bad.ID))
		require.NoError(k, err)
		defer causes.Close()
		assert.Equal(k, []bool{true, true, false}, []bool{causes.Next(), causes.Next(), causes.Next()})
		require.NoError(k, causes.Err())
		for _, node := range k.Nodes {
			execute(k.T, node.DB("d"), "INSERT INTO t (n) VALUES (7)")
		}
		assert.Equal(k, len(k.Nodes), count(k.T, k.db, "SELECT COUNT(*) FROM t WHERE id > 9000000"))
	})
}
