package statement

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
)

var (
	// SessionBound functions read or change what a job's workers do not have.
	SessionBound = append(strings.Fields(`connection_id current_user database schema user session_user system_user version found_rows row_count
		last_insert_uuid load_file benchmark`), Effectful...)
	// Effectful functions wait, change the session, or read what other sessions change while a statement runs.
	Effectful = strings.Fields(`sleep last_insert_id get_lock release_lock release_all_locks is_free_lock is_used_lock`)
	// Random functions may give another value each time, even while the statement's clock stands still.
	Random = strings.Fields(`sysdate rand random_bytes uuid uuid_short`)
)

// RefuseInJob fails for a part of a condition that would not give one answer for one row on every node.
func RefuseInJob(node ast.SQLNode) error {
	switch n := node.(type) {
	case *ast.Subquery:
		return fault.NotSupported("a subquery in a job's condition")
	case *ast.Default:
		return fault.NotSupported("DEFAULT() in a job's condition")
	case *ast.FuncExpr:
		if name := n.Name.Lowered(); slices.Contains(SessionBound, name) || slices.Contains(Random, name) {
			return fault.NotSupported("%s() in a job's condition", strings.ToUpper(name))
		}
	}
	return nil
}
