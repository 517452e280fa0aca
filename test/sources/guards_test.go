package sources_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// Each scenario returns a statement that would double or lose rows.
func TestEachGuardOfTheHistoryIsNeeded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Mutable: true})
	staged := func(c *client) string {
		load := "IMPORT INTO staging FROM '" + c.write("a.csv", "id\n1\n") + "'"
		c.run("CREATE TABLE t (k INT AUTO_INCREMENT PRIMARY KEY, id INT)", importOf(c.url("a.csv"), ""),
			"CREATE TABLE staging (k INT AUTO_INCREMENT PRIMARY KEY, id INT) AUTO_INCREMENT = 1000000", load)
		return "IMPORT INTO t FROM TABLE staging"
	}
	for guard, scenario := range map[string]func(c *client) string{
		"no-overlap-of-a-copy":        staged,
		"no-record-of-generated-keys": staged,
		"no-doubt-of-a-lakes-order": func(c *client) string {
			c.run("CREATE TABLE t (id INT PRIMARY KEY, price INT)")
			const checkpoint = "_delta_log/00000000000000000009.checkpoint.00000000-0000-0000-0000-000000000000.json"
			data, log := parquetOf(t, []pricedRow{{1, 5}}), deltaHead(t, "price", "long", "")+deltaAdd("a", "")+deltaAdd("b", "")
			table := files{"a": data, "b": parquetOf(t, []pricedRow{{1, 6}}), checkpoint: log}
			return importOf(c.place("lake", table), "format = 'delta', on_duplicate = 'skip'")
		},
		"no-doubt-of-a-compaction": func(c *client) string {
			c.run("CREATE TABLE t (id INT PRIMARY KEY, price INT)")
			log := deltaHead(t, "price", "long", "") + `{"remove": {"path": "a"}}` + deltaAdd("b", "")
			table := files{"b": parquetOf(t, []pricedRow{{1, 6}, {1, 5}}), deltaCommit(0): log}
			return importOf(c.place("lake", table), "format = 'delta', on_duplicate = 'skip'")
		},
		"no-doubt-of-an-expired-commit": func(c *client) string {
			c.run("CREATE TABLE t (id INT PRIMARY KEY, price INT)")
			const checkpoint = "_delta_log/00000000000000000001.checkpoint.00000000-0000-0000-0000-000000000000.json"
			table := files{"b": parquetOf(t, []pricedRow{{1, 6}, {1, 5}}), checkpoint: deltaHead(t, "price", "long", "") + deltaAdd("b", "")}
			return importOf(c.place("lake", table), "format = 'delta', on_duplicate = 'skip'")
		},
		"no-doubt-of-a-misread-file": func(c *client) string { return secondLoadOfAvro(t, c, markedField) },
		"no-doubt-of-a-number-in-set": func(c *client) string {
			c.run("CREATE TABLE t (n INT)")
			return "IMPORT INTO t SET n = TRIM(@v) FROM '" + c.write("a.csv", "v\n1.250\n") + "'"
		},
		"no-doubt-of-a-date-in-set": func(c *client) string {
			c.run("CREATE TABLE t (day DATE)")
			return "IMPORT INTO t SET day = TRIM(@v) FROM '" + c.write("a.csv", "v\n03/04/27\n") + "'"
		},
		"no-reason-for-a-missing-column": func(c *client) string {
			c.run("CREATE TABLE t (id INT, cost INT)")
			table := files{"a": parquetOf(t, []pricedRow{{1, 5}}), deltaCommit(0): deltaHead(t, "cost", "long", "") + deltaAdd("a", "")}
			return importOf(c.place("lake", table), "format = 'delta'")
		},
		"no-doubt-of-two-spellings": func(c *client) string {
			c.run("CREATE TABLE t (price DOUBLE)")
			return "IMPORT INTO t SET price = CONCAT('-', @p) FROM '" + c.write("a.csv", "p\n1.250\n") + "' WITH decimal_separator = ','"
		},
		"no-doubt-of-two-shapes": func(c *client) string {
			c.run("CREATE TABLE t (id INT, night INT, n INT)")
			return "IMPORT INTO t SET night = 5 FROM '" + c.write("a.csv", "1,4\n2,4,7\n") + "' WITH header = false, max_bad_rows = 1"
		},
		"no-types-in-a-reading": func(c *client) string {
			load := importOf(c.write("a.csv", "k\n59.91\n"), "")
			c.run("CREATE TABLE t (k FLOAT PRIMARY KEY)", load, "ALTER TABLE t MODIFY k DOUBLE NOT NULL")
			return load
		},
		"no-filter-of-a-copy": func(c *client) string {
			url := c.write("a.csv", numbered(0, 2))
			c.run(keyless, "CREATE TABLE whole LIKE t", "IMPORT INTO whole FROM '"+url+"'", "IMPORT INTO t FROM TABLE whole WHERE id > 0")
			return importOf(url, "skip_loaded")
		},
		"no-doubt-after-an-undo": func(c *client) string {
			c.run(notes)
			url := c.write("a.csv", numbered(0, 2))
			first := c.load(url, "")["job_id"]
			c.run(importOf(url, "on_duplicate = 'skip'"), "UNDO IMPORT JOB "+first)
			return importOf(url, "skip_loaded")
		},
		"no-doubt-of-an-undone-copy": func(c *client) string {
			c.run(notes, "CREATE TABLE fresh LIKE t", "INSERT INTO t (id) VALUES (1)")
			c.run("UNDO IMPORT JOB " + c.job("%s", copyToFresh)["job_id"])
			return swapInFresh
		},
	} {
		t.Run(guard, func(t *testing.T) {
			c := connect(t, cluster)
			require.EqualValues(t, 1105, c.refused(scenario(c)).Number)
			defer cluster.Hook(guard).Release()
			c = connect(t, cluster)
			c.run(scenario(c))
		})
	}
}
