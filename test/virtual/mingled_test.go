package virtual

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

// The ledger does not know which stored rows a correction has met, so any older row of its table may be its file's.
func TestACopyOfOlderRowsNeedsNoReloadAfterACorrection(t *testing.T) {
	t.Parallel()
	refusal := Compute(t, Config{Nodes: 1}, func(t *testing.T, c *Cluster) string {
		c.WriteFile("night.csv", "id,v\n1,1\n2,2\n")
		c.WriteFile("fix.csv", "id,v\n1,7\n3,3\n")
		db := c.Nodes[0].DB("")
		execute(t, db, "CREATE DATABASE d", "CREATE TABLE d.a (id INT PRIMARY KEY, v INT)", "CREATE TABLE d.b (id INT, v INT)",
			"IMPORT INTO d.a FROM 'file://night.csv'", "IMPORT INTO d.a FROM 'file://fix.csv' WITH on_duplicate = 'replace'",
			"IMPORT INTO d.b FROM 'file://fix.csv'")
		if _, err := db.Exec("IMPORT INTO d.b FROM TABLE d.a WHERE id = 2"); err != nil {
			require.ErrorContains(t, err, "reload")
			return err.Error()
		}
		return ""
	})
	knownbug.Open(t, "copy-of-older-rows-needs-reload-after-a-correction", func() error {
		if refusal == "" {
			return nil
		}
		return errors.New(refusal)
	})
}
