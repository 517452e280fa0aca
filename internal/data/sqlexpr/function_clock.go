package sqlexpr

import (
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlvalue"
	"bulkhead/internal/data/timezone"
)

// clockFunctions maps each function that reads the clock to the name under which it prints.
var clockFunctions = map[string]string{
	"now": "now", "current_timestamp": "now", "localtime": "now", "localtimestamp": "now", "sysdate": "sysdate", "utc_timestamp": "utc_timestamp",
	"curdate": "curdate", "current_date": "curdate", "utc_date": "utc_date",
	"curtime": "curtime", "current_time": "curtime", "utc_time": "utc_time",
}

// clock is what the session's clock shows when the statement starts. The engine's functions go by the machine's zone.
type clock struct {
	name  string
	typ   sql.Type
	scale int
}

var _ sql.FunctionExpression = (*clock)(nil)

func readingClock(name string) constructor {
	return func(_ *sql.Context, args []sql.Expression) (sql.Expression, error) {
		c, most := &clock{name: name}, 1
		if name == "curdate" || name == "utc_date" {
			c.typ, most = types.Date, 0
		}
		if len(args) > most {
			return nil, sql.ErrInvalidArgumentNumber.New(name, most, len(args))
		} else if len(args) == 1 {
			digits, ok := args[0].(*expression.Literal)
			if !ok || !isWhole(digits.Typ) || sqlvalue.IntegerOf(nil, digits.Value()) < 0 {
				return nil, sql.ErrSyntaxError.New(name + " takes a number of digits")
			} else if c.scale = sqlvalue.IntegerOf(nil, digits.Value()); c.scale > sqlvalue.MicroDigits {
				return nil, fault.New(fault.BadInput, "Too-big precision %d specified for '%s'. Maximum is 6.", c.scale, name).WithCode(1426)
			}
		}
		if name == "curtime" || name == "utc_time" {
			c.typ = types.Time
			return WithScale(c, c.scale), nil
		} else if c.typ == nil {
			c.typ = datetime(c.scale)
		}
		return c, nil
	}
}

func (c *clock) FunctionName() string         { return c.name }
func (c *clock) Description() string          { return c.name }
func (c *clock) Resolved() bool               { return true }
func (c *clock) Type(*sql.Context) sql.Type   { return c.typ }
func (c *clock) IsNullable(*sql.Context) bool { return false }
func (c *clock) IsNonDeterministic() bool     { return c.name == "sysdate" }
func (c *clock) Children() []sql.Expression   { return nil }

func (c *clock) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) { return c, nil }

func (c *clock) String() string {
	return strings.Replace(fmt.Sprintf("%s(%d)", strings.ToUpper(c.name), c.scale), "(0)", "()", 1)
}

func (c *clock) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	instant, zone := ctx.QueryTime(), time.UTC
	if c.name == "sysdate" {
		instant = time.Now()
	}
	if !strings.HasPrefix(c.name, "utc_") {
		zone = sqlvalue.SessionZone(ctx)
	}
	switch at := timezone.Clock(instant.Truncate(sqlvalue.LastDigit(c.scale)), zone); {
	case types.IsDateType(c.typ):
		return sqlvalue.Midnight(at), nil
	case types.IsTimespan(c.typ):
		return sqlvalue.Timespan(at.Sub(sqlvalue.Midnight(at))), nil
	default:
		return at, nil
	}
}
