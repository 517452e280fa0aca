//go:build testhooks

package expiry

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/virtual"
)

// The slow node answers, so nothing takes it for lost. Each round repeats its work elsewhere while that still runs.
func TestAnExpiryOnManyNodesIsExactBesideOneThatIsSlow(t *testing.T) {
	const nodes, perNight, roundTrip, slowTrip = 24, 40_000, 20 * time.Millisecond, 1400 * time.Millisecond
	virtual.Test(t, virtual.Config{Nodes: nodes, Shards: 4 * nodes, Zones: 3, Limit: time.Hour}, func(t *testing.T, cluster *virtual.Cluster) {
		m := &model{t: t, cluster: cluster, db: cluster.Nodes[0].DB("")}
		m.exec("CREATE DATABASE d")
		m.db = cluster.Nodes[0].DB("d")
		m.exec("CREATE TABLE s (id BIGINT PRIMARY KEY, night INT NOT NULL, u BIGINT UNIQUE)")
		for night := range 2 {
			var lines strings.Builder
			for id := night * perNight; id < (night+1)*perNight; id++ {
				fmt.Fprintf(&lines, "%d,%d,%[1]d\n", id, night)
			}
			cluster.WriteFile(fmt.Sprint(night, ".csv"), "id,night,u\n"+lines.String())
			require.Equal(t, "succeeded", m.query("IMPORT INTO s FROM 'file://%d.csv'", night)[0]["state"])
		}
		m.exec("UPDATE s SET night = 1 WHERE id IN (100, 20000)")
		m.exec("UPDATE s SET night = 0 WHERE id BETWEEN 60001 AND 60300")
		time.Sleep(10 * time.Second)
		for _, from := range cluster.Members() {
			for _, to := range cluster.Members() {
				if from != to {
					cluster.Delay(from, to, roundTrip/2)
				}
			}
		}
		cluster.Delay(cluster.Nodes[0], cluster.Nodes[nodes-1], slowTrip)

		began := time.Now()
		require.EqualValues(t, perNight-2+300, m.exec("DELETE FROM s WHERE night = 0"))
		t.Log("the expiry took", time.Since(began))
		cluster.Heal()
		require.Equal(t, fmt.Sprint(perNight+2-300), m.query("SELECT COUNT(*) AS n FROM s")[0]["n"])
		require.Equal(t, "OK", m.query("CHECK TABLE s")[0]["Msg_text"])
	})
}
