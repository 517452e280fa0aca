//go:build testhooks

package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// A batch that has no record must keep the rules of one that has.

// onBothPaths is withTicks, and also plays with every batch a job from the start.
func onBothPaths(t *testing.T, play func(k *ticking)) {
	withTicks(t, play)
	t.Run("as jobs", func(t *testing.T) { withHooks(t, play) })
}

func TestImportsEndAlikeOnBothPaths(t *testing.T) {
	onBothPaths(t, func(k *ticking) {
		labelled, plain := k.batch("1,a,1", "label = 'l'"), k.batch("2,b,2", "")
		k.WriteFile("bare/rows.csv", "5,e\n")
		k.WriteFile("odd/rows.csv", "id,code,n,colour\n6,f,6,red\n")
		const odd = "IMPORT INTO t FROM 's3://files/odd/rows.csv'"
		for _, step := range []struct{ statement, failure string }{
			{labelled, ""},
			{labelled, ""},
			{k.batch("9,z,9", "label = 'l'"), "label 'l' belongs to job"},
			{plain, ""},
			{plain, "1062|already loaded"},
			{k.batch("9,a,9", ""), "1062"},
			{k.batch("9,z,9 9,y,9", ""), "1062"},
			{k.batch("9,z,nine", ""), "line 2"},
			{k.batch("9,z,nine 3,c,3", "max_bad_rows = 1"), ""},
			{k.batch("9,z,9", "expect_files = 2"), "expect_files"},
			{k.batch("9,z,9", "dry_run"), ""},
			{strings.Replace(k.batch("4,d,1 9,z,9", ""), " FROM", " SET n = n + 3 FROM", 1) + " WHERE id < 9", ""},
			{"IMPORT INTO t (id, code) FROM 's3://files/bare/rows.csv' WITH header = false", ""},
			{odd, "colour"},
			{odd + " WITH ignore_unknown_columns", ""},
			{"IMPORT INTO t FROM 's3://files/missing/rows.csv'", "missing/rows.csv"},
			{k.batch("1,x,7", skipping), ""},
			{k.batch("2,y,7", replacing), ""},
		} {
			if _, err := k.send(1, step.statement)(); step.failure == "" {
				require.NoError(k, err, step.statement)
			} else {
				require.Regexp(k, step.failure, fmt.Sprint(err), step.statement)
			}
		}
		require.Equal(k, "1,a,1 2,y,7 3,c,3 4,d,4 5,e 6,f,6", k.rows())
	})
}

// sendHeld returns once a batch has listed its file, which it does not read until release.
func (k *ticking) sendHeld(statement string) (_ outcome, release func()) {
	release = testhook.Set("before-input")
	return k.send(1, statement), release
}

func TestABatchGoesByItsOwnNameBesideThoseOfItsFormerTable(t *testing.T) {
	onBothPaths(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE fresh LIKE t")
		release := testhook.Set("before-contend")
		first := k.send(0, k.batch("1,a,1", "replace_where = 'n = 1'"))
		swap := k.send(1, "RENAME TABLE t TO old, fresh TO t")
		later := k.send(2, k.slowBatch("2,b,2", "", 2*time.Second))
		release()
		k.succeeds(first)
		_, _ = swap() // whose answer is no job
		letTick := testhook.Set("before-group")
		k.WriteFile("old/rows.csv", "id,code,n\n3,c,3\n")
		other := k.send(0, "IMPORT INTO old FROM 's3://files/old/rows.csv'") // which begins the table's line
		time.Sleep(2 * time.Second)
		letTick()
		k.succeeds(later)
		k.succeeds(other)
		require.Equal(k, "2,b,2", k.rows())
		require.Equal(k, 2, count(k.T, k.db, "SELECT COUNT(*) FROM old"))
	})
}

func TestBatchesGetTicksRightAfterASwap(t *testing.T) {
	withTicks(t, func(k *ticking) {
		defer noneAlone()()
		execute(k.T, k.db, "RENAME TABLE t TO staging")
		k.WriteFile("staging/rows.csv", "id,code,n\n1,a,1\n")
		execute(k.T, k.db, "IMPORT INTO staging FROM 's3://files/staging/rows.csv'", "RENAME TABLE staging TO t", k.batch("2,b,2", ""))
		require.Equal(k, "1,a,1 2,b,2", k.rows())
	})
}

func TestABatchNeedsItsPrivilegesUntilItIsPublished(t *testing.T) {
	for _, hook := range []string{"before-group", "before-group-publish"} {
		t.Run(hook, func(t *testing.T) {
			withTicks(t, func(k *ticking) {
				execute(k.T, k.db, "CREATE USER partner IDENTIFIED BY 'an-invented-password'",
					"GRANT INSERT, LOCK TABLES ON d.* TO partner", "GRANT FILE ON *.* TO partner")
				release := testhook.Set(hook)
				batch := k.sendOn(k.Nodes[1].DBAs("partner", "an-invented-password", "d"), k.batch("1,a,1", ""))
				execute(k.T, k.db, "REVOKE INSERT ON d.* FROM partner")
				release()
				k.fails(batch, "1142")
				require.Empty(k, k.rows())
			})
		})
	}
}

func TestABatchLoadsOnceHoweverLongItsGatewayStandsStill(t *testing.T) {
	for pause, isKnown := range map[time.Duration]bool{time.Minute: true, 7 * time.Minute: false} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				execute(k.T, k.db, "DROP TABLE t", "CREATE TABLE t (id INT, code VARCHAR(8), n INT)")
				wake, answerAgain := testhook.Set("before-withdraw"), testhook.Set("lose-publish-reply")
				batch := k.send(1, k.batch("1,a,1", "reload"))
				time.Sleep(pause)
				answerAgain()
				wake()
				if isKnown {
					k.succeeds(batch)
				} else {
					k.fails(batch, "1180")
				}
				require.Equal(k, "1,a,1", k.rows())
			}, "always-group")
		})
	}
}

func TestABatchThatBecomesAJobKeepsItsColumns(t *testing.T) {
	withTicks(t, func(k *ticking) {
		batch, release := k.sendHeld(k.batch("1,a,1", ""))
		execute(k.T, k.db, "ALTER TABLE t RENAME COLUMN n TO former, ADD COLUMN n INT")
		release()
		k.fails(batch, "column n of table t was changed")
		require.Empty(k, k.rows())
	})
}

func TestABatchThatBecomesAJobKeepsItsListing(t *testing.T) {
	onBothPaths(t, func(k *ticking) {
		batch, release := k.sendHeld(k.batch("1,a,1", ""))
		k.WriteFile("b1/rows.csv", "id,code,n\n2,b,2\n")
		release()
		k.fails(batch, "changed")
		require.Empty(k, k.rows())
	})
}
