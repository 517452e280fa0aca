//go:build testhooks

package virtual

import (
	"context"
	"database/sql/driver"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// leaves is the check of a known bug that gives t the wrong rows.
func (k *ticking) leaves(wrong string) func() error {
	return func() error {
		if rows := k.rows(); rows != wrong {
			k.Log("the rows are", rows)
			return nil
		}
		return fmt.Errorf("the rows are %s", wrong)
	}
}

func TestACorrectionWhoseNodeStallsBrieflySparesALaterBatch(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,a,5", "")
		correction := k.batch("9,fix,5", "replace_where = 'n = 5'")
		require.NoError(k, k.sendThrough(k.pauseFirst, 4*moment, correction, k.batch("2,b,5", "")))
		require.Equal(k, "2,b,5 9,fix,5", k.rows())
	})
}

// beforeElection is sendThrough for a meta that fails just after the later statement has come.
func (k *ticking) beforeElection(fault func(), text, later string) error {
	return k.sendThrough(func() {
		fault()
		time.AfterFunc(4*moment, func() {
			k.Meta.Kill()
			k.Meta.Start()
		})
	}, 5*time.Second, text, later)
}

func TestADeleteThatIsPausedJustBeforeAnElectionSparesALaterBatch(t *testing.T) {
	onBothPaths(t, func(k *ticking) {
		k.load("1,a,5", "")
		err := k.beforeElection(k.pauseFirst, "DELETE FROM t WHERE n = 5", k.batch("2,b,5", ""))
		if err == nil { // it ended before the batch did
			require.Equal(k, "2,b,5", k.rows())
		} else {
			require.ErrorContains(k, err, "sent after")
			require.Equal(k, "1,a,5 2,b,5", k.rows())
		}
	})
}

// cutAfterAMoment leaves a second in which the meta saves no other.
func (k *ticking) cutAfterAMoment() {
	time.Sleep(5 * time.Second)
	execute(k.T, k.db, "INSERT INTO t VALUES (1, 'a', 5)")
	k.Cut(k.Nodes[0], k.Meta)
}

func TestACorrectionThatIsCutOffJustBeforeAnElectionSparesALaterImport(t *testing.T) {
	for name, later := range map[string]func(*ticking) string{
		"under way": func(k *ticking) string { return k.slowBatch("1,new,5", replacing, time.Second) },
		"quicker":   func(k *ticking) string { return k.slowBatch("1,new,5", replacing, 4*moment) },
		"upload":    func(k *ticking) string { return k.loadData("1,new,5", "REPLACE") },
	} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				if err := k.beforeElection(k.cutAfterAMoment, k.batch("1,old,5", replacing), later(k)); err != nil {
					require.ErrorContains(k, err, "sent after")
				}
				require.Equal(k, "1,new,5", k.rows())
			}, "always-group")
		})
	}
}

func TestABatchUnderWayStaysBehindACorrectionThatWasCutOffUntilAnElection(t *testing.T) {
	withHooks(t, func(k *ticking) {
		text, laterText := k.batch("1,old,5", replacing), k.slowBatch("1,new,5", replacing, 3*time.Second)
		k.cutAfterAMoment()
		correction := k.run(text)
		time.Sleep(moment)
		later := k.send(1, laterText)
		k.Meta.Kill()
		k.Meta.Start()
		k.Heal()
		require.NoError(k, <-correction)
		k.succeeds(later)
		require.Equal(k, "1,new,5", k.rows())
	}, "always-group")
}

func TestAnElectionRefusesNeitherABatchUnderWayNorACorrectionThatWaitsForIt(t *testing.T) {
	withHooks(t, func(k *ticking) {
		earlier := k.send(1, k.slowBatch("1,old,5 2,b,5", replacing, 3*time.Second))
		k.Meta.Kill()
		correction := k.send(0, k.batch("1,new,5", replacing))
		time.Sleep(moment)
		k.Meta.Start()
		k.succeeds(correction)
		k.succeeds(earlier)
		require.Equal(k, "1,new,5 2,b,5", k.rows())
	}, "always-group")
}

func TestAnUploadInABusyNodesLineSparesALaterBatch(t *testing.T) {
	withFewTurns(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE other LIKE t")
		k.WriteFile("slow/rows.csv", "id\n1\n")
		k.StallObjects("slow", false, 3*time.Second)
		k.send(0, "IMPORT INTO other FROM 's3://files/slow/rows.csv'")
		pipe("1\tearly\t5\n")
		upload := k.run("LOAD DATA LOCAL INFILE 'Reader::pipe' REPLACE INTO TABLE t")
		time.Sleep(moment)
		k.succeeds(k.send(1, k.batch("1,late,5", replacing)))
		require.NoError(k, <-upload)
		require.Equal(k, "1,late,5", k.rows())
	})
}

