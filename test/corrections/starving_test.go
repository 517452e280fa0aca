package corrections

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

func TestAWriteReservesItsRowsBeforeItGivesUp(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Hooks: true, Mutable: true, Shards: 4})
	run := func(rival string) (own, rivals int, rows []string) {
		f := fixtureOn(t, c, "id INT PRIMARY KEY, v INT")
		f.exec("INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
		first, reserved, other := f.Hook("before-prewrite", "node-1"), f.Hook("after-reserving"), f.through(2)
		done := f.session(1, "SET innodb_lock_wait_timeout = 1").begin("UPDATE t SET v = v + 10 ORDER BY id LIMIT 2")
		first.Reached()
		other.exec("UPDATE t SET v = 1 WHERE id = 1")
		time.Sleep(time.Second)
		first.Release()
		reserved.Reached()
		last := f.Hook("before-prewrite", "node-1")
		reserved.Release()
		last.Reached()
		rivals = testcluster.ErrorCode(other.commit(rival))
		last.Release()
		own = testcluster.ErrorCode(<-done)
		other.exec("UPDATE t SET v = v + 100 WHERE id = 1")
		return own, rivals, f.lines("SELECT v FROM t ORDER BY id")
	}
	const update = "UPDATE t SET v = 2 WHERE id = 2"
	for _, rival := range []string{update, "REPLACE INTO t VALUES (2, 2)"} {
		own, rivals, rows := run(rival)
		require.Equal(t, []int{0, 1213}, []int{own, rivals}, rival)
		require.Equal(t, []string{"111", "10", "0"}, rows, rival)
	}
	own, rivals, _ := run("UPDATE t SET v = 2 WHERE id = 3")
	require.Equal(t, []int{0, 0}, []int{own, rivals})
	defer c.Hook("no-reserved-rows").Release()
	own, rivals, _ = run(update)
	require.Equal(t, []int{1213, 0}, []int{own, rivals})
}

func TestAReservationEndsBeforeASlowTryDoes(t *testing.T) {
	t.Parallel()
	f := fixtureOn(t, withHooks(t), "id INT PRIMARY KEY, v INT")
	f.exec("INSERT INTO t VALUES (1, 0)")
	f.Hook("short-reservation")
	first, reserved := f.Hook("before-prewrite", "node-1"), f.Hook("after-reserving")
	done := f.session(1, "SET innodb_lock_wait_timeout = 1").begin("UPDATE t SET v = v + 10")
	first.Reached()
	f.through(2).exec("UPDATE t SET v = v + 1")
	time.Sleep(time.Second)
	first.Release()
	reserved.Reached()
	f.through(2).exec("UPDATE t SET v = v + 1")
	reserved.Release()
	require.NoError(t, <-done)
	require.Equal(t, []string{"12"}, f.lines("SELECT v FROM t"))
}
