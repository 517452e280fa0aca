package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/deadline"
	"bulkhead/test/margin"
	"bulkhead/test/testcluster"
)

// A zone, then a node, then a meta. Clients keep to their timetable, so each outage leaves a backlog.
func TestABusyClusterRecoversFromOneFaultAfterAnother(t *testing.T) {
	const every, outage = 200 * time.Millisecond, 8 * time.Second
	f := start(t, testcluster.Options{Nodes: 6, Zones: 3, Metas: 3, Shards: 24, Memory: "400MiB"}, 0)
	nodes := []*fixture{f.on(1), f.on(2), f.on(4)}
	f.Kill("node-3", "node-6", "meta-3")

	sending, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	var sent, confirmed atomic.Int64
	clients.Go(func() {
		for ; sending.Err() == nil; time.Sleep(every) {
			n := int(sent.Add(1))
			batch, single := []row{newRow(3 * n), newRow(3*n + 1)}, newRow(3*n+2)
			f.rows = append(append(f.rows, batch...), single)
			clients.Go(func() {
				if insist(nodes, n, batch) {
					confirmed.Add(1)
				}
			})
			clients.Go(func() {
				insert := fmt.Sprintf("REPLACE INTO t VALUES (%d, '%s', '%s', %d)", single.id, single.code, single.ref, single.zone)
				for ; t.Context().Err() == nil; time.Sleep(every) {
					if _, err := nodes[n%len(nodes)].db.ExecContext(t.Context(), insert); err == nil {
						return
					}
				}
			})
		}
	})
	building := f.Hook("before-first-slice")
	built := make(chan error, 1)
	clients.Go(func() {
		_, err := f.db.ExecContext(t.Context(), addIndex)
		built <- err
	})
	building.Reached()
	for _, member := range []string{"node-5", "meta-1"} {
		f.Kill(member)
		building.Release()
		time.Sleep(outage)
		f.Restart(member)
	}
	backlog := sent.Load()
	require.Eventually(t, func() bool { return confirmed.Load() > backlog && len(built) == 1 }, deadline.Promised, every)
	require.NoError(t, <-built)

	// The timetable goes on, and every node now serves new requests at their first try.
	var fresh []row
	survivors := []int{1, 2, 4, 5}
	for _, node := range survivors {
		client := f.on(node)
		for i := range 200 { // enough for every shard
			fresh = append(fresh, newRow(100_000*node+i))
		}
		client.exec(client.batch(fresh[len(fresh)-199:]...))
		single := fresh[len(fresh)-200]
		client.exec(fmt.Sprintf("INSERT INTO t VALUES (%d, '%s', '%s', %d)", single.id, single.code, single.ref, single.zone))
	}
	stop()
	clients.Wait()
	require.Equal(t, sent.Load(), confirmed.Load())
	require.NotContains(t, f.columnOf("SHOW IMPORT JOBS", "state"), "running")
	for _, node := range survivors {
		margin.Below(t, float64(f.PeakMemory(f.Node(node).Name))/(1<<20), 400, "MiB", "node %d", node)
	}
	f.rows = append(f.rows, fresh...)
	f.requireLoaded()
	f.requireSorted("by_ref", "ref", byRef)
}

func TestAJobWhoseCoordinatorsKeepCrashingIsAborted(t *testing.T) {
	f := start(t, testcluster.Options{}, 0)
	f.exec("SET GLOBAL bulk_stall_seconds = 3600")
	f.Hook("before-plan")
	f.exec(f.batch(newRow(1)) + " WITH detached")
	for epoch := 1; epoch <= 5; epoch++ {
		coordinator := -1
		require.Eventually(t, func() bool {
			coordinator = slices.IndexFunc(allNodes, func(node string) bool { return strings.Contains(f.Log(node), fmt.Sprintf(`"epoch":%d`, epoch)) })
			return coordinator >= 0
		}, time.Minute, 10*time.Millisecond)
		f.Kill(allNodes[coordinator])
		f.Restart(allNodes[coordinator])
	}
	require.Eventually(t, func() bool {
		job, _ := f.job("SHOW IMPORT JOB 1")
		return job["state"] == "failed"
	}, time.Minute, 50*time.Millisecond)
}
