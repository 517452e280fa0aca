//go:build testhooks

package order

import (
	"database/sql"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/testcluster"
)

// slowly keeps a write from taking a ticket while an import comes and goes.
const slowly = " AND SLEEP(10) = 0"

func runUnhurried(t *testing.T, body func(*fixture)) {
	runWith(t, nil, func(f *fixture) {
		f.exec("SET GLOBAL bulk_rate_limit = DEFAULT", "ALTER TABLE t ADD UNIQUE by_code (code)")
		body(f)
	})
}

func (f *fixture) skip(firstID, rows int) {
	f.t.Helper()
	f.exec("IMPORT INTO t FROM " + f.file(firstID, rows) + " WITH on_duplicate = 'skip', reload")
}

// skipByCode runs as a transaction, since a job settles only the primary key. The code is that of row 1.
func (f *fixture) skipByCode() {
	f.t.Helper()
	f.exec("LOAD DATA LOCAL INFILE " + f.reader("by-code", strings.NewReader("-1\t1\t9e3779b97f4a7c15\n")) + " IGNORE INTO TABLE t")
}

func (f *fixture) requireRefused(err error) {
	f.t.Helper()
	require.Equal(f.t, 1213, testcluster.ErrorCode(err), err)
	require.ErrorContains(f.t, err, "may have skipped")
	require.Len(f.t, f.rows("SELECT id FROM t WHERE id BETWEEN 0 AND 99999 AND night = 1"), nightRows)
}

func TestATransactionFreesNoKeyThatALaterImportHasSkipped(t *testing.T) {
	few, all, byCode := func(f *fixture) { f.skip(0, 3) }, func(f *fixture) { f.skip(0, nightRows/2) }, (*fixture).skipByCode
	for name, c := range map[string]struct {
		write   string
		skip    func(*fixture)
		refused bool
	}{
		"its row":                 {"DELETE FROM t WHERE id = 1", few, true},
		"another row":             {"DELETE FROM t WHERE id = 5", few, false},
		"one of too many to list": {"DELETE FROM t WHERE id = 1", all, true},
		"beyond too many to list": {"DELETE FROM t WHERE id = 11000", all, false},
		"a moved row":             {"UPDATE t SET id = -5 WHERE id = 1", few, true},
		"a changed row":           {"UPDATE t SET night = 2, code = 'new' WHERE id = 1", few, false},
		"by its unique key":       {"DELETE FROM t WHERE id = 1", byCode, true},
		"a changed unique key":    {"UPDATE t SET code = 'new' WHERE id = 1", byCode, true},
		"a kept unique key":       {"UPDATE t SET id = -5 WHERE id = 1", byCode, false},
	} {
		t.Run(name, func(t *testing.T) {
			runUnhurried(t, func(f *fixture) {
				write := f.send(c.write + slowly)
				c.skip(f)
				require.Empty(f.t, write)
				if c.refused {
					f.requireRefused(<-write)
				} else {
					f.await(write)
				}
			})
		})
	}
}

