//go:build testhooks

package virtual

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
)

// A row keeps its import's ticket under another key, where the undo must not retire it.
func TestAnUndoLeavesARowThatWasMovedAndPutBack(t *testing.T) {
	const beyond, among = "UPDATE t SET id = 900, code = 'moved' WHERE id = 20", "UPDATE t SET id = 33, code = 'moved' WHERE id = 20"
	for name, c := range map[string]struct {
		moves []string
		hook  string
		left  string
	}{
		"beyond its import's keys": {moves: []string{beyond}, left: "35,older,0 900,moved,2"},
		"among them":               {moves: []string{among}, left: "33,moved,2 35,older,0"},
		"before a backfill": {
			moves: []string{among, "UPDATE t SET n = n + 1", "UPDATE t SET n = n - 1"}, hook: "backfill-any-rows", left: "33,moved,2 35,older,0",
		},
		"to an older row's key": {
			moves: []string{"DELETE FROM t WHERE id = 35", "UPDATE t SET id = 35, code = 'moved' WHERE id = 20"}, left: "35,moved,2",
		},
	} {
		t.Run(name, func(t *testing.T) {
			withHooks(t, func(k *ticking) {
				k.load("35,older,0", "")
				var rows []string
				for n := 1; n <= 60; n++ {
					rows = append(rows, fmt.Sprintf("%d,c%d,%d", 10*n, n, n))
				}
				job := k.load(strings.Join(rows, " "), "")
				if c.hook != "" {
					testhook.Set(c.hook)
				}
				execute(k.T, k.db, c.moves...)
				k.fails(k.undo(job), "cannot be undone")
				execute(k.T, k.db, "INSERT INTO t (id, code, n) VALUES (20, 'c2', 2)")
				k.succeeds(k.undo(job))
				require.Equal(k, c.left, k.rows())
			}, "retire-any-rows")
		})
	}
}
