package gateway

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/sqltext"
	"bulkhead/internal/sql/session"
)

// restoreSplit is into how many parts a dump's INSERT is cut when it is too large.
const restoreSplit = 8

// restoreInParts follows a query, and returns its error unless that refused a dump's INSERT for its size.
//
// mysqldump fills each INSERT to a megabyte, whatever its rows and their index entries need. Each commits by itself,
// so the parts are the INSERTs of a dump with shorter lines.
func (c *connection) restoreInParts(text string, refusal error) error {
	if !tooLarge(refusal) || !session.Restores(c.session) || !session.Autocommit(c.session) {
		return refusal
	}
	head, rows := sqltext.CutRows(text, sql.LoadSqlMode(c.session).ParserOptions())
	if len(rows) < 2 {
		return refusal
	}
	c.command.release(c.sentAhead)
	var total types.OkResult
	stored, err := c.insertInParts(head, rows, &total)
	if err == nil {
		c.session.GetLastQueryInfo().RowCount.Store(int64(total.RowsAffected))
		c.sendOK(total, 0)
		return nil
	}
	failure := *c.asMySQL(err)
	failure.Message += fmt.Sprintf(" (the restore has stored the first %d rows of this INSERT)", stored)
	return &failure
}

func (c *connection) insertInParts(head string, rows []string, total *types.OkResult) (stored int, err error) {
	for part := range slices.Chunk(rows, (len(rows)+restoreSplit-1)/restoreSplit) {
		done := len(part)
		text := head + strings.Join(part, ",")
		err := c.inTurn(text, true, func(ctx *sql.Context) error {
			stmt, _, err := c.gateway.Parse(ctx, text, false)
			if err != nil {
				return err
			}
			return c.execute(ctx, stmt, reply{total: total})
		})
		if tooLarge(err) && len(part) > 1 {
			done, err = c.insertInParts(head, part, total)
		} else if err != nil {
			done = 0
		}
		if stored += done; err != nil {
			return stored, err
		}
	}
	return stored, nil
}

// addPart counts one part's outcome in that of the whole INSERT.
func addPart(total *types.OkResult, part types.OkResult) {
	sum, _ := total.Info.(session.RecordsInfo) // the first part finds none
	info, _ := part.Info.(session.RecordsInfo) // a part of one row has none
	sum.Records += max(info.Records, 1)
	sum.Duplicates += info.Duplicates
	*total = types.OkResult{RowsAffected: total.RowsAffected + part.RowsAffected, InsertID: part.InsertID, Info: sum}
}
