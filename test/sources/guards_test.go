package sources_test

import (
	"os"
	"strings"
	"testing"
	"time"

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
	renumbered := func(c *client) string {
		load := importOf(c.write("a.csv", numbered(1, 2)), "")
		c.run(notes, load, "UPDATE t SET id = id + 10")
		return load
	}
	replacingRenumbered := func(c *client) string {
		load := renumbered(c)
		c.run("INSERT INTO t (id) VALUES (1)")
		return load + " WITH on_duplicate = 'replace'"
	}
	removed := func(c *client, table string) (undo string) {
		c.run(table, importOf(c.write("a.csv", numbered(1, 2)), ""))
		return "UNDO IMPORT JOB " + c.load(c.write("wrong.csv", numbered(5, 6)), "replace_where = 'id < 9'")["job_id"]
	}
	for guard, scenario := range map[string]func(c *client) string{
		"no-overlap-of-a-copy": staged,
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
		"no-labels-in-a-reading": func(c *client) string {
			load := importOf(c.write("a.csv", "id,state\n1,open\n"), "")
			c.run("CREATE TABLE t (id INT, state ENUM('open', 'done'), PRIMARY KEY (id, state))", load,
				"ALTER TABLE t MODIFY state ENUM('done', 'open') NOT NULL", "UPDATE t SET id = 2")
			return load
		},
		"no-repeat-in-the-way-of-an-undo": func(c *client) string {
			undo := removed(c, keyless)
			c.run(importOf(c.url("a.csv"), ""))
			return undo
		},
		"no-twin-in-the-way-of-an-undo": func(c *client) string {
			undo := removed(c, keyless)
			c.run("INSERT INTO t (id, note) SELECT 1, 'parcel 1'")
			return undo
		},
		"no-origins-of-a-copy": func(c *client) string {
			c.run(notes, bareStaging, "INSERT INTO staging (id) VALUES (1)", upsert, "UPDATE staging SET id = 2")
			return upsert
		},
		"no-pair-without-keys": func(c *client) string {
			load := importOf(c.write("a.csv", numbered(1, 2)), "")
			c.run(keyless, load)
			return load
		},
		"no-join-for-kept-rows": renumbered,
		"no-first-key":          renumbered,
		"no-join-for-added-rows": func(c *client) string {
			c.run(notes, keyedStaging, "INSERT INTO staging (id) VALUES (1)", fromStaging, "UPDATE staging SET id = 2")
			return fromStaging
		},
		"no-rows-put-aside": func(c *client) string { // the file's row would come back in the place of another
			c.t.Cleanup(cluster.Hook("keep-small-drafts").Release)
			return replacingRenumbered(c)
		},
		"no-glance-by-tasks": replacingRenumbered,
		"no-count-of-a-copys-rows": func(c *client) string {
			url := c.write("a.csv", numbered(1, 2))
			c.write("b.csv", numbered(2, 3))
			c.run(notes, keyedStaging, intoStaging(c.url("*.csv")), "DELETE FROM staging WHERE id = 1", fromStaging)
			return importOf(url, "skip_loaded")
		},
		"no-doubt-of-a-query": func(c *client) string {
			load := importOf(c.write("a.csv", numbered(1, 2)), "")
			c.run(keyless, load, "INSERT INTO t SELECT id, 'again' FROM t", "DELETE FROM t WHERE note <> 'again'")
			return load
		},
		"no-donors-of-a-query": func(c *client) string {
			load := importOf(c.write("a.csv", numbered(1, 2)), "")
			c.run(keyless, load, createFresh, fillFresh, swapFresh)
			return load
		},
		"no-new-keys-in-a-rebuild": func(c *client) string {
			load := importOf(c.write("a.csv", numbered(1, 2)), "")
			c.run(notes, load, createFresh, "INSERT INTO fresh SELECT id + 10, note FROM t", swapFresh)
			return load
		},
		"no-renumbering-before-a-rebuild": func(c *client) string {
			load := renumbered(c)
			c.run(createFresh, fillFresh, swapFresh)
			return load
		},
		"no-revival-of-an-undone-file": func(c *client) string {
			url := c.write("a.csv", numbered(1, 2))
			c.run(keyless)
			job := c.load(url, "")
			c.run("UNDO IMPORT JOB "+job["job_id"], "INSERT INTO t SELECT * FROM t AS OF '"+job["finished"]+"'")
			return importOf(url, "")
		},
		"no-subquery-in-a-flow": func(c *client) string {
			load := importOf(c.write("a.csv", numbered(1, 2)), "")
			c.run(notes, load, "INSERT INTO t SELECT n + 10, (SELECT note FROM t WHERE id = n) FROM (SELECT 1 AS n) ids", "DELETE FROM t WHERE id = 1")
			return load
		},
		"no-older-file-in-the-way-of-an-undo": func(c *client) string {
			load := importOf(c.writeAt(-time.Hour, "a.csv", numbered(0, 1)), "")
			c.restore(generatedKey, "INSERT INTO t (id, note) VALUES (0, 'parcel 0')")
			removal := c.load(c.write("none.csv", "id\n"), "replace_where = 'id < 10'")["job_id"]
			c.run(load)
			return "UNDO IMPORT JOB " + removal
		},
		"no-doubt-of-another-order": func(c *client) string {
			rows := linesOf(0, 100, "%d,parcel")
			c.run(notes, importOf(c.write("a.csv", "id,note\n"+strings.Join(rows, "")), ""), "UPDATE t SET id = id + 500")
			return importOf(c.write("b.csv", "id,note\n"+strings.Join(rows[50:], "")+strings.Join(rows[:50], "")), "")
		},
		"no-moved-row-behind-a-correction": func(c *client) string {
			renumbered(c)
			correction := importOf(c.write("b.csv", "id,note\n11,mended\n"), "on_duplicate = 'replace'")
			c.run(correction, "UPDATE t SET id = 21")
			return correction
		},
		"no-where-behind-a-label": func(c *client) string {
			c.write("a.csv", numbered(1, 3))
			labelled := "IMPORT INTO t FROM '" + c.write("list.txt", "a.csv") + "' WHERE id % 2 = 0 WITH manifest, label = 'night'"
			c.run(notes, "IMPORT INTO t FROM '"+c.write("b.csv", numbered(3, 5))+"' WHERE id % 2 = 1", labelled)
			c.write("list.txt", "b.csv")
			return labelled
		},
		"no-doubt-of-an-edition": func(c *client) string {
			c.run(keyless, importOf(c.write("a.csv", numbered(1, 2)), ""))
			return importOf(c.write("a.csv", numbered(1, 3)), "reused_names")
		},
		"no-doubt-of-a-name": func(c *client) string {
			c.run(keyless, importOf(c.write("a.csv", "id,note\n1,wrong\n"), ""))
			return importOf(c.write("a.csv", "id,note\n1,mended\n"), "")
		},
		"no-doubt-of-other-folders": func(c *client) string {
			c.run(keyless, importOf(c.write("a.csv", "id\n1\n"), ""))
			return importOf(c.write("note=late/a.csv", "id\n1\n"), "")
		},
		"no-older-rows-of-a-correction": func(c *client) string {
			load := importOf(c.write("a.csv", numbered(1, 2)), "on_duplicate = 'replace'")
			c.run(notes, "INSERT INTO t (id) VALUES (1)", load, "UPDATE t SET id = 2")
			return load
		},
		"no-files-behind-a-label": func(c *client) string {
			nightly := importOf(c.write("a.csv", numbered(1, 2)), "label = 'n'")
			c.run(notes, nightly)
			c.write("a.csv", numbered(2, 3))
			return nightly
		},
		"no-source-behind-a-label": func(c *client) string {
			nightly := fromStaging + " WITH label = 'n'"
			c.run(notes, keyedStaging, nightly, intoStaging(c.write("a.csv", numbered(1, 2))))
			return nightly
		},
		"no-undo-behind-a-label": func(c *client) string {
			c.run(notes)
			url := c.write("a.csv", numbered(1, 2))
			first, nightly := c.load(url, "")["job_id"], importOf(url, "on_duplicate = 'skip', label = 'n'")
			c.run(nightly, "UNDO IMPORT JOB "+first)
			return nightly
		},
		"no-inherited-label": func(c *client) string {
			c.run(notes, keyedStaging, intoStaging(c.write("a.csv", numbered(1, 2)))+" WITH label = 'n'", fromStaging, "RENAME TABLE staging TO old, t TO staging")
			return intoStaging(c.write("b.csv", numbered(2, 3))) + " WITH label = 'n'"
		},
		"no-gap-in-a-history": func(c *client) string {
			c.db.SetMaxOpenConns(1)
			c.run("SET @OLD_TIME_ZONE = @@TIME_ZONE", "SET UNIQUE_CHECKS = 0", keyless, "INSERT INTO t (id) VALUES (1)", "SET UNIQUE_CHECKS = 1")
			return importOf(c.write("a.csv", "id\n1\n"), "")
		},
		"no-notice-of-two-links": func(c *client) string {
			c.run(keyless)
			c.write("a.csv", numbered(1, 2))
			require.NoError(c.t, os.Link(c.path("a.csv"), c.path("b.csv")))
			return importOf(c.url("*.csv"), "")
		},
		"no-mark-of-a-lake": func(c *client) string {
			table := files{"a": parquetOf(t, []pricedRow{{1, 5}}), deltaCommit(0): deltaHead(t, "price", "long", "") + deltaAdd("a", "")}
			load := importOf(c.place("lake", table), "format = 'delta'")
			c.run("CREATE TABLE t (id INT, price INT)", load)
			c.place("lake", files{"b": parquetOf(t, []pricedRow{{1, 5}, {2, 6}}), deltaCommit(1): `{"remove": {"path": "a"}}` + deltaAdd("b", "")})
			return load
		},
		"no-rows-of-an-undone-copy": func(c *client) string {
			url := c.write("a.csv", numbered(1, 2))
			c.run(keyless, bareStaging, intoStaging(url))
			first := c.job(fromStaging)["job_id"]
			c.run(fromStaging+" WITH reload", "UNDO IMPORT JOB "+first)
			return importOf(url, "")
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
		"no-doubt-of-a-copy-of-some-columns": func(c *client) string {
			c.run(notes, "CREATE TABLE fresh LIKE t", "INSERT INTO t VALUES (1, 'a')", copyToFresh, "UPDATE t SET note = 'b'")
			c.run("IMPORT INTO fresh (id) FROM TABLE t WITH on_duplicate = 'update'")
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
