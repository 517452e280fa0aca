//go:build linux

package memory

import (
	"database/sql"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestAllTheConnectionsThatANodeAllowsCanSendAtOnce(t *testing.T) {
	t.Parallel()
	const mebibytes, rounds = 384, 3
	w := startWith(t, mebibytes, 1, 12, "GOMAXPROCS=1")
	conns := make([]*sql.Conn, w.number("SELECT @@max_connections")-10)
	for i := range conns {
		conn, err := w.dbs[0].Conn(w.ctx)
		require.NoError(t, err)
		defer conn.Close()
		conns[i] = conn
	}
	var clients errgroup.Group
	for i, conn := range conns {
		clients.Go(func() (err error) {
			for round := 0; round < rounds && err == nil; round++ {
				_, err = conn.ExecContext(w.ctx, fmt.Sprintf("INSERT INTO t (id, n) VALUES (%d, 0), (-%[1]d, 0)", 1+i*rounds+round))
			}
			return err
		})
	}
	require.NoError(t, clients.Wait())
	require.Equal(t, 2*rounds*len(conns), w.number("SELECT COUNT(*) FROM t"))
	w.requirePeakBelow(mebibytes)
}

func TestAFullQueueOfJobsLeavesMemoryToRunThem(t *testing.T) {
	t.Parallel()
	const mebibytes, toRunThem = 256, 40
	w := startWith(t, mebibytes, 1, 4)
	night := []byte("id,n\n")
	for id := range 100_000 {
		night = fmt.Appendf(night, "%d,0\n", id)
	}
	w.do("SET GLOBAL bulk_rate_limit = 1024")
	w.do("SET GLOBAL bulk_stall_seconds = 3600")
	w.do("IMPORT INTO t FROM '" + w.WriteFile("night.csv", night) + "' WITH detached, replace_where = 'id >= 0'")
	batch := "IMPORT INTO t FROM '" + w.WriteFile("batch.csv", []byte("id,n\n-1,0\n")) + "' WITH detached"
	var err error
	for err == nil {
		_, err = w.dbs[0].ExecContext(w.ctx, batch)
	}
	require.ErrorContains(t, err, "unfinished jobs")
	t.Log(err)
	w.requirePeakBelow(mebibytes - toRunThem)
}
