package transactions

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// set changes a setting of the shared cluster until the test ends.
func (f *fixture) set(name string, value int) {
	f.exec(fmt.Sprintf("SET GLOBAL %s = %d", name, value))
	f.t.Cleanup(func() { f.exec(fmt.Sprintf("SET GLOBAL %s = DEFAULT", name)) })
}

func TestDryRunEndsWhileInsertsTakeIDs(t *testing.T) {
	f := on(t, shared.Get(t), "CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(20))")
	url := f.WriteFile(f.database+".csv", []byte("code\n"+strings.Repeat("imported\n", 2000)))
	f.set("bulk_rate_limit", 100_000) // so that some insert falls into every pass over the file

	var inserts sync.WaitGroup
	defer inserts.Wait()
	ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
	defer stop()
	inserts.Go(func() {
		for ctx.Err() == nil {
			_ = run(f.dbs[1], "INSERT INTO t (code) VALUES ('live')")
		}
	})
	_, err := f.dbs[0].ExecContext(ctx, fmt.Sprintf("IMPORT INTO t (code) FROM '%s' WITH dry_run", url))
	require.NoError(t, err)
}

func TestLookingForDuplicatesIsProgress(t *testing.T) {
	f := on(t, shared.Get(t), createTable, "INSERT INTO t VALUES (7, 'mine')")
	f.set("bulk_stall_seconds", 4)
	hook := f.Hook("before-locate")
	load := f.background(f.importOf(5000) + " WITH dry_run")
	hook.Reached()
	f.set("bulk_rate_limit", 25_000) // reading the file again then takes twice the stall limit
	hook.Release()
	err := <-load
	require.Equal(t, erDuplicate, testcluster.ErrorCode(err), "%v", err)
	require.ErrorContains(t, err, "line 8")
}
