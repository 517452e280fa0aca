package sqlexpr

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlvalue"
)

// columnCoercibility is the rank of a column's collation. A COLLATE clause has a lower one, and a constant a higher.
const columnCoercibility, constantCoercibility = 2, 4

// collationOf returns the collation under which the operands compare, or "" if they
// are not all text or compare as bytes.
func collationOf(ctx *sql.Context, operands ...sql.Expression) string {
	if hasType(ctx, operands, func(t sql.Type) bool { return t != types.Null && !isText(t) }) {
		return ""
	}
	collation, _ := stringType(ctx, nonNull(ctx, operands)).CollationCoercibility(ctx) // among constants, the connection's
	order := orderOf(collation)
	if order != "" && HasOldWeights(ctx, operands...) {
		return order + schema.OldWeights
	}
	return order
}

// orderOf returns a collation's name for codec.OrderKey, or "" if that has none.
func orderOf(collation sql.CollationID) string {
	name := schema.Twin(collation.Name())
	if strings.HasPrefix(name, "utf8mb3_unicode") { // for the expansions
		name = strings.Replace(name, "mb3", "mb4", 1)
	}
	if !codec.HasOrder(name) {
		return ""
	}
	return name
}

// coercibility merges the collations of texts, and returns the one that wins with its rank. All that are weaker than a column's rank alike.
// Many of the engine's functions lose the columns and COLLATE clauses that their text comes from, so it looks into those.
func coercibility(ctx *sql.Context, operands []sql.Expression) (collation sql.CollationID, rank byte) {
	collation, rank = sql.Collation_Unspecified, columnCoercibility+1
	for _, e := range operands {
		if !isText(e.Type(ctx)) {
			continue
		}
		own, ownRank := sql.GetCoercibility(ctx, e)
		named := isA[*call](e) || isA[*collection](e) // the engine's expressions give its default in place of the connection's collation
		if !named && !makesOwnText(e) && ownRank > 0 && len(e.Children()) > 0 {
			inner, innerRank := coercibility(ctx, e.Children())
			if named = inner == own; innerRank <= columnCoercibility {
				own, ownRank = inner, innerRank
			}
		}
		switch {
		case ownRank <= columnCoercibility && ownRank < rank:
			collation, rank = own, ownRank
		case ownRank <= columnCoercibility:
			collation, rank = resolve(collation, rank, own, ownRank)
		case rank > columnCoercibility && own != sql.Collation_binary && (own != sql.Collation_Default || named && own != nearest(ctx.GetCollation())):
			if collation == sql.Collation_Unspecified || isBinary(own) && !isBinary(collation) {
				collation = nearest(own)
			}
		}
	}
	if collation == sql.Collation_Unspecified { // text that a function or a number gives is typed with the default, and has the connection's
		collation = nearest(ctx.GetCollation())
	}
	return collation, rank
}

// resolve has the wider character set win among equal ranks. The engine makes bytes of utf8mb3 beside utf8mb4.
func resolve(a sql.CollationID, aRank byte, b sql.CollationID, bRank byte) (sql.CollationID, byte) {
	switch sets := [2]sql.CharacterSetID{a.CharacterSet(), b.CharacterSet()}; {
	case aRank == bRank && sets == [2]sql.CharacterSetID{sql.CharacterSet_utf8mb4, sql.CharacterSet_utf8mb3}:
		return a, aRank
	case aRank == bRank && sets == [2]sql.CharacterSetID{sql.CharacterSet_utf8mb3, sql.CharacterSet_utf8mb4}:
		return b, bRank
	}
	return sql.ResolveCoercibility(a, aRank, b, bRank)
}

// checkSpelt refuses a constant that the character set of the winning collation cannot spell, as MySQL does.
func checkSpelt(ctx *sql.Context, operands ...sql.Expression) error {
	if !slices.ContainsFunc(operands, func(e sql.Expression) bool { return isNarrow(ctx, e) }) || isUnrevised(ctx) {
		return nil
	}
	operands = mapped(ctx, operands, asLabel)
	collation, _ := coercibility(ctx, operands)
	for _, e := range operands {
		if !isText(e.Type(ctx)) {
			continue
		} else if value, ok := constant(ctx, e); ok && !schema.Spells(collation.Name(), fmt.Sprint(value)) {
			return fault.New(fault.BadInput, "Illegal mix of collations: %s cannot spell a constant that it is compared with", collation).
				WithCode(mysql.ERCantAggregate2Collations)
		}
	}
	return nil
}

// checkSpeltOperands is checkSpelt for those of a comparison, which may be rows, or a list after IN.
func checkSpeltOperands(ctx *sql.Context, operands []sql.Expression) error {
	first, others := operands[0], slices.DeleteFunc(slices.Clone(operands[1:]), func(e sql.Expression) bool { return e == nil })
	row, isRow := first.(expression.Tuple)
	if list, ok := others[0].(expression.Tuple); ok && (!isRow || len(list) > 0 && isA[expression.Tuple](list[0])) {
		others = list
	}
	if !isRow {
		return checkSpelt(ctx, append([]sql.Expression{first}, others...)...)
	}
	for i, part := range row {
		column := []sql.Expression{part}
		for _, other := range others {
			if other, ok := other.(expression.Tuple); ok && i < len(other) {
				column = append(column, other[i])
			}
		}
		if err := checkSpelt(ctx, column...); err != nil {
			return err
		}
	}
	return nil
}

