package sqlexpr

import (
	"regexp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/data/sqlvalue"
)

// The engine gives each character one weight. Under the collations that no column can have, that is wrong for some
// texts. A comparison of such a text is refused.
var (
	// languageGap matches what some language reads as one letter, and all beyond ASCII, which it may read as several.
	languageGap = regexp.MustCompile(`(?i)aa|ch|ll|[ln]j|[cz]s|[ds]z|[glnt]y|[^\x00-\x7f]`)
	// accentGap matches the characters that sort by several weights under 0900_as_ci and 0900_as_cs. Equality is right.
	accentGap = regexp.MustCompile(`[ĿŀӤӥǄ-ǌǱ-ǳⅠ-ⅿ]`)
)

// purpose is what texts are compared for.
type purpose int

const (
	forEquality purpose = iota
	forOrder
)

// gapOf returns what matches the texts that a collation would compare wrongly, or nil if there are none.
// A language's collation that is not the connection's comes from a restored CHECK, whose rows must go on passing it.
func gapOf(ctx *sql.Context, collation string, use purpose) *regexp.Regexp {
	switch {
	case use == forOrder && strings.HasPrefix(collation, "utf8mb4_0900_as_"):
		return accentGap
	case sqltree.IsLanguageCollation(collation) && collation == ctx.GetCollation().Name():
		return languageGap
	default:
		return nil
	}
}

// refusingGaps returns a text that fails if it cannot be compared as MySQL would.
func refusingGaps(ctx *sql.Context, e sql.Expression, collation string, use purpose) sql.Expression {
	gap := gapOf(ctx, collation, use)
	if gap == nil {
		return e
	}
	return wrap("comparable", e, e.Type(ctx), func(ctx *sql.Context, value any) (any, error) {
		text, err := sqlvalue.StringOf(ctx, value)
		if found := gap.FindString(text); found != "" {
			return nil, fault.NotSupported("comparing text with '%s' under %s", found, collation)
		}
		return value, err
	})
}

// asComparedText is asText for the arguments of a function that compares them under a type's collation.
func asComparedText(typ sql.Type, use purpose) rewrite {
	return func(ctx *sql.Context, e sql.Expression) sql.Expression {
		return refusingGaps(ctx, asText(ctx, e), typ.(sql.StringType).Collation().Name(), use)
	}
}
