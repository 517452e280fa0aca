package planner

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

const erUpdateWithoutKey = 1175

// checkSafe refuses, under SafeUpdates, an UPDATE or DELETE with no LIMIT if no index narrows a table that it changes.
// It follows the planning of the statement's scans.
func (b *binder) checkSafe(changed []*source, limit *ast.Limit) {
	if _, explains := b.tree.(*ast.Explain); !b.SafeUpdates || explains || limit != nil {
		return
	}
	if slices.ContainsFunc(changed, func(t *source) bool { return !t.mayNarrow }) {
		refuse(erUpdateWithoutKey, "You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column.")
	}
}