// occupy keeps the first node's only turn for batches for a while.
func (k *ticking) occupy() {
	execute(k.T, k.db, "CREATE TABLE busy LIKE t")
	k.WriteFile("slow/rows.csv", "id\n1\n")
	k.StallObjects("slow", false, time.Second)
	k.send(0, "IMPORT INTO busy FROM 's3://files/slow/rows.csv'")
}

// sendAndImport gives the outcome of a SEND and its import, on one connection to the first node.
func (k *ticking) sendAndImport(rows, options string) <-chan error {
	mysql.RegisterReaderHandler("sent", func() io.Reader { return strings.NewReader("id,code,n\n" + rows + "\n") })
	session, err := k.db.Conn(k.Context())
	require.NoError(k, err)
	ended := make(chan error, 1)
	go func() {
		defer session.Close()
		_, err := session.ExecContext(k.Context(), "SEND LOCAL INFILE 'Reader::sent' AS 'sent.csv' FOR TABLE t")
		if err == nil {
			_, err = session.ExecContext(k.Context(), "IMPORT INTO t FROM 'local://sent.csv' WITH "+options)
		}
		ended <- err
	}()
	time.Sleep(moment)
	return ended
}

func TestASendInABusyNodesLineSparesALaterBatch(t *testing.T) {
	for _, options := range []string{replacing, replacing + ", replace_where = 'n = 5'"} {
		t.Run(options, func(t *testing.T) {
			withFewTurns(t, func(k *ticking) {
				k.occupy()
				ended := k.sendAndImport("1,early,5", options)
				k.succeeds(k.send(1, k.batch("1,late,5", replacing)))
				require.NoError(k, <-ended)
				require.Equal(k, "1,late,5", k.rows())
			})
		})
	}
}

func TestALaterReplacementWaitsForEveryKindOfImportInABusyNodesLine(t *testing.T) {
	for name, start := range map[string]func(*ticking) <-chan error{
		"load data": func(k *ticking) <-chan error { return k.run(k.loadData("1,a,5", "")) },
		"send":      func(k *ticking) <-chan error { return k.sendAndImport("1,a,5", "reload") },
		"copy":      func(k *ticking) <-chan error { return k.run("IMPORT INTO t FROM TABLE staging") },
		"joint": func(k *ticking) <-chan error {
			return k.run(strings.Replace(k.batch("3,c,5", ""), "INTO t", "INTO staging", 1) + strings.Replace(k.batch("1,a,5", ""), "IMPORT", " ALSO", 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFewTurns(t, func(k *ticking) {
				execute(k.T, k.db, "CREATE TABLE staging LIKE t", "INSERT INTO staging VALUES (1, 'a', 5)")
				k.occupy()
				earlier := start(k)
				time.Sleep(moment)
				k.succeeds(k.follow("replace_where = 'n = 5'"))
				require.NoError(k, <-earlier)
				require.Equal(k, "11,x,5", k.rows())
			})
		})
	}
}

// splitLaterRow imports a row, and has a transaction change that and add another.
func (k *ticking) splitLaterRow(added string) {
	k.succeeds(k.send(1, k.batch("2,whole,5", "")))
	clerk := k.Nodes[1].DB("d")
	clerk.SetMaxOpenConns(1)
	execute(k.T, clerk, "BEGIN", "UPDATE t SET code = 'part' WHERE id = 2", "INSERT INTO t VALUES "+added, "COMMIT")
}

func TestASmallDeleteThatRunsAgainTakesNoHalfOfATransaction(t *testing.T) {
	for name, c := range map[string]struct {
		where, added, want string
		isRefused, elects  bool
	}{
		"by an index":         {"n = 5", "(3, 'rest', 5)", "1,changed,5 2,part,5 3,rest,5", true, false},
		"by a scan":           {"n + 0 = 5", "(3, 'rest', 5)", "1,changed,5 2,part,5 3,rest,5", true, false},
		"after an election":   {"n = 5", "(3, 'rest', 5)", "1,changed,5 2,part,5 3,rest,5", true, true},
		"of none of its rows": {"n = 5", "(3, 'rest', 6)", "2,part,5 3,rest,6", false, false},
		"of no later row":     {"id IN (1, 3)", "(3, 'rest', 5)", "2,part,5", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("1,a,5", "")
				release := testhook.Set("before-prewrite")
				deletion := k.run("DELETE FROM t WHERE " + c.where)
				time.Sleep(moment)
				testhook.LetOthersPass("before-prewrite")
				execute(k.T, k.db, "UPDATE t SET code = 'changed' WHERE id = 1") // so the first try loses
				if k.splitLaterRow(c.added); c.elects {
					k.Meta.Kill()
					k.Meta.Start()
				}
				if release(); c.isRefused {
					require.ErrorContains(k, <-deletion, "together with a row of an import")
				} else {
					require.NoError(k, <-deletion)
				}
				require.Equal(k, c.want, k.rows())
			})
		})
	}
}

