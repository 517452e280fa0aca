//go:build testhooks

package virtual

import (
	"database/sql"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// These tests hold a statement up between its client and its place.

// loadData sends rows as batch takes them.
func (k *ticking) loadData(rows, mode string) string {
	name := fmt.Sprint("rows", k.files.Add(1))
	mysql.RegisterReaderHandler(name, func() io.Reader { return strings.NewReader(strings.ReplaceAll(rows, " ", "\n") + "\n") })
	return fmt.Sprintf("LOAD DATA LOCAL INFILE 'Reader::%s' %s INTO TABLE t FIELDS TERMINATED BY ','", name, mode)
}

// sendThrough sends a text to the first node just after a fault has begun, and a later statement to another.
// The fault lasts for some time in all. It returns the text's error.
func (k *ticking) sendThrough(fault func(), lasts time.Duration, text, later string) error {
	config := k.Nodes[0].clientConfig("root", k.password, "d")
	config.MultiStatements = true
	connector, err := mysql.NewConnector(config)
	require.NoError(k, err)
	db := sql.OpenDB(connector)
	defer db.Close()
	session, err := db.Conn(k.Context())
	require.NoError(k, err)
	defer session.Close()
	time.Sleep(2 * time.Second)
	fault()
	ends, ran := time.Now().Add(lasts), make(chan error)
	go func() {
		_, err := session.ExecContext(k.Context(), text)
		ran <- err
	}()
	time.Sleep(moment)
	confirmed := k.send(1, later)
	time.Sleep(time.Until(ends))
	k.Heal()
	k.succeeds(confirmed)
	return <-ran
}

func (k *ticking) pauseFirst() { k.Pause(k.Nodes[0]) }

func TestNoStatementOnAPausedNodeTakesALaterBatch(t *testing.T) {
	for name, text := range map[string]string{
		"truncate":    "TRUNCATE t",
		"drop":        "DROP TABLE IF EXISTS missing, t",
		"database":    "DROP DATABASE d",
		"rename":      "RENAME TABLE t TO old",
		"after begin": "BEGIN; DELETE FROM t WHERE n = 5; COMMIT",
	} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("1,a,5", "")
				require.ErrorContains(k, k.sendThrough(k.pauseFirst, 10*time.Second, text, k.batch("2,b,5", "")), "sent after")
				require.Equal(k, "1,a,5 2,b,5", k.rows())
			})
		})
	}
}

func TestStatementsOnAPausedNodeKeepTheirPlaces(t *testing.T) {
	for want, text := range map[string]func(*ticking) string{
		"2,b,5":           func(*ticking) string { return "SET @n = 5; SET @m = @n; DELETE FROM t WHERE n = @m" },
		"1,early,5 2,b,5": func(k *ticking) string { return k.loadData("1,early,5 2,old,5", "REPLACE") },
		"2,b,5 9,fix,5":   func(k *ticking) string { return k.loadData("9,fix,5", "") + " WITH replace_where = 'n = 5'" },
	} {
		t.Run(want, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("1,a,5", "")
				require.NoError(k, k.sendThrough(k.pauseFirst, 10*time.Second, text(k), k.batch("2,b,5", "")))
				require.Equal(k, want, k.rows())
			})
		})
	}
}

func TestALateStatementComesAfterAnImportOfItsOwnText(t *testing.T) {
	withHooks(t, func(k *ticking) {
		require.NoError(k, k.sendThrough(k.pauseFirst, 3*moment, k.batch("1,a,5", "")+"; DELETE FROM t WHERE n = 5", "SELECT 1"))
		require.Empty(k, k.rows())
	})
}

func TestATruncateWhoseNodeStallsBrieflyTakesNoLaterBatch(t *testing.T) {
	onBothPaths(t, func(k *ticking) {
		k.load("1,a,5", "")
		require.ErrorContains(k, k.sendThrough(k.pauseFirst, 3*moment, "TRUNCATE t", k.batch("2,b,5", "detached")), "sent after")
	})
}

func TestALaterImportThatHasNotBegunWaitsForALateTruncate(t *testing.T) {
	for _, options := range []string{"", "skip_loaded"} {
		t.Run(options, func(t *testing.T) {
			onBothPaths(t, func(k *ticking) {
				k.load("1,a,5", "")
				time.AfterFunc(4*time.Second, testhook.Set("before-group"))
				time.AfterFunc(4*time.Second, testhook.Set("before-claim"))
				require.NoError(k, k.sendThrough(k.pauseFirst, 3*moment, "TRUNCATE t", k.batch("2,b,5", options)))
				require.Equal(k, "2,b,5", k.rows())
			})
		})
	}
}

