package sqlclient

import (
	"context"
	"database/sql/driver"
	"errors"
	"net"
	"time"

	"github.com/go-sql-driver/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
)

const erParse, erSpecificAccessDenied = 1064, 1227

var kindOfCode = map[uint16]fault.Kind{
	1021: fault.NoSpace,
	1062: fault.Duplicate,
	1205: fault.LockWait,
	1213: fault.Conflict,
	1040: fault.Unavailable, // the node has no connection left
	1053: fault.Unavailable, // the node is shutting down
	1180: fault.Unavailable, // a commit's outcome is unknown
	1297: fault.Unavailable,
}

// Classify gives the driver's errors the kinds that tell whether to try again.
func Classify(err error) error {
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		kind, known := kindOfCode[refusal.Number]
		if !known {
			kind = fault.BadInput
		}
		failure := fault.New(kind, "%w", err).WithCode(int(refusal.Number))
		if string(refusal.SQLState[:]) == fault.StateOverloaded {
			return failure.Because(fault.Overloaded)
		}
		return failure
	}
	_, network := errors.AsType[net.Error](err)
	if network || errors.Is(err, mysql.ErrInvalidConn) || errors.Is(err, driver.ErrBadConn) {
		return fault.New(fault.Unavailable, "%w", err)
	}
	return err
}

type onlyOnceKey struct{}

// OnlyOnce is for a statement that must not be sent again after a refusal, since it would then have a later place.
func OnlyOnce(ctx context.Context) context.Context {
	return context.WithValue(ctx, onlyOnceKey{}, true)
}

// untilAdmitted sends a statement again while its node is overloaded, for up to outageLimit. One that is refused has not begun.
func untilAdmitted(ctx context.Context, send func() error) error {
	if ctx.Value(onlyOnceKey{}) != nil {
		return Classify(send())
	}
	began := time.Now()
	isRefused := func(err error) bool { return fault.Has(err, fault.Overloaded) && time.Since(began) < outageLimit }
	return wait.Backoff{First: 100 * time.Millisecond, Longest: 2 * time.Second}.Retry(ctx, isRefused, func() error { return Classify(send()) })
}

// Retryable reports whether the same request may succeed later with nothing changed.
func Retryable(err error) bool {
	return fault.Is(err, fault.Unavailable, fault.NotLeader, fault.Fenced, fault.LockWait, fault.Conflict, fault.TooOld,
		fault.SourceDown, fault.FilesMissing, fault.NoSpace)
}
