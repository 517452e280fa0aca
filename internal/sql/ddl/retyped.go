package ddl

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// retypesCheck reports whether a CHECK of old computes in other types in final, as when a wider integer beside a FLOAT
// makes both a DOUBLE. Stored rows may then break it.
func retypesCheck(ctx *sql.Context, old, final *schema.Table) bool {
	return slices.ContainsFunc(final.Checks, func(check schema.Check) bool {
		return old.HasCheck(check) && !slices.Equal(typesIn(ctx, old, check), typesIn(ctx, final, check))
	})
}

// typesIn lists the types of a CHECK's operations on numbers, with all integers as one. It gives none if the CHECK cannot be used.
func typesIn(ctx *sql.Context, t *schema.Table, check schema.Check) (all []query.Type) {
	bound, err := sqltype.Bind(ctx, t, check.Expression)
	if err != nil {
		return nil
	}
	for left := []sql.Expression{bound}; len(left) > 0; left = append(left[1:], left[0].Children()...) {
		switch typ := left[0].Type(ctx).Type(); {
		case len(left[0].Children()) == 0:
		case typ == sqltypes.TypeJSON: // which tells whether an integer is unsigned
			for _, operand := range left[0].Children() {
				if sqltypes.IsUnsigned(operand.Type(ctx).Type()) {
					all = append(all, sqltypes.Uint64)
				}
			}
		case sqltypes.IsIntegral(typ):
			all = append(all, sqltypes.Int64)
		case sqltypes.IsFloat(typ) || typ == sqltypes.Decimal:
			all = append(all, typ)
		}
	}
	return all
}
