package admin

import (
	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/schema"
)

// AuthorizePast keeps a grant on a name from opening another table that once had it. AS OF needs SELECT on that
// table's present name or, if it is gone, what UNDROP needs.
func (a *Admin) AuthorizePast(ctx *sql.Context, then *schema.Table) error {
	name, dropped, err := a.Catalog.LastName(ctx, then)
	switch {
	case err != nil:
		return err
	case dropped:
		return a.caller(ctx).Require(name, sql.PrivilegeType_Select, sql.PrivilegeType_Drop)
	}
	return a.caller(ctx).Require(name, sql.PrivilegeType_Select)
}
