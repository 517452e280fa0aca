//go:build testhooks

package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

func withFewTurns(t *testing.T, play func(k *ticking)) {
	defer testhook.Set("few-turns")() // only the child has a cluster
	Test(t, Config{}, func(t *testing.T, c *Cluster) {
		execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT PRIMARY KEY, code VARCHAR(8) UNIQUE, n INT)")
		play(&ticking{Cluster: c, T: t, db: c.Nodes[0].DB("d")})
	})
}

func TestAWriteInABusyNodesLineSparesALaterBatch(t *testing.T) {
	for statement, want := range map[string]string{
		"DELETE FROM t WHERE n = 5":      "2,b,5",
		"UPDATE t SET n = 6 WHERE n = 5": "1,a,6 2,b,5",
	} {
		t.Run(statement, func(t *testing.T) {
			withFewTurns(t, func(k *ticking) {
				k.load("1,a,5", "")
				for range 2 {
					k.send(0, "SELECT SLEEP(1) FROM t")
				}
				waiting := k.send(0, statement)
				k.succeeds(k.send(1, k.batch("2,b,5", "")))
				k.succeeds(waiting)
				require.Equal(k, want, k.rows())
			})
		})
	}
}

func TestACorrectionInABusyNodesLineSparesALaterBatch(t *testing.T) {
	for _, option := range []string{replacing, "on_duplicate = 'update'", "replace_where = 'n = 5', " + replacing} {
		t.Run(option, func(t *testing.T) {
			withFewTurns(t, func(k *ticking) {
				execute(k.T, k.db, "CREATE TABLE other LIKE t")
				k.WriteFile("slow/rows.csv", "id\n1\n")
				k.StallObjects("slow", false, time.Second)
				k.send(0, "IMPORT INTO other FROM 's3://files/slow/rows.csv'")
				waiting := k.send(0, k.batch("1,early,5", option))
				k.succeeds(k.send(1, k.batch("1,late,5", replacing)))
				k.succeeds(waiting)
				require.Equal(k, "1,late,5", k.rows())
			})
		})
	}
}

func TestAnImportInABusyNodesLineIsRefusedOnceATruncateHasPassed(t *testing.T) {
	for _, options := range []string{"detached", replacing + ", detached"} {
		t.Run(options, func(t *testing.T) {
			withFewTurns(t, func(k *ticking) {
				execute(k.T, k.db, "CREATE TABLE other LIKE t")
				k.WriteFile("slow/rows.csv", "id\n1\n")
				k.StallObjects("slow", false, time.Second)
				k.send(0, "IMPORT INTO other FROM 's3://files/slow/rows.csv'")
				waiting := k.send(0, k.batch("1,early,5", options))
				execute(k.T, k.db, "TRUNCATE t")
				k.fails(waiting, "a later TRUNCATE")
				require.Empty(k, k.rows())
			})
		})
	}
}

func TestAWriteWhoseLineComesLateTakesNoRowOfTheMeantime(t *testing.T) {
	update := func(*ticking) string { return "UPDATE t SET n = 6 WHERE n = 5" }
	deletion := func(*ticking) string { return "DELETE FROM t WHERE n = 5" }
	writes := map[string]struct {
		statement func(*ticking) string
		want      string
		hooks     []string
	}{
		"transaction":   {deletion, "2,b,5", nil},
		"job":           {deletion, "2,b,5", []string{"delete-as-job"}},
		"diverted":      {deletion, "2,b,5", []string{"divert-writes"}},
		"update":        {update, "1,a,6 2,b,5", nil},
		"update's job":  {update, "1,a,6 2,b,5", []string{"write-as-job"}},
		"replace_where": {func(k *ticking) string { return k.batch("9,fix,5", "replace_where = 'n = 5'") }, "2,b,5 9,fix,5", nil},
		"on_duplicate":  {func(k *ticking) string { return k.batch("1,fix,5 2,old,5", replacing) }, "1,fix,5 2,b,5", nil},
		"in a tick":     {func(k *ticking) string { return k.batch("1,fix,5 2,old,5", replacing) }, "1,fix,5 2,b,5", []string{"always-group"}},
	}
	faults := map[string]func(*ticking){
		"cut":   func(k *ticking) { k.Cut(k.Nodes[0], k.Meta) },
		"pause": func(k *ticking) { k.Pause(k.Nodes[0]) },
	}
	for name, write := range writes {
		for faultName, fault := range faults {
			for _, lasts := range []time.Duration{3 * moment, 10 * time.Second} {
				t.Run(fmt.Sprint(name, " ", faultName, " ", lasts), func(t *testing.T) {
					withHooks(t, func(k *ticking) {
						k.load("1,a,5", "")
						require.NoError(k, k.sendThrough(func() { fault(k) }, lasts, write.statement(k), k.batch("2,b,5", replacing)))
						require.Equal(k, write.want, k.rows())
					}, write.hooks...)
				})
			}
		}
	}
}

// Its node has not heard of that import, but the meta knows when it came.
func TestALateWriteTakesTheRowsOfAnImportThatHadReturned(t *testing.T) {
	for text, want := range map[string]string{"DELETE FROM t WHERE n = 5": "", "TRUNCATE t": "", "UPDATE t SET n = 6": "1,a,6"} {
		t.Run(text, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				loadDuringPause := func() {
					k.pauseFirst()
					k.succeeds(k.send(1, k.batch("1,a,5", "")))
				}
				require.NoError(k, k.sendThrough(loadDuringPause, time.Second, text, "SELECT 1"))
				require.Equal(k, want, k.rows())
			})
		})
	}
}

func TestAWriteFromBeforeAnElectionIsRefusedAtARowOfTheMeantime(t *testing.T) {
	for name, text := range map[string]func(*ticking) string{
		"delete":     func(*ticking) string { return "DELETE FROM t WHERE n = 5" },
		"correction": func(k *ticking) string { return k.batch("2,old,5", replacing) },
	} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("1,a,5", "")
				pauseAndElect := func() {
					k.pauseFirst()
					time.AfterFunc(5*time.Second, func() {
						k.Meta.Kill()
						k.Meta.Start()
					})
				}
				require.ErrorContains(k, k.sendThrough(pauseAndElect, 12*time.Second, text(k), k.batch("2,b,5", "")), "sent after")
				require.Equal(k, "1,a,5 2,b,5", k.rows())
			})
		})
	}
}