// isNarrow reports whether a text's character set is utf8mb3 or ascii. The names in information_schema hold more than their type says.
func isNarrow(ctx *sql.Context, e sql.Expression) bool {
	if field, ok := e.(*expression.GetField); ok && strings.EqualFold(field.Database(), sql.InformationSchemaDatabaseName) {
		return false
	}
	text, ok := e.Type(ctx).(sql.TypeWithCollation)
	return ok && schema.Twin(text.Collation().Name()) != text.Collation().Name()
}

// ownText are the functions whose text has nothing of its arguments' collations.
var ownText = strings.Fields(`bin conv date_format dayname format from_unixtime hex inet_ntoa json_pretty json_quote json_type json_unquote
	md5 monthname oct sha sha1 sha2 time_format to_base64`)

func makesOwnText(e sql.Expression) bool {
	f, ok := e.(sql.FunctionExpression)
	return ok && slices.Contains(ownText, strings.ToLower(f.FunctionName()))
}

func isBinary(collation sql.CollationID) bool { return strings.HasSuffix(collation.Name(), "_bin") }

// nearest returns the collation of utf8mb4 that stands for a connection's. Text in any other character set is ASCII or UTF-8 too.
func nearest(collation sql.CollationID) sql.CollationID {
	switch {
	case collation == sql.Collation_binary:
		return sql.Collation_Default
	case collation.CharacterSet() == sql.CharacterSet_utf8mb4:
		return collation
	case isBinary(collation):
		return sql.Collation_utf8mb4_bin
	case collation == sql.Collation_utf8mb3_unicode_ci:
		return sql.Collation_utf8mb4_unicode_ci
	case strings.HasSuffix(collation.Name(), "_ci"):
		return sql.Collation_utf8mb4_general_ci
	default:
		return collation
	}
}

// underOneCollation is for IN, BETWEEN and CASE, which compare all their strings under the collation that wins among them all.
// It returns a first operand that carries that collation into each comparison.
func underOneCollation(ctx *sql.Context, first sql.Expression, others []sql.Expression) sql.Expression {
	all := slices.DeleteFunc(nonNull(ctx, append([]sql.Expression{first}, others...)), func(e sql.Expression) bool { return isNumber(e.Type(ctx)) })
	if !types.IsText(first.Type(ctx)) || !allOfType(ctx, all, types.IsText) { // beside a time, MySQL compares each pair on its own
		return first
	}
	common := stringType(ctx, all)
	_, rank := coercibility(ctx, all)
	if !slices.ContainsFunc(all[1:], func(e sql.Expression) bool {
		return !stringType(ctx, []sql.Expression{first, e}).Equals(common) || rank == 0 && checkMix(ctx, first, e) != nil
	}) {
		return first
	}
	carrier := wrap("carrier", first, common, func(ctx *sql.Context, value any) (any, error) { return valueAs(ctx, value, common) })
	carrier.ownCollation = true
	return ranked(carrier, 0)
}

// checkMix refuses to compare texts if nothing decides between their collations. A single binary one does.
func checkMix(ctx *sql.Context, left, right sql.Expression) error {
	lefts, rights, areRows := rows(left, right)
	for i := 0; areRows && i < len(lefts); i++ {
		if err := checkMix(ctx, lefts[i], rights[i]); err != nil {
			return err
		}
	}
	l, lRank := coercibility(ctx, []sql.Expression{left})
	r, rRank := coercibility(ctx, []sql.Expression{right})
	decided := lRank > 0 && isBinary(l) != isBinary(r)
	if l == r || lRank != rRank || lRank > columnCoercibility || decided || l.CharacterSet() != r.CharacterSet() {
		return nil
	}
	return fault.New(fault.BadInput, "Illegal mix of collations (%s) and (%s): add a COLLATE clause", l, r).WithCode(mysql.ERCantAggregate2Collations)
}

// collated turns text into bytes that are equal where an index's keys are, so that scans and lookups agree.
// The engine's own comparisons know nothing of trailing spaces, or of ß being ss.
//
// A column's old weights decide only its order. Its index finds all that is equal under MySQL's, and a scan drops the rest.
func collated(ctx *sql.Context, e sql.Expression, collation string, use purpose) sql.Expression {
	if collation == "" {
		return e
	}
	if use == forEquality && ctx.Value(oldEqualityKey{}) == nil {
		collation = strings.TrimSuffix(collation, schema.OldWeights)
	}
	return collationKey(refusingGaps(ctx, e, collation, use), collation)
}

func collationKey(e sql.Expression, collation string) sql.Expression {
	return wrap(collation, e, types.LongBlob, func(ctx *sql.Context, value any) (any, error) {
		text, err := sqlvalue.StringOf(ctx, value)
		return string(codec.OrderKey(collation, []byte(text))), err
	})
}

// Ordered returns a type of text that compares as collated does.
func Ordered(text sql.Type, collation string) sql.Type {
	if collation == "" {
		return text
	}
	return orderedText{text.(types.StringType), collation}
}

type orderedText struct {
	types.StringType
	collation string
}

func (o orderedText) Promote() sql.Type { return Ordered(o.StringType.Promote(), o.collation) }

func (o orderedText) Compare(ctx context.Context, a, b any) (int, error) {
	if hasNull, order := types.CompareNulls(a, b); hasNull {
		return order, nil
	}
	x, xErr := sqlvalue.StringOf(ctx, a)
	y, yErr := sqlvalue.StringOf(ctx, b)
	return bytes.Compare(codec.OrderKey(o.collation, []byte(x)), codec.OrderKey(o.collation, []byte(y))), errors.Join(xErr, yErr)
}
