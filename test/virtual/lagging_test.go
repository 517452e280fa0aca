//go:build testhooks

package virtual

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
)

// A node that falls behind must not get more to do for that, or it would never catch up.
func TestALateLeaderGetsFewMorePacketsThanAPromptOne(t *testing.T) {
	t.Parallel()
	const nodes, rows, perSecond, seconds = 64, 200, 20, 10
	Test(t, Config{Nodes: nodes, Shards: 1, Memory: 256 << 20}, func(t *testing.T, c *Cluster) {
		var values []string
		for id := range rows {
			values = append(values, fmt.Sprintf("(%d)", id))
		}
		execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES "+strings.Join(values, ","))
		var dbs []*sql.DB
		for _, node := range c.Nodes {
			dbs = append(dbs, node.DB("d"))
			require.Equal(t, 1, count(t, dbs[len(dbs)-1], "SELECT id FROM t WHERE id = 1"))
		}
		time.Sleep(20 * time.Second)
		random := rand.New(rand.NewPCG(1, 2))
		read := func() (packets map[*Member]int64) {
			packets = map[*Member]int64{}
			for _, node := range c.Nodes {
				packets[node] = -node.Packets()
			}
			var clients sync.WaitGroup
			for n := range perSecond * seconds {
				db, id := dbs[n%nodes], random.IntN(rows)
				clients.Go(func() {
					var got int
					assert.NoError(t, db.QueryRow(fmt.Sprint("SELECT id FROM t WHERE id = ", id)).Scan(&got))
					assert.Equal(t, id, got)
				})
				time.Sleep(time.Second / perSecond)
			}
			clients.Wait()
			for _, node := range c.Nodes {
				packets[node] += node.Packets()
			}
			return packets
		}
		prompt, leader := read(), c.Nodes[0]
		for node, packets := range prompt {
			if packets > prompt[leader] {
				leader = node
			}
		}
		for _, node := range c.Nodes {
			if prompt[node] < prompt[leader] {
				c.Delay(leader, node, 400*time.Millisecond)
			}
		}
		read()
		var before, after int64
		late := read()
		for node := range late {
			before, after = before+prompt[node], after+late[node]
		}
		t.Log(prompt[leader], late[leader], before, after)
		require.Less(t, late[leader], prompt[leader]*3/2)
		require.Less(t, after, before*5/4)
	})
}

func TestTheReadersBehindASlowCommitShareTheirQuestions(t *testing.T) {
	t.Parallel()
	Test(t, Config{Shards: 1}, func(t *testing.T, c *Cluster) {
		db := c.Nodes[0].DB("d")
		execute(t, c.Nodes[0].DB(""), "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)")
		time.Sleep(20 * time.Second)
		const readers = 100
		release := testhook.Set("before-decision")
		var clients sync.WaitGroup
		clients.Go(func() { execute(t, db, "UPDATE t SET n = 1 WHERE id = 1") })
		time.Sleep(100 * time.Millisecond)
		for range readers {
			clients.Go(func() { assert.Equal(t, 1, count(t, db, "SELECT n FROM t WHERE id = 1")) })
		}
		time.Sleep(time.Second)
		before := wire.Sent().Calls
		time.Sleep(2 * time.Second)
		assert.Less(t, wire.Sent().Calls-before, int64(readers))
		release()
		clients.Wait()
	})
}
