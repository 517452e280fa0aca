package migrate_test

import (
	"fmt"
	"testing"
)

func TestAnAlterIsReadAtItsTurnAndKeepsItsPlace(t *testing.T) {
	const tables = "SELECT table_name FROM information_schema.%s WHERE table_schema = DATABASE() AND %s"
	hasIndex, hasColumn := fmt.Sprintf(tables, "statistics", "index_name = 'k'"), fmt.Sprintf(tables, "columns", "column_name = '%s'")
	for name, c := range map[string]struct {
		waiters     []string
		query, want string
	}{
		"it turns out to need a build": {
			[]string{"CREATE INDEX k ON parcels (code, note)", "ALTER TABLE parcels DROP note", swap}, fmt.Sprintf(hasColumn, "note"), "parcels"},
		"another table takes the name": {
			[]string{swap, "ALTER TABLE parcels ADD hub INT, ADD KEY (hub)", swap}, fmt.Sprintf(hasColumn, "hub"), "staging"},
		"it drops an index that is yet to be built": {
			[]string{"CREATE INDEX k ON parcels (code)", "DROP INDEX k ON parcels"}, hasIndex, ""},
		"it adds an index that is yet to be dropped": {
			[]string{"DROP INDEX by_kg ON parcels", "CREATE INDEX by_kg ON parcels (id)", "ALTER TABLE parcels RENAME INDEX by_kg TO k"}, hasIndex, "parcels"},
		"it indexes a column that is yet to be added": {
			[]string{"ALTER TABLE parcels ADD hub INT", "CREATE INDEX k ON parcels (hub)"}, hasIndex, "parcels"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			root := w.connect(3)
			root.createParcels()
			root.createStaging()
			root.exec("CREATE INDEX IF NOT EXISTS by_kg ON parcels (kg)")
			_, release := w.holdImport("after-claim")
			waiters := w.enqueue(c.waiters...)
			release()
			w.requireDone(waiters)
			root.want(c.query, c.want)
			root.checkTable("parcels")
		})
	}
}

func TestDropIndexWaitsForTheBuildOfThatIndex(t *testing.T) {
	w := newWorld(t)
	c := w.connect(3)
	c.createParcels()
	held := w.Hook("before-publish")
	build := w.connect(1).start("CREATE UNIQUE INDEX k ON parcels (code)")
	held.Reached()
	c.want("SELECT column_key FROM information_schema.columns WHERE table_schema = DATABASE() AND column_name = 'code'", "")
	waiters := w.enqueue("DROP INDEX k ON parcels")
	held.Release()
	w.requireDone(append(waiters, build))
	c.refuse("DROP INDEX k ON parcels", 1091, "k")
}

func TestAutoIncrementIsRaisedAtItsTurn(t *testing.T) {
	w := newWorld(t)
	c := w.connect(3)
	c.createParcels()
	c.exec("CREATE TABLE staging (id INT AUTO_INCREMENT PRIMARY KEY)")
	_, release := w.holdImport("after-claim")
	waiters := w.enqueue(swap, "TRUNCATE parcels", "ALTER TABLE parcels AUTO_INCREMENT = 5000")
	release()
	w.requireDone(waiters)
	c.exec("INSERT INTO parcels VALUES ()")
	c.want("SELECT id FROM parcels", "5000")
}
