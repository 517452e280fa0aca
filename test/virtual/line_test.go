//go:build testhooks

package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPreparedSchemaChangeWaitsInNoLine(t *testing.T) {
	withFewTurns(t, func(k *ticking) {
		k.load("1,a,5", "")
		execute(k.T, k.db, "CREATE TABLE other LIKE t")
		conn, err := k.db.Conn(k.Context())
		require.NoError(k, err)
		defer conn.Close()
		run := func(statement string) time.Duration {
			began := time.Now()
			_, err := conn.ExecContext(k.Context(), statement)
			require.NoError(k, err)
			return time.Since(began)
		}
		run("PREPARE Widen FROM 'ALTER TABLE other ADD COLUMN note TEXT'")
		run("PREPARE rows_of FROM 'SELECT * FROM t'")
		for range 2 {
			k.send(0, "SELECT SLEEP(3) FROM t")
		}
		require.Less(k, run("EXECUTE /* it moves no rows */ `WIDEN`"), 3*moment)
		require.Greater(k, run("EXECUTE rows_of"), 3*moment)
	})
}

func TestAnImportInLineHoldsUpRemovalsOnlyIfItIsAllowed(t *testing.T) {
	for grant, holdsUp := range map[string]bool{"SELECT": false, "INSERT, LOCK TABLES": true} {
		t.Run(grant, func(t *testing.T) {
			withFewTurns(t, func(k *ticking) {
				execute(k.T, k.db, "CREATE TABLE other LIKE t", "CREATE USER partner IDENTIFIED BY 'an-invented-password'",
					"GRANT FILE ON *.* TO partner", "GRANT "+grant+" ON d.* TO partner")
				k.WriteFile("slow/rows.csv", "id\n1\n")
				k.StallObjects("slow", false, 2*time.Second)
				k.send(0, "IMPORT INTO other FROM 's3://files/slow/rows.csv'")
				waiting := k.sendOn(k.Nodes[0].DBAs("partner", "an-invented-password", "d"), k.batch("1,early,5", ""))
				began := time.Now()
				k.succeeds(k.send(1, k.batch("2,late,5", "replace_where = 'n = 5'")))
				require.Equal(k, holdsUp, time.Since(began) > time.Second)
				_, err := waiting()
				require.Equal(k, holdsUp, err == nil, err)
				require.Equal(k, "2,late,5", k.rows())
			})
		})
	}
}