func TestALateTruncateIsNotRefusedForAnIdleTick(t *testing.T) {
	withTicks(t, func(k *ticking) {
		loadAndPause := func() {
			k.allSucceed(k.together(k.batch("1,a,5", ""), k.batch("2,b,5", "")))
			k.pauseFirst()
		}
		require.NoError(k, k.sendThrough(loadAndPause, moment, "TRUNCATE t", "SELECT 1"))
		require.Empty(k, k.rows())
	})
}

func TestAStatementThatIsJustOverASecondLateTakesNoLaterRow(t *testing.T) {
	for name, fault := range map[string]func(*ticking){"pause": (*ticking).pauseFirst, "cut": func(k *ticking) { k.Cut(k.Nodes[0], k.Meta) }} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("1,a,5", "")
				err := k.sendThrough(func() { fault(k) }, 1050*time.Millisecond, "TRUNCATE t", k.batch("2,b,5", "detached"))
				require.ErrorContains(k, err, "sent after")
			})
		})
		t.Run(name+", a transaction", func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("1,a,5", "")
				err := k.sendThrough(func() { fault(k) }, 1050*time.Millisecond, "DELETE FROM t WHERE n = 5", k.batch("2,b,5", ""))
				if err == nil { // it ended before the batch did
					require.Equal(k, "2,b,5", k.rows())
				} else {
					require.ErrorContains(k, err, "sent after")
					require.Equal(k, "1,a,5 2,b,5", k.rows())
				}
			})
		})
	}
}

func TestAPauseRefusesNothingThatNoLaterStatementConcerns(t *testing.T) {
	withHooks(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE other LIKE t")
		k.load("1,a,5", "")
		elsewhere := strings.Replace(k.batch("2,b,5", "replace_where = 'n = 5'"), "INTO t", "INTO other", 1)
		require.NoError(k, k.sendThrough(k.pauseFirst, 10*time.Second, "SET @n = 5; TRUNCATE t", elsewhere))
		require.NoError(k, k.sendThrough(k.pauseFirst, 10*time.Second, k.batch("3,c,5", ""), elsewhere))
		require.NoError(k, k.sendThrough(k.pauseFirst, 10*time.Second, k.batch("4,d,5", ""), k.batch("5,e,5", "")))
		require.Equal(k, "3,c,5 4,d,5 5,e,5", k.rows())
	})
}

func TestAStatementComesAfterTheSlowOnesOfItsOwnText(t *testing.T) {
	withHooks(t, func(k *ticking) {
		text := k.slowBatch("1,a,5", "reload", slowly) + "; DELETE FROM t WHERE n = 5"
		require.NoError(k, k.sendThrough(func() {}, 0, text, "SHOW IMPORT JOBS"))
		require.Empty(k, k.rows())
	})
}

func TestAnImportOnAPausedNodeDoesNotLandBesideItsReplacement(t *testing.T) {
	for name, night := range map[string]func(*ticking) string{
		"import":    func(k *ticking) string { return k.batch("1,wrong,5", "") },
		"load data": func(k *ticking) string { return k.loadData("1,wrong,5", "") },
	} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				err := k.sendThrough(k.pauseFirst, 10*time.Second, night(k), k.batch("2,right,5", "replace_where = 'n = 5'"))
				require.ErrorContains(k, err, "gone ahead")
				require.Equal(k, "2,right,5", k.rows())
			})
		})
	}
}

func TestALoadDataInABusyNodesLineTakesNoLaterRow(t *testing.T) {
	for _, with := range []string{"", " WITH replace_where = 'n = 5'"} {
		t.Run(with, func(t *testing.T) {
			withFewTurns(t, func(k *ticking) {
				execute(k.T, k.db, "CREATE TABLE other LIKE t")
				k.WriteFile("slow/rows.csv", "id\n1\n")
				k.StallObjects("slow", false, 5*moment)
				k.send(0, "IMPORT INTO other FROM 's3://files/slow/rows.csv'")
				waiting := k.send(0, k.loadData("1,early,5 2,b,5", "REPLACE")+with)
				k.succeeds(k.send(1, k.batch("1,late,5", replacing)))
				k.succeeds(waiting)
				require.Equal(k, "1,late,5 2,b,5", k.rows())
			})
		})
	}
}
