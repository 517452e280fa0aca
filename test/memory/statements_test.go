//go:build linux

package memory

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

func TestLongValuesAreCounted(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	w.dbs[0].SetMaxOpenConns(1)
	knownbug.Open(t, "long-values-take-any-memory", func() error {
		for i := range 120 {
			_, _ = w.dbs[0].ExecContext(w.ctx, fmt.Sprintf("SET @v%d = REPEAT('x', 4000000)", i)) // a refusal would do
		}
		if w.peak() > 256 {
			return fmt.Errorf("a node took %.0f MiB", w.peak())
		}
		return nil
	})
}

func TestASmallQueryWaitsForASlowOne(t *testing.T) {
	t.Parallel()
	w := startWith(t, 256, 1, 4)
	w.fillShort(100_000)
	go func() {
		_, _ = w.dbs[0].ExecContext(w.ctx, "SELECT MAX(r + IF(r = 5, SLEEP(120), 0)) FROM (SELECT s, ROW_NUMBER() OVER (ORDER BY s) r FROM t) x")
	}()
	knownbug.Open(t, "small-query-is-turned-away-behind-a-slow-one", func() (err error) {
		for began := time.Now(); err == nil && time.Since(began) < time.Minute; time.Sleep(time.Second) {
			tx, beginErr := w.dbs[0].BeginTx(w.ctx, nil)
			require.NoError(t, beginErr)
			_, err = tx.ExecContext(w.ctx, "SELECT * FROM t WHERE id < 1000 ORDER BY n")
			require.NoError(t, tx.Rollback())
		}
		return err
	})
}

// mysqldump writes INSERTs of 1 MB.
func TestADumpsInsertOfShortRowsFits(t *testing.T) {
	w := startWith(t, 256, 1, 4)
	w.do("CREATE TABLE ids (id INT PRIMARY KEY)")
	insert := []byte("INSERT INTO ids VALUES (0)")
	for id := 1; len(insert) < 1_000_000; id++ {
		insert = fmt.Appendf(insert, ",(%d)", id)
	}
	knownbug.Open(t, "dump-does-not-restore-on-the-cluster-that-made-it", func() error {
		_, err := w.dbs[0].ExecContext(w.ctx, string(insert))
		return err
	})
}