func TestAJobFreesNoKeyThatWasSkippedBeforeItHadItsTicket(t *testing.T) {
	few, all, byCode := func(f *fixture) { f.skip(0, 3) }, func(f *fixture) { f.skip(0, nightRows/2) }, (*fixture).skipByCode
	for name, c := range map[string]struct {
		write   string
		skip    func(*fixture)
		refused bool
	}{
		"its rows":                {"DELETE FROM t WHERE night = 1", few, true},
		"other rows":              {"DELETE FROM t WHERE id + 0 > 2", few, false},
		"too many to list":        {"DELETE FROM t WHERE id > 100", all, true},
		"beyond too many to list": {"DELETE FROM t WHERE id > 11000", all, false},
		"moved rows":              {"UPDATE t SET id = id + 100000 WHERE id < 100", few, true},
		"changed rows":            {"UPDATE t SET night = 2 WHERE id < 100", all, false},
		"changed unique keys":     {"UPDATE t SET code = id WHERE id < 100", byCode, true},
		"other unique keys":       {"UPDATE t SET code = id WHERE id < 100", few, false},
	} {
		for way, hooks := range map[string][]string{"workers": {"write-as-job", "delete-as-job"}, "diverted": {"divert-writes"}} {
			t.Run(name+", "+way, func(t *testing.T) {
				runUnhurried(t, func(f *fixture) {
					for _, hook := range hooks {
						testhook.Set(hook)
					}
					goOn := testhook.Set(map[string]string{"workers": "after-line", "diverted": "after-diversion"}[way])
					write := f.send(c.write)
					c.skip(f)
					require.Empty(f.t, write)
					goOn()
					if c.refused {
						f.requireRefused(<-write)
					} else {
						f.await(write)
					}
				})
			})
		}
	}
}

func TestAnExplicitTransactionGoesByTheLineOfEachStatement(t *testing.T) {
	runUnhurried(t, func(f *fixture) {
		around := func(before, after int) error {
			tx, err := f.db.BeginTx(f.t.Context(), &sql.TxOptions{Isolation: sql.LevelReadCommitted})
			require.NoError(f.t, err)
			_, err = tx.Exec("DELETE FROM t WHERE id = ?", before)
			require.NoError(f.t, err)
			f.skip(0, 3)
			_, err = tx.Exec("DELETE FROM t WHERE id = ?", after)
			require.NoError(f.t, err)
			return tx.Commit()
		}
		f.requireRefused(around(1, 5))
		require.NoError(f.t, around(5, 1))
	})
}

func TestALoadThatRunsAsATransactionSkipsNoRowThatHasGoneMeanwhile(t *testing.T) {
	runUnhurried(t, func(f *fixture) {
		deletion := f.send("DELETE FROM t WHERE id = 1" + slowly)
		time.AfterFunc(20*time.Second, testhook.Set("before-noting-skips"))
		f.skipByCode()
		f.await(deletion)
		require.Len(f.t, f.rows("SELECT id FROM t WHERE id = -1"), 1)
	})
}

func TestARemovalThatIsSentAgainGoesAheadOfAFeedThatRepeatsItself(t *testing.T) {
	runUnhurried(t, func(f *fixture) {
		const removal = "DELETE FROM t WHERE id = 1" + slowly
		first := f.send(removal)
		f.skip(0, 3)
		f.requireRefused(<-first)
		again := f.send(removal)
		f.skip(0, 3)
		f.await(again)
		require.Len(f.t, f.rows("SELECT id FROM t WHERE id = 1"), 1)
	})
}

func TestWhatWasSkippedOutlastsARewrite(t *testing.T) {
	runUnhurried(t, func(f *fixture) {
		deletion := f.send("DELETE FROM t WHERE id = 1 AND SLEEP(30) = 0")
		f.skip(0, 3)
		f.exec("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (id, night)")
		require.Empty(f.t, deletion)
		f.requireRefused(<-deletion)
	})
}

func TestABackfillOfUniqueValuesAndALoadThatSkipsByThemGoInOrder(t *testing.T) {
	runUnhurried(t, func(f *fixture) {
		const backfill = "UPDATE t SET code = CONCAT(code, '+')"
		testhook.Set("write-as-job")
		testhook.Set("backfill-any-rows")
		goOn := testhook.Set("after-line")
		unqueued := f.send(backfill)
		f.skipByCode()
		goOn()
		f.requireRefused(<-unqueued)

		goOn = testhook.Set("after-rewrite-copy")
		queued := f.send(backfill + " WHERE id >= 0")
		time.AfterFunc(10*time.Second, goOn)
		f.skipByCode()
		f.await(queued)
		require.Len(f.t, f.rows("SELECT id FROM t WHERE id = -1"), 1)
	})
}
