package migrate_test

import "testing"

func TestNoDeadlockErrorFollowsAnImplicitCommit(t *testing.T) {
	for autocommit, code := range map[string]uint16{"0": 1297, "1": 1213} {
		w := newWorld(t)
		c, other := w.connect(1), w.connect(2)
		c.createParcels()
		c.exec("CREATE TABLE charges (id INT PRIMARY KEY)", "SET autocommit = "+autocommit, "INSERT INTO charges VALUES (1)")
		held := w.Hook("before-claim")
		done := c.start(w.night(1000))
		held.Reached()
		other.exec("ALTER TABLE parcels RENAME COLUMN code TO tracking")
		held.Release()
		requireError(t, <-done, code, "submit it again")
		c.exec("ROLLBACK")
		other.want("SELECT id FROM charges", "1")
	}
}
