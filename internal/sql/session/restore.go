package session

import "github.com/dolthub/go-mysql-server/sql"

// Restores reports whether the session is between the first lines of a dump and its last.
// Those of mysqldump save the time zone in a variable, and turn unique_checks off, which has no other effect here.
func Restores(ctx *sql.Context) bool {
	_, zone, err := ctx.GetUserVariable(ctx, "old_time_zone")
	return err == nil && zone != nil && variable[int8](ctx, "unique_checks") == 0
}
