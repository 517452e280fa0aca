//go:build testhooks

package expiry

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/virtual"
)

// bytesReadBy counts those of all nodes' stores.
func (m *model) bytesReadBy(work func()) (bytes int64) {
	for _, node := range m.cluster.Nodes {
		bytes -= node.BytesRead()
	}
	work()
	for _, node := range m.cluster.Nodes {
		bytes += node.BytesRead()
	}
	return bytes
}

// One shard in sixteen reads the night twice. The others read a page or two for each exception.
func TestAnExpiryReadsItsExceptionsAndNotItsNight(t *testing.T) {
	const perNight, shards = 400_000, 16
	virtual.Test(t, virtual.Config{Shards: shards, Limit: time.Hour}, func(t *testing.T, cluster *virtual.Cluster) {
		m := newModel(t, cluster, 1)
		m.exec("CREATE TABLE s (id BIGINT PRIMARY KEY, at DATETIME NOT NULL, a BIGINT, b BIGINT, c BIGINT)")
		load := func(from, to, every, day int, options string) {
			var lines strings.Builder
			for id := from; id < to; id += every {
				fmt.Fprintf(&lines, "%d,2027-01-0%d %02d:00:00,%d,%d,%d\n", id, day, id%24, m.Int64(), m.Int64(), m.Int64())
			}
			name := fmt.Sprint(m.fresh(), ".csv")
			cluster.WriteFile(name, "id,at,a,b,c\n"+lines.String())
			require.Equal(t, "succeeded", m.query("IMPORT INTO s FROM 'file://%s' %s", name, options)[0]["state"])
		}
		load(0, perNight, 1, 1, "")
		load(perNight, perNight+20_000, 1, 2, "")
		load(0, perNight, 4, 1, "WITH on_duplicate = 'replace'") // as many on a shard as a real night's, which stay packed
		time.Sleep(5 * retention)
		load(1<<40, 1<<40+50, 1, 1, "")
		m.exec("UPDATE s SET a = 0 WHERE id IN (100001, 200000)")
		m.exec("UPDATE s SET at = '2027-01-02' WHERE id = 300007")
		m.inTransaction("DELETE FROM s WHERE id = 77777")
		for _, node := range cluster.Nodes { // to empty their caches
			node.Stop()
			node.Start()
			cluster.AwaitServing()
		}
		time.Sleep(10 * time.Second)
		m.db = cluster.Nodes[0].DB("d")

		read := m.bytesReadBy(func() {
			require.EqualValues(t, perNight+50-2, m.exec("DELETE FROM s WHERE at BETWEEN '2027-01-01' AND '2027-01-01 23:59:59'"))
		})
		const night = perNight * 3 * 8
		t.Logf("%d bytes read, of a night of %d", read, night)
		require.Positive(t, read)
		require.Less(t, read, int64(night*3/4), "some step has read the whole night")
		require.Equal(t, "20001", m.query("SELECT COUNT(*) AS n FROM s")[0]["n"])
		require.Equal(t, "OK", m.query("CHECK TABLE s")[0]["Msg_text"])
	})
}

func allocationsOf(work func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int64(after.Mallocs - before.Mallocs)
}

// The ids of the loads alternate, so each removal finds all the stretches and holes that it may have, among those of
// the earlier ones. No step may cost their product.
func TestRemovalsOfScatteredRowsCostWhatTheirTableDoes(t *testing.T) {
	const loads, perLoad, shards = 4, 30_000, 12
	virtual.Test(t, virtual.Config{Shards: shards, Limit: time.Hour}, func(t *testing.T, cluster *virtual.Cluster) {
		m := newModel(t, cluster, 1)
		m.exec("SET GLOBAL version_retention_seconds = 3600")
		m.exec("CREATE TABLE s (id BIGINT PRIMARY KEY, part INT NOT NULL, a BIGINT)")
		for part := range loads {
			var lines strings.Builder
			for i := range perLoad {
				fmt.Fprintf(&lines, "%d,%d,%d\n", i*1000+part, part, m.Int64())
			}
			cluster.WriteFile(fmt.Sprint(part, ".csv"), "id,part,a\n"+lines.String())
			require.Equal(t, "succeeded", m.query("IMPORT INTO s FROM 'file://%d.csv'", part)[0]["state"])
		}
		costsUnder := func(perRow int64, work func()) {
			allocations := allocationsOf(work)
			t.Logf("%d allocations", allocations)
			require.Less(t, allocations, perRow*loads*perLoad)
		}
		for part := range loads - 1 {
			costsUnder(8, func() { require.EqualValues(t, perLoad, m.exec("DELETE FROM s WHERE part = %d", part)) })
		}
		costsUnder(5, func() { require.Equal(t, "OK", m.query("CHECK TABLE s")[0]["Msg_text"]) })
		require.Equal(t, fmt.Sprint(perLoad), m.query("SELECT COUNT(*) AS n FROM s")[0]["n"])
	})
}
