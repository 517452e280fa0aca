package migrate_test

import (
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const swap = "RENAME TABLE parcels TO spare, staging TO parcels, spare TO staging"

// createStaging makes an empty table for the swap. Its columns lie in another order, and it has had as few changes as parcels.
func (c client) createStaging() {
	c.t.Helper()
	c.exec("CREATE TABLE staging (note VARCHAR(20), kg SMALLINT NOT NULL, code VARCHAR(12) NOT NULL, id INT PRIMARY KEY, KEY by_kg (kg)) COLLATE utf8mb4_bin")
}

// enqueue starts statements one after another, each once the last is in the queue.
func (w *world) enqueue(statements ...string) (waiters []<-chan error) {
	w.t.Helper()
	c := w.connect(3)
	for _, statement := range statements {
		before := len(w.records(c, "SHOW IMPORT QUEUE"))
		waiters = append(waiters, w.connect(2).start(statement))
		w.until(statement, func() bool { return len(w.records(c, "SHOW IMPORT QUEUE")) > before })
	}
	return waiters
}

func (w *world) requireDone(waiters []<-chan error) {
	w.t.Helper()
	for i, done := range waiters {
		require.NoError(w.t, <-done, "waiter %d", i+1)
	}
}

func TestWaitersBehindASwapActOnTheTableThatHasTheName(t *testing.T) {
	const counts = "SELECT (SELECT COUNT(*) FROM parcels), (SELECT COUNT(*) FROM staging)"
	const tables = "SELECT table_name FROM information_schema.%s WHERE table_schema = DATABASE() AND %s"
	for statement, expect := range map[string]struct{ query, want string }{
		"IMPORT":                                 {counts, "501,502"},
		"TRUNCATE staging":                       {counts, "1,0"},
		"DROP TABLE staging":                     {"SELECT id FROM parcels", "7"},
		"RENAME TABLE staging TO retired":        {"SELECT COUNT(*) FROM retired", "502"},
		"ALTER TABLE parcels DROP note":          {fmt.Sprintf(tables, "columns", "column_name = 'note'"), "staging"},
		"CREATE UNIQUE INDEX u ON parcels(code)": {fmt.Sprintf(tables, "statistics", "index_name = 'u'"), "parcels"},
		// A new column takes the collation of the table that gets it.
		"ALTER TABLE parcels ADD hub CHAR(3) DEFAULT 'a'":               {"SELECT id, hub = 'A' FROM parcels", "7,0"},
		"ALTER TABLE parcels ADD hub CHAR(3) DEFAULT 'a', ADD KEY(hub)": {"SELECT id, hub = 'A' FROM parcels", "7,0"},
	} {
		t.Run(statement, func(t *testing.T) {
			w := newWorld(t)
			c := w.connect(3)
			c.createParcels()
			c.createStaging()
			c.exec("INSERT INTO staging VALUES (NULL, 7, 'S7', 7)")
			_, release := w.holdImport("after-claim")
			waiters := w.enqueue(swap, strings.Replace(statement, "IMPORT", w.night(2000), 1))
			release()
			w.requireDone(waiters)
			c.want(expect.query, expect.want)
			c.checkTable("parcels")
		})
	}
}

func TestWaitersKeepTheirOrderWhileTheNameHasNoTable(t *testing.T) {
	w := newWorld(t)
	c := w.connect(3)
	c.createParcels()
	c.createStaging()
	_, release := w.holdImport("after-claim")
	waiters := w.enqueue("RENAME TABLE parcels TO first", "RENAME TABLE staging TO parcels",
		w.night(2000), "CREATE UNIQUE INDEX by_code ON parcels (code)", "RENAME TABLE parcels TO second")
	release()
	w.requireDone(waiters)
	c.want("SELECT (SELECT COUNT(*) FROM first), (SELECT COUNT(*) FROM second)", "502,500")
	c.refuse("INSERT INTO second VALUES (NULL, 1, 'P2000', 1)", 1062, "by_code")
	c.exec("INSERT INTO first VALUES (3, 'P1', 1, NULL)")
}

func TestAListingImportGoesToTheTableThatHasTheName(t *testing.T) {
	w := newWorld(t)
	c := w.connect(2)
	c.createParcels()
	c.createStaging()
	labelled := w.night(1000) + " WITH label = 'monday', detached"
	held := w.Hook("before-claim")
	id := w.records(c, labelled)[0]["job_id"]
	held.Reached()
	c.exec(swap)
	require.Equal(t, id, w.records(c, labelled)[0]["job_id"], "a retry finds the job")
	held.Release()

	require.Equal(t, "succeeded", w.await(c, id)["state"])
	c.want("SELECT (SELECT COUNT(*) FROM parcels WHERE code = CONCAT('P', id)), (SELECT COUNT(*) FROM staging)", "500,2")
	require.Equal(t, id, w.records(c, labelled)[0]["job_id"], "the label is where the rows are")
	c.exec(strings.Replace(w.night(1000), "parcels", "staging", 1) + " WITH label = 'monday'")
	c.want("SELECT COUNT(*) FROM staging", "502")
}

func TestPrivilegesAreCheckedAgainAtAWaitersTurn(t *testing.T) {
	w := newWorld(t)
	root, user := w.connect(3), w.database+"_owner"
	root.createParcels()
	root.exec("CREATE USER "+user+" IDENTIFIED BY 'secret'", "GRANT FILE ON *.* TO "+user, "GRANT ALL ON "+w.database+".* TO "+user)
	db, err := sql.Open("mysql", fmt.Sprintf("%s:secret@tcp(%s)/%s", user, w.Node(2).SQLAddr, w.database))
	require.NoError(t, err)
	defer db.Close()
	before := root.text("SHOW CREATE TABLE parcels")
	_, release := w.holdImport("after-claim")
	var waiters []<-chan error
	for i, statement := range []string{
		w.correction(2000), "CREATE INDEX by_code ON parcels (code)", "ALTER TABLE parcels DROP note", w.night(3000), "TRUNCATE parcels",
		"RENAME TABLE parcels TO boxes", "DROP TABLE IF EXISTS parcels", "DROP DATABASE IF EXISTS " + w.database,
	} {
		waiters = append(waiters, w.session(db).start(statement))
		w.awaitQueue(root, i+1)
	}
	root.exec("REVOKE ALL ON " + w.database + ".* FROM " + user)
	release()
	for _, done := range waiters {
		require.ErrorContains(t, <-done, "Access denied for user '"+user+"'")
	}
	root.want("SHOW CREATE TABLE parcels", before)
	root.want("SELECT COUNT(*) FROM parcels", "502")
}
