package sqlexpr

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/sqlvalue"
	"bulkhead/internal/data/timezone"
)

// A TIMESTAMP travels as a reading of the session's clocks, which show an hour twice when they are set back.
// Against each other, TIMESTAMPs go by their instants. Against anything else they go by the clock.

// isZoned reports whether e is a TIMESTAMP whose readings are not its instants.
func isZoned(ctx *sql.Context, e sql.Expression) bool {
	return types.IsTimestampType(e.Type(ctx)) && sqlvalue.SessionZone(ctx) != time.UTC
}

const instantCall = "instant of a TIMESTAMP"

// byInstant gives a TIMESTAMP's instant, and leaves anything else.
func byInstant(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !isZoned(ctx, e) {
		return e
	}
	zone := sqlvalue.SessionZone(ctx)
	return wrap(instantCall, e, datetime(sqlvalue.MicroDigits), func(_ *sql.Context, value any) (any, error) {
		if clock, ok := value.(time.Time); ok {
			return timezone.Instant(clock, zone), nil
		}
		return value, nil
	})
}

// orderedTimestamp is the type of TIMESTAMPs that keep their readings, and are ordered by their instants.
type orderedTimestamp struct {
	sql.DatetimeType
	zone *time.Location
}

func (o orderedTimestamp) Compare(ctx context.Context, a, b any) (int, error) {
	x, isTime := a.(time.Time)
	if y, both := b.(time.Time); isTime && both {
		return timezone.Instant(x, o.zone).Compare(timezone.Instant(y, o.zone)), nil
	}
	return o.DatetimeType.Compare(ctx, a, b)
}

// CompareTimes orders two values of a type.
func CompareTimes(ctx *sql.Context, typ sql.Type, x, y time.Time) int {
	if timezone.Repeated(x) != timezone.Repeated(y) && types.IsTimestampType(typ) {
		zone := sqlvalue.SessionZone(ctx)
		x, y = timezone.Instant(x, zone), timezone.Instant(y, zone)
	}
	return x.Compare(y)
}
