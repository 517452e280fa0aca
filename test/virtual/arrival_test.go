//go:build testhooks

package virtual

import (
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
	deletion := func(*ticking) string { return "DELETE FROM t WHERE n = 5" }
	writes := map[string]struct {
		statement func(*ticking) string
		hooks     []string
	}{
		"transaction":   {statement: deletion},
		"job":           {deletion, []string{"delete-as-job"}},
		"replace_where": {statement: func(k *ticking) string { return k.batch("9,fix,5", "replace_where = 'n = 5'") }},
		"on_duplicate":  {statement: func(k *ticking) string { return k.batch("2,fix,5", replacing) }},
	}
	faults := map[string]func(*ticking){
		"cut":   func(k *ticking) { k.Cut(k.Nodes[0], k.Meta) },
		"pause": func(k *ticking) { k.Pause(k.Nodes[0]) },
	}
	for name, write := range writes {
		for faultName, fault := range faults {
			t.Run(name+" "+faultName, func(t *testing.T) {
				withHooks(t, func(k *ticking) {
					k.load("1,a,5", "")
					session, err := k.db.Conn(k.Context())
					require.NoError(k, err)
					fault(k)
					written := make(chan error)
					go func() {
						_, err := session.ExecContext(k.Context(), write.statement(k))
						written <- err
					}()
					time.Sleep(moment)
					later := k.send(1, k.batch("2,b,5", ""))
					time.Sleep(10 * time.Second)
					k.Heal()
					k.succeeds(later)
					require.ErrorContains(k, <-written, "sent after")
					require.Equal(k, "1,a,5 2,b,5", k.rows())
				}, write.hooks...)
			})
		}
	}
}