// deleteBesideSplit has splitLaterRow come while a DELETE's node is paused.
func (k *ticking) deleteBesideSplit() error {
	return k.sendThrough(func() {
		k.pauseFirst()
		time.AfterFunc(2*moment, func() { k.splitLaterRow("(3, 'rest', 5)") })
	}, 12*time.Second, "DELETE FROM t WHERE n = 5", "SELECT 1")
}

func TestADeleteOnAPausedNodeTakesNoHalfOfATransaction(t *testing.T) {
	for _, hook := range []string{"no-hook", "delete-as-job", "divert-writes"} {
		t.Run(hook, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				require.ErrorContains(k, k.deleteBesideSplit(), "together with a row of an import")
				require.Equal(k, "2,part,5 3,rest,5", k.rows())
			}, hook)
		})
	}
}

func TestAReplacingCopyAndALaterCopyStoreTheirSourceOnce(t *testing.T) {
	withHooks(t, func(k *ticking) {
		execute(k.T, k.db, "CREATE TABLE staging (n INT)", "DROP TABLE t", "CREATE TABLE t (id INT, code VARCHAR(8), n INT)")
		k.WriteFile("night.csv", "n\n5\n")
		execute(k.T, k.db, "IMPORT INTO staging FROM 'file://night.csv'")
		earlier := k.send(0, k.slowBatch("9,z,9", "replace_where = 'n = 9'", 5*time.Second))
		const copying = "IMPORT INTO t SET id = 1 FROM TABLE staging"
		replacement := k.send(1, copying+" WITH replace_where = 'n = 5'")
		later := k.send(2, copying)
		k.allSucceed([]outcome{earlier, later})
		k.fails(replacement, "reload")
		require.Equal(k, "1,5 9,z,9", k.rows())
	})
}

func TestANightAtACutOffNodeDoesNotLandBesideItsReplacement(t *testing.T) {
	withHooks(t, func(k *ticking) {
		session, err := k.db.Conn(k.Context())
		require.NoError(k, err)
		for _, other := range append(slices.Clone(k.Nodes[1:]), k.Meta) {
			k.Cut(k.Nodes[0], other)
		}
		night := make(chan error)
		go func() {
			_, err := session.ExecContext(k.Context(), k.batch("1,first,5", ""))
			night <- err
		}()
		time.Sleep(2 * time.Second)
		k.succeeds(k.send(1, k.batch("2,second,5", "replace_where = 'n = 5'")))
		k.Heal()
		require.ErrorContains(k, <-night, "gone ahead")
		require.Equal(k, "2,second,5", k.rows())
	})
}

func TestADeleteOnAPausedNodeSparesALaterBatchIfItsClientSendsMore(t *testing.T) {
	withHooks(t, func(k *ticking) {
		k.load("1,a,5", "")
		var socket net.Conn
		config := k.Nodes[0].clientConfig("root", k.password, "d")
		dial := config.DialFunc
		config.DialFunc = func(ctx context.Context, network, addr string) (_ net.Conn, err error) {
			socket, err = dial(ctx, network, addr)
			return socket, err
		}
		connector, err := mysql.NewConnector(config)
		require.NoError(k, err)
		session, err := connector.Connect(k.Context())
		require.NoError(k, err)
		defer session.Close()
		time.Sleep(2 * time.Second)
		k.pauseFirst()
		ended := make(chan error)
		go func() {
			_, err := session.(driver.ExecerContext).ExecContext(k.Context(), "DELETE FROM t WHERE n = 5", nil)
			ended <- err
		}()
		time.Sleep(2 * time.Second)
		later := k.send(1, k.batch("2,b,5", ""))
		time.Sleep(8 * time.Second)
		_, err = socket.Write([]byte{23}) // the first byte of another TLS record
		require.NoError(k, err)
		time.Sleep(moment)
		k.Heal()
		k.succeeds(later)
		require.ErrorContains(k, <-ended, "sent after")
		require.Equal(k, "1,a,5 2,b,5", k.rows())
	})
}
