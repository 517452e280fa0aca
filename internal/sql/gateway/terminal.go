package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/sql/statement"
)

// A job's row is some 700 characters wide. A person at the mysql prompt gets only the columns that tell what an import did.
// Programs get them all, and so does mysql with -e or a script.
var (
	alwaysShown = strings.Fields("job_id table_name state files rows")
	shownIfSet  = strings.Fields("skipped_rows skipped_files ignored_files attached replaced_rows duplicate_rows deleted_rows filtered_rows error")
)

// isAtPrompt tells from a login that its client is the mysql command, and reads a terminal.
func isAtPrompt(flags uint32, login []byte) bool {
	const interactive = 1 << 10
	return flags&interactive != 0 && bytes.Contains(login, []byte("\x0cprogram_name\x05mysql"))
}

func (s Statement) isImport() bool {
	own, isOwn := s.Parsed.(sqlparser.InjectedStatement)
	return isOwn && statement.Is(own, "IMPORT INTO")
}

// forTerminal narrows the reply to an import.
func forTerminal(ctx *sql.Context, heading sql.Schema, jobs sql.RowIter) (narrow sql.Schema, _ sql.RowIter, _ error) {
	var wide []sql.Row
	if err := eachRow(ctx, jobs, func(row sql.Row) error { wide = append(wide, row); return nil }); err != nil {
		return nil, nil, err
	}
	rows := make([]sql.Row, len(wide))
	for at, column := range heading {
		isSet := func(row sql.Row) bool { return row[at] != nil && row[at] != false && fmt.Sprint(row[at]) != "0" }
		if slices.Contains(alwaysShown, column.Name) || slices.Contains(shownIfSet, column.Name) && slices.ContainsFunc(wide, isSet) {
			narrow = append(narrow, column)
			for i := range rows {
				rows[i] = append(rows[i], wide[i][at])
			}
		}
	}
	return narrow, sql.RowsToRowIter(rows...), nil
}
