package plan

import (
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/lake"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// Rules rise with each cluster version that makes other rows of the same files, defaults or condition. A job keeps
// those that it was submitted under. If they are not the newest, nodes of an earlier release may make some of its rows.
var Rules = compat.Steps[int]{6: 4}

// formerRules are those of 0.6.
const formerRules = 3

// FollowedRules returns the rules by which this binary runs a job that names some. It lacks those before compat.Oldest.
func FollowedRules(named int) int { return max(named, Rules.At(compat.Oldest)) }

// MakesFormerKeys reports whether 0.6 surely made the same primary keys of the same input. No binary repeats its misreadings.
// Typed files may be Avro's, whose decimals it could take for text.
func (r *Recipe) MakesFormerKeys(typed bool) bool {
	key := namesOf(r.Table, r.Table.IdentifyingColumns())
	assignments, reads := r.Transform.Behind(key...)
	hasKeyOf := func(kinds ...schema.Kind) bool {
		return slices.ContainsFunc(slices.Concat(key, reads), func(name string) bool {
			position, isColumn := r.Table.Column(name)
			return isColumn && slices.Contains(kinds, r.Table.Columns[position].Type.Kind)
		})
	}
	isComputed := slices.ContainsFunc(assignments, func(a convert.Assignment) bool { return !a.Value.IsInput && len(a.Value.Reads) > 0 })
	zone, _ := sqltype.Zone(r.TimeZone) // an unknown one is not UTC
	switch o := r.Options; {
	case o.Dialect.Kind.IsLake():
		isTimeInKey := func(c lake.Column) bool {
			return c.Type.Name == "timestamptz" && slices.ContainsFunc(key, func(name string) bool { return strings.EqualFold(name, c.Name) })
		}
		return !isComputed && !slices.ContainsFunc(r.Lake, isTimeInKey) && !hasKeyOf(schema.Float, schema.DateTime, schema.Timestamp, schema.Enum)
	case typed && r.Source() == nil && hasKeyOf(schema.Decimal, schema.Float):
		return false
	case o.Dialect.IsLoadData() && slices.Contains([]string{"ibm866", "iso-8859-8"}, o.Dialect.Encoding) && (isComputed || hasKeyOf(schema.Text)):
		return false
	default:
		return !isComputed || o.DateFormat == "" && o.DecimalSeparator != "," && zone == time.UTC && !hasKeyOf(schema.Binary, schema.Enum, schema.Time)
	}
}
