package backup_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// Each script has a table t with one loaded row, and reports whether the harm was done.
func TestWhatTheGuardsOfBackupsAndUndosStop(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 4, Mutable: true})
	passes := func(c client, statement string) bool {
		_, err := c.db.Exec(c.spell(statement))
		return err == nil
	}
	load := func(c client, name, rows string) string {
		return "IMPORT INTO t FROM '" + c.WriteFile(c.database+name+".csv", []byte("id,kg\n"+rows)) + "'"
	}
	const backUp, export = "BACKUP TABLE t TO 'file://$db'", "EXPORT INTO 'file://$db' FROM TABLE t"
	for guard, script := range map[string]func(c client, first map[string]string) bool{
		"no-check-of-a-chain": func(c client, _ map[string]string) bool {
			c.do(backUp, backUp)
			files := c.files("$db")
			require.NoError(c.t, os.Remove(files[slices.IndexFunc(files, func(path string) bool { return strings.Contains(path, "/shard-") })]))
			c.do(backUp)
			return !passes(c, "RESTORE TABLE t AS back FROM 'file://$db'")
		},
		"no-missing-file-of-an-export": func(c client, _ map[string]string) bool {
			c.do("INSERT INTO t (id) VALUES (2), (3), (4), (5), (6), (7), (8)", export, "TRUNCATE t")
			require.NoError(c.t, os.Remove(c.files("$db")[1]))
			return passes(c, "IMPORT INTO t FROM 'file://$db/*'")
		},
		"no-invalid-value-in-an-export": func(c client, _ map[string]string) bool {
			c.do("INSERT IGNORE INTO t VALUES (2, 2, '0000-00-00')")
			return passes(c, export)
		},
		"no-later-job-in-the-way-of-an-undo": func(c client, first map[string]string) bool {
			c.do(load(c, "later", "1,0\n2,0\n") + " WITH on_duplicate = 'replace'")
			return passes(c, undo(first))
		},
		"no-write-in-the-way-of-an-undo": func(c client, first map[string]string) bool {
			c.do("UPDATE t SET kg = 5")
			return passes(c, undo(first))
		},
		"no-constraint-in-the-way-of-an-undo": func(c client, _ map[string]string) bool {
			later := c.row(load(c, "later", "1,5\n") + " WITH on_duplicate = 'replace'")
			c.do("ALTER TABLE t ADD CHECK (kg > 0)")
			return passes(c, undo(later))
		},
		"no-undo-behind-a-restored-label": func(c client, first map[string]string) bool {
			later := load(c, "later", "1,0\n2,0\n") + " WITH on_duplicate = 'skip', label = 'night'"
			c.do(later, undo(first), backUp, "DROP TABLE t", "RESTORE TABLE t FROM 'file://$db'")
			// While the file is there, the check of a label's files refuses it too.
			require.NoError(c.t, os.Remove(strings.TrimPrefix(c.URL(c.database+"later.csv"), "file://")))
			return passes(c, later)
		},
	} {
		t.Run(guard, func(t *testing.T) {
			harms := func() bool {
				c := connect(t, cluster)
				c.do("CREATE TABLE t (id INT PRIMARY KEY, kg INT, day DATE)")
				return script(c, c.row(load(c, "first", "1,0\n")))
			}
			require.False(t, harms())
			defer cluster.Hook(guard).Release()
			require.True(t, harms())
		})
	}
}
