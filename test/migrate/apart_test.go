package migrate_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnImportHoldsBackNoOtherTable(t *testing.T) {
	w := newWorld(t)
	c := w.connect(2)
	c.createParcels()
	c.exec("RENAME TABLE parcels TO boxes")
	c.createParcels()
	held := w.Hook("before-publish")
	first := w.records(c, w.night(1000)+" WITH detached")[0]["job_id"]
	second := w.records(c, strings.Replace(w.night(2000), "parcels", "boxes", 1)+" WITH detached")[0]["job_id"]
	w.until("both imports are verified", func() bool {
		a, b := w.records(c, "SHOW IMPORT JOB "+first)[0], w.records(c, "SHOW IMPORT JOB "+second)[0]
		return a["phase"] == "publish" && b["phase"] == "publish"
	})
	c.exec("CREATE TABLE crates (id INT PRIMARY KEY)", "ALTER TABLE crates ADD kg INT")
	c.want("SELECT (SELECT COUNT(*) FROM parcels), (SELECT COUNT(*) FROM boxes)", "2,2")
	held.Release()

	require.Equal(t, "succeeded", w.await(c, first)["state"])
	require.Equal(t, "succeeded", w.await(c, second)["state"])
	c.want("SELECT (SELECT MAX(id) FROM parcels), (SELECT MAX(id) FROM boxes)", "1499,2499")
}

func TestAnIndexBuildIsCancelledFromAnotherNode(t *testing.T) {
	w := newWorld(t)
	c := w.connect(3)
	c.createParcels()
	before := c.text("SHOW CREATE TABLE parcels")
	held := w.Hook("before-publish")
	built := w.connect(2).start("CREATE UNIQUE INDEX by_code ON parcels (code)")
	held.Reached()
	id := w.records(c, "SHOW IMPORT JOBS")[0]["job_id"]
	c.exec("CANCEL IMPORT JOB " + id)
	requireError(t, <-built, 1317, "")
	held.Release()

	c.want("SHOW CREATE TABLE parcels", before)
	c.exec("INSERT INTO parcels VALUES (3, 'P1', 3, NULL)")
	c.checkTable("parcels")
}

// Rows are written only by a commit or by a job, and here either would wait for ever.
func TestChangingColumnsRewritesNoRow(t *testing.T) {
	w := newWorld(t)
	c := w.connect(2)
	c.createParcels()
	for _, hook := range []string{"after-prewrite", "before-publish"} {
		defer w.Hook(hook).Release()
	}
	c.exec("ALTER TABLE parcels ADD hub CHAR(3) NOT NULL DEFAULT 'OSL', DROP note, MODIFY id BIGINT, RENAME COLUMN kg TO mass")
	c.want("SELECT id, mass, hub FROM parcels ORDER BY id", "1,1,OSL;2,2,OSL")
}
