//go:build testhooks

package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// These tests change the table between a statement's arrival and its turn.

// slowly is how long a removal waits for the correction that is ahead of it.
const slowly = 3 * time.Second

// correctSlowly sends a job that later removals wait for.
func (k *ticking) correctSlowly(rows string) {
	k.succeeds(k.send(0, k.slowBatch(rows, "detached, "+replacing, slowly)))
}

func TestARemovalTakesNoRowThatWasSkippedBeforeItMetItsCondition(t *testing.T) {
	for name, removal := range map[string]func(k *ticking) string{
		"DELETE":        func(*ticking) string { return "DELETE FROM t WHERE n = 5" },
		"replace_where": func(k *ticking) string { return k.batch("7,g,5", "replace_where = 'n = 5'") },
	} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("1,a,5 2,b,6", "")
				k.correctSlowly("2,b,5")
				removing := k.send(1, removal(k))
				k.load("2,x,5 3,c,5", skipping)
				k.fails(removing, "may have skipped")
				require.Equal(k, "1,a,5 2,b,5 3,c,5", k.rows())
			}, "delete-as-job")
		})
	}
}

func TestAWaitingDeleteTakesNoHalfOfATransaction(t *testing.T) {
	const change, add, addOther = "UPDATE t SET code = 'part' WHERE id = 2", "INSERT INTO t VALUES (3, 'rest', 5)", "INSERT INTO t VALUES (4, 'd', 6)"
	withHooks(t, func(k *ticking) {
		commit := func(statements ...string) error {
			tx, err := k.db.Begin()
			require.NoError(k, err)
			for _, statement := range statements {
				_, err := tx.Exec(statement)
				require.NoError(k, err)
			}
			return tx.Commit()
		}
		k.load("1,a,5", "")
		k.correctSlowly("9,z,9")
		deletion := k.send(1, "DELETE FROM t WHERE n = 5")
		k.load("2,whole,5", "")
		require.ErrorContains(k, commit(change, add), "1213")
		require.ErrorContains(k, commit(add, change), "1213")
		require.NoError(k, commit(change, addOther))
		_, _ = deletion() // whose answer is no job
		require.NoError(k, commit(change, add))
		require.Equal(k, "2,part,5 3,rest,5 4,d,6 9,z,9", k.rows())
	}, "delete-as-job")
}

func TestACopyIntoItselfLeavesALaterImportsRowsAlone(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,a,5 2,b,6", "")
		k.correctSlowly("9,z,9")
		copying := k.send(1, "IMPORT INTO t SET id = @id + 100, code = NULL FROM TABLE t WHERE n = 5 WITH replace_where = 'n = 5'")
		k.load("3,c,5", "")
		k.succeeds(copying)
		require.Equal(k, "2,b,6 3,c,5 9,z,9 101,5", k.rows())
	})
}

func TestATableIsOnlyAsFreshAsTheOlderOfTwoCopiesAtOnce(t *testing.T) {
	for _, olderEndsFirst := range []bool{true, false} {
		t.Run(fmt.Sprint(olderEndsFirst), func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("1,a,5 2,b,6", "")
				execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
				release := testhook.Set("before-contend")
				older := k.send(0, "IMPORT INTO fresh FROM TABLE t WHERE id = 1")
				execute(k.T, k.db, "UPDATE t SET n = 7 WHERE id = 1")
				if !olderEndsFirst {
					testhook.LetOthersPass("before-contend")
				}
				newer := k.send(1, "IMPORT INTO fresh FROM TABLE t WHERE id = 2")
				release()
				k.succeeds(older)
				k.succeeds(newer)
				k.fails(k.send(0, "RENAME TABLE t TO old, fresh TO t"), "allow_stale_copy")
			})
		})
	}
}

func TestADeleteBesideARewriteNeverMissesAParentThatWasOnlyCorrected(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,parent,1 2,child,1 3,orphan,0", "")
		begin := testhook.Set("after-claim")
		rewrite := k.send(0, "ALTER TABLE t MODIFY n DECIMAL(12)")
		copyRows := testhook.Set("before-claim")
		begin()
		time.Sleep(moment) // its hidden table is there, and empty
		deletion := k.send(1, "DELETE FROM t WHERE n NOT IN (SELECT id FROM t) AND SLEEP(IF(id = 3, 5, 0)) = 0")
		copyRows()
		k.load("1,fixed,1", replacing)
		k.succeeds(rewrite)
		k.fails(deletion, "1213")
		require.Equal(k, "1,fixed,1 2,child,1 3,orphan,0", k.rows())
	})
}

func TestAnUndoOfADeleteNeedsNoOutcomeOfAnImportOfOtherKeys(t *testing.T) {
	withHooks(t, func(k *ticking) {
		execute(k.T, k.db, "DROP TABLE t", "CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(8), n INT)")
		k.load("1,a,5", "")
		release := testhook.Set("before-contend")
		running := k.send(1, k.batch("2,b,6 3,c,6 4,d,6 5,e,6 6,f,6 7,g,6", ""))
		execute(k.T, k.db, "DELETE FROM t WHERE n = 5")
		k.succeeds(k.send(0, "UNDO IMPORT JOB 3"))
		release()
		k.succeeds(running)
		require.Contains(k, k.rows(), "1,a,5 2,b,6")
	}, "delete-as-job")
}

func TestAReplaceWhereRepeatsNoFileOfALaterImport(t *testing.T) {
	const load, replace = "IMPORT INTO t FROM 's3://files/today.csv' WITH reused_names", "IMPORT INTO t FROM 's3://files/mended.csv' WITH replace_where = 'n = 5'"
	for name, c := range map[string]struct {
		later, refusal string
		rows           int
	}{
		"the same rows": {"code,n\na,5\nb,5\n", "reload", 4},
		"other rows":    {"code,n\nc,5\n", "", 4},
	} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				execute(k.T, k.db, "DROP TABLE t", "CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(8), n INT)")
				k.WriteFile("today.csv", "code,n\nold,5\n")
				k.succeeds(k.send(0, load))
				k.correctSlowly("1000,z,9")
				k.WriteFile("mended.csv", "code,n\na,5\nb,5\n")
				replacing := k.send(1, replace)
				k.WriteFile("today.csv", c.later)
				k.succeeds(k.send(0, load))
				if c.refusal != "" {
					k.fails(replacing, c.refusal)
				} else {
					k.succeeds(replacing)
					k.succeeds(k.send(1, replace)) // its own earlier rows go, and so does the other import's
					c.rows--
				}
				require.Equal(k, c.rows, count(k.T, k.db, "SELECT COUNT(*) FROM t"))
			})
		})
	}
}
