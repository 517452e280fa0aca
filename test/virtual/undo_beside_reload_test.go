//go:build testhooks

package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// A night has been renumbered and removed. An import brings it back under its first keys, and an undo under the others.
// No key notices that, so the guard must, wherever one of them stands while the other runs.
func TestAnUndoAndAnImportNeverBothBringANightBack(t *testing.T) {
	for _, options := range []string{"", replacing, "on_duplicate = 'skip'"} {
		t.Run(options, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				for n, step := range []string{
					"before-claim", "after-claim", "before-input", "before-prepare", "after-prepare", "after-draft", "after-restamp",
					"before-undo-scan", "before-count", "before-contend", "before-publish",
				} {
					for first := range 2 {
						table := fmt.Sprintf("t%d_%d", n, first)
						k.WriteFile(table+"/night.csv", "id\n1\n2\n")
						k.WriteFile(table+"/none.csv", "id\n")
						from := "IMPORT INTO " + table + " FROM 's3://files/" + table
						execute(k.T, k.db, "CREATE TABLE "+table+" (id INT PRIMARY KEY)", from+"/night.csv'", "UPDATE "+table+" SET id = id + 10")
						removal := k.succeeds(k.send(0, from+"/none.csv' WITH replace_where = 'id > 0'"))
						statements := []string{from + "/night.csv'", fmt.Sprint("UNDO IMPORT JOB ", removal.ID)}
						if options != "" {
							statements[0] += " WITH " + options
						}

						release := testhook.Set(step)
						held := k.send(0, statements[first])
						testhook.LetOthersPass(step)
						passing := k.send(1, statements[1-first])
						time.Sleep(moment)
						release()
						_, heldErr := held()
						_, passingErr := passing()

						var rows int
						require.NoError(k, k.db.QueryRow("SELECT COUNT(*) FROM "+table).Scan(&rows))
						require.Equal(k, 2, rows, "%s at %s: %v, %v", statements[first], step, heldErr, passingErr)
					}
				}
			})
		})
	}
}

// The import has a lower id than the removal, which passes it while it lists its files.
func TestAnUndoMeetsAnImportThatWasSentBeforeItsRemoval(t *testing.T) {
	withHooks(t, func(k *ticking) {
		for table, isRebuilt := range map[string]bool{"rebuilt": true, "mended": false} {
			k.WriteFile(table+"/night.csv", "id\n1\n2\n")
			night := "IMPORT INTO " + table + " FROM 's3://files/" + table + "/*.csv'"
			if execute(k.T, k.db, "CREATE TABLE "+table+" (id INT)", night); isRebuilt {
				execute(k.T, k.db, "CREATE TABLE fresh AS SELECT * FROM rebuilt", "RENAME TABLE rebuilt TO old, fresh TO rebuilt")
			} else {
				k.WriteFile(table+"/night.csv", "id\n3\n4\n")
			}
			release := testhook.Set("before-plan")
			again := k.send(0, night)
			testhook.LetOthersPass("before-plan")
			execute(k.T, k.db, "DELETE FROM "+table+" WHERE id > 0")
			release()
			removal := k.succeeds(k.send(0, "SHOW IMPORT JOBS WHERE kind = 'delete' AND table_name = '"+table+"'")).ID
			require.Less(k, k.succeeds(again).ID, removal)
			k.fails(k.send(0, fmt.Sprint("UNDO IMPORT JOB ", removal)), "holds rows that the job removed again")
		}
	}, "delete-as-job")
}
