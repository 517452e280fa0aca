package sql_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
)

// keepWriting has each node update one of the first three rows of t, until stop.
func keepWriting(c client) (stop func()) {
	var writers sync.WaitGroup
	var ended atomic.Bool
	for node := 1; node <= 3; node++ {
		writer := c.on(node)
		writers.Go(func() {
			for !ended.Load() {
				writer.attempt(fmt.Sprint("UPDATE t SET v = v + 1 WHERE id = ", node))
			}
		})
	}
	c.awaits("1", "SELECT MIN(v) > 0 FROM t WHERE id <= 3")
	return func() {
		ended.Store(true)
		writers.Wait()
	}
}

func TestSmallWritesDoNotStarveADelete(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "SET innodb_lock_wait_timeout = 20")
	c.fill("t", 20_000, "n, 0")
	defer keepWriting(c)()
	c.affects(15_000, "DELETE FROM t WHERE id <= 15000")
	c.gives("5000", "SELECT COUNT(*) FROM t")
	c.checks("t")
}

func TestSmallWritesDoNotStarveAnUpdate(t *testing.T) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY, v INT, runs INT)", "INSERT INTO t VALUES (1, 0, 0), (2, 0, 0)", "SET innodb_lock_wait_timeout = 1")
	defer keepWriting(c)()
	c.affects(2, "UPDATE t SET runs = runs + 1 + SLEEP(2 * (id = 2))")
	c.gives("2", "SELECT SUM(runs) FROM t")
}
