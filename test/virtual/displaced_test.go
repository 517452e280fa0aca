//go:build testhooks

package virtual

import (
	"io"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// These tests have rows that take the place of others while an earlier statement is under way.

func TestAnUndoTakesNoRowThatASmallLoadDataHasLeftOut(t *testing.T) {
	withHooks(t, func(k *ticking) {
		execute(k.T, k.db, "INSERT INTO t VALUES (9, 'taken', 9)")
		file, rest := io.Pipe()
		mysql.RegisterReaderHandler("slow", func() io.Reader { return file })
		upload := k.run("LOAD DATA LOCAL INFILE 'Reader::slow' REPLACE INTO TABLE t")
		later, unrelated := k.load("1,late,5", ""), k.load("3,c,5", "")
		_, err := io.WriteString(rest, "1\tearly\t5\n2\ttaken\t5\n") // whose unique value only a transaction settles
		require.NoError(k, err)
		require.NoError(k, rest.Close())
		require.NoError(k, <-upload)
		k.fails(k.undo(later), "a LOAD DATA that counts as earlier")
		k.succeeds(k.undo(unrelated))
		require.Equal(k, "1,late,5 2,taken,5", k.rows())
	})
}

// orphansGo is a DELETE whose first try loses, once something has happened meanwhile. Each row's n names its parent.
func (k *ticking) orphansGo(meanwhile func()) error {
	k.load("1,a,1 2,b,7 3,c,8", "")
	release := testhook.Set("before-prewrite")
	deletion := k.run("DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM (SELECT id FROM t) AS p WHERE p.id = t.n)")
	testhook.LetOthersPass("before-prewrite")
	execute(k.T, k.db, "UPDATE t SET code = 'changed' WHERE id = 2")
	meanwhile()
	release()
	return <-deletion
}

func TestADeleteTakesNoChildOfAParentThatHasComeAndBeenCorrected(t *testing.T) {
	corrections := map[string]func(*ticking) string{
		"import": func(k *ticking) string { return k.batch("10,fixed,1", replacing) },
		"where":  func(k *ticking) string { return k.batch("10,fixed,1", "replace_where = 'id = 10'") },
		"upload": func(k *ticking) string { return k.loadData("10,fixed,1 12,a,1", "REPLACE") },
	}
	for name, correction := range corrections {
		for _, hook := range []string{"none", "always-group", "distribute-all"} {
			t.Run(name+" "+hook, func(t *testing.T) {
				withHooks(t, func(k *ticking) {
					err := k.orphansGo(func() {
						execute(k.T, k.db, "INSERT INTO t VALUES (10, 'parent', 1), (11, 'child', 10)", correction(k))
					})
					require.ErrorContains(k, err, "sent after")
					require.Contains(k, k.rows(), "11,child,10")
				}, hook)
			})
		}
	}
}

func TestADeleteWithASubqueryIsNotRefusedForTheNewRowsOfACorrection(t *testing.T) {
	for _, hook := range []string{"none", "always-group", "distribute-all"} {
		t.Run(hook, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				require.NoError(k, k.orphansGo(func() {
					k.load("1,fixed,1 7,new,1", replacing)
					k.load("8,newer,1", "")
				}))
				require.Equal(k, "1,fixed,1 7,new,1 8,newer,1", k.rows())
			}, hook)
		})
	}
}

// An upload holds no table, so it counts as sent after the statement that passes it.
func TestALoadDataThatWaitsForItsTickIsWholeAfterALaterStatementTakesItsTable(t *testing.T) {
	for _, taker := range takers {
		t.Run(taker, func(t *testing.T) {
			withTicks(t, func(k *ticking) {
				execute(k.T, k.db, "CREATE TABLE fresh LIKE t", "INSERT INTO t VALUES (1, 'old', 1)")
				release := testhook.Set("before-group")
				upload := k.run(k.loadData("1,a,5 2,b,5", "IGNORE"))
				k.succeeds(k.send(1, taker))
				release()
				require.NoError(k, <-upload)
				require.Equal(k, "1,a,5 2,b,5", k.rows())
			})
		})
	}
}
