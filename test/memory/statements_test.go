//go:build linux

package memory

import (
	"errors"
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

func TestNoQueryIsTurnedAwayBehindASlowOne(t *testing.T) {
	t.Parallel()
	w := startWith(t, 256, 1, 4)
	w.fillShort(100_000)
	slow, large := make(chan error, 1), make(chan error, 1)
	inTransaction := func(query string) error {
		tx, err := w.dbs[0].BeginTx(w.ctx, nil)
		if err != nil {
			return err
		}
		_, err = tx.ExecContext(w.ctx, query)
		return errors.Join(err, tx.Rollback())
	}
	const numbered = " FROM (SELECT s, ROW_NUMBER() OVER (ORDER BY s) r FROM t) x"
	go func() { slow <- inTransaction("SELECT MAX(IF(r = 5, GET_LOCK('asleep', 0) + SLEEP(20), 0))" + numbered) }()
	for len(slow) == 0 && w.number("SELECT IS_FREE_LOCK('asleep')") == 1 {
		time.Sleep(50 * time.Millisecond)
	}
	go func() { large <- inTransaction("SELECT MAX(r)" + numbered) }()
	require.NoError(t, inTransaction("SELECT * FROM t WHERE id < 1000 ORDER BY n"))
	require.NoError(t, <-large)
	require.NoError(t, <-slow)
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
