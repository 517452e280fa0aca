package sqlclient

import (
	"database/sql/driver"
	"errors"
	"net"

	"github.com/go-sql-driver/mysql"

	"bulkhead/internal/base/fault"
)

const erSpecificAccessDenied = 1227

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
		return fault.New(kind, "%w", err).WithCode(int(refusal.Number))
	}
	_, network := errors.AsType[net.Error](err)
	if network || errors.Is(err, mysql.ErrInvalidConn) || errors.Is(err, driver.ErrBadConn) {
		return fault.New(fault.Unavailable, "%w", err)
	}
	return err
}

// Retryable reports whether the same request may succeed later with nothing changed.
func Retryable(err error) bool {
	return fault.Is(err, fault.Unavailable, fault.NotLeader, fault.Fenced, fault.LockWait, fault.Conflict, fault.TooOld,
		fault.SourceDown, fault.FilesMissing, fault.NoSpace)
}
