package executor

import (
	"context"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
)

// Meter is told what the operators under it cost, in rows read. Its error ends their run.
type Meter func(rows int) error

// ErrLarge is the error of a Meter. The operators that it has stopped may be run again.
var ErrLarge = errors.New("the query is left to the nodes")

type meterKey struct{}

// WithMeter returns a context in which operators report to a meter, after the meters that ctx has already.
func WithMeter(ctx *sql.Context, meter Meter) *sql.Context {
	outer, _ := ctx.Value(meterKey{}).(Meter)
	return ctx.WithContext(context.WithValue(ctx.Context, meterKey{}, Meter(func(rows int) error {
		if outer != nil {
			if err := outer(rows); err != nil {
				return err
			}
		}
		return meter(rows)
	})))
}

// Spend tells the meters of some work.
func Spend(ctx *sql.Context, rows int) error {
	if meter, ok := ctx.Value(meterKey{}).(Meter); ok {
		return meter(rows)
	}
	return nil
}

// SpendOnRow is Spend for a loop's row of the given number. It reports only now and then.
func SpendOnRow(ctx *sql.Context, number int) error {
	const step = 1024
	if number%step != 0 {
		return nil
	}
	return Spend(ctx, step)
}
