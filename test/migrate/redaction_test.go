package migrate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedJobsShowStoredValuesOnlyWithSelect(t *testing.T) {
	const secret = "CARD-4111"
	w := newWorld(t)
	root := w.connect(1)
	root.exec("CREATE TABLE t (id INT PRIMARY KEY, card VARCHAR(30), code VARCHAR(30) UNIQUE)",
		"INSERT INTO t VALUES (1, 'CARD-4111', 'CARD-4111'), (2, 'CARD-4111', NULL)",
		"CREATE TABLE narrow (id INT PRIMARY KEY, card VARCHAR(3), code TEXT)",
		"CREATE TABLE keyed (id INT PRIMARY KEY, card VARCHAR(30) UNIQUE, code TEXT)")
	name, watcher := w.newUser(root, "w")
	root.exec("REVOKE SELECT ON "+w.database+".* FROM "+name, "GRANT PROCESS, FILE, LOCK TABLES ON *.* TO "+name,
		"GRANT SELECT ON narrow TO "+name, "GRANT SELECT ON keyed TO "+name, "GRANT INDEX, INSERT, DELETE ON t TO "+name)
	load := func(file, row string) string {
		return fmt.Sprintf("IMPORT INTO t FROM '%s'", w.WriteFile(w.database+file, []byte("id,card,code\n"+row+"\n")))
	}
	for _, failing := range []struct {
		byWatcher bool
		statement string
	}{
		{true, "CREATE UNIQUE INDEX by_card ON t (card)"},
		{true, load("/a.csv", "3,1,x") + " WITH replace_where = 'card = 1'"},
		{false, load("/b.csv", "3,1,"+secret)},
		{false, "IMPORT INTO narrow FROM TABLE t"},
		{false, "IMPORT INTO narrow FROM TABLE t WITH dry_run"},
		{false, "IMPORT INTO keyed FROM TABLE t"},
		{false, "IMPORT INTO narrow SET card = CONCAT(card, '!') FROM TABLE t"},
		{false, "IMPORT INTO keyed FROM TABLE t WHERE card = 1"},
		{false, "EXPORT INTO 'file://" + w.database + "/out' FROM TABLE t WHERE card = 1"},
	} {
		if failing.byWatcher {
			err := watcher.try(failing.statement)
			require.ErrorContains(t, err, "SELECT privilege", failing.statement)
			require.NotContains(t, err.Error(), secret)
		} else {
			require.ErrorContains(t, root.try(failing.statement), secret)
		}
		ours := "SHOW IMPORT JOBS WHERE database_name = '" + w.database + "'"
		id := w.records(root, ours)[0]["job_id"]
		require.Contains(t, root.text("SHOW IMPORT JOB "+id), secret, failing.statement)
		for _, show := range []string{ours, "SHOW IMPORT JOB " + id, "SHOW IMPORT ERRORS " + id} {
			require.NotContains(t, watcher.text(show), secret, failing.statement)
		}
		require.Empty(t, w.records(watcher, ours+" AND `error` LIKE '%"+secret+"%'"))
	}
	for _, node := range []string{"node-1", "node-2", "node-3"} {
		require.NotContains(t, w.Log(node), secret)
	}
}
