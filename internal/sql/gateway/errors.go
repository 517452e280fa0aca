package gateway

import (
	"context"
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/txn"
)

// Error numbers that the protocol library has no name for.
const (
	erTemporary           = 1297
	erUnknownTimeZone     = 1298
	erTableAccessDenied   = 1142
	erDefinitionChanged   = 1412
	erTooManyPrepared     = 1461
	erReadOnlyTransaction = 1792
	erInsecureTransport   = 3159
	erCheckViolated       = 3819
)

var faultCodes = map[fault.Kind]int{
	fault.LockWait:      mysql.ERLockWaitTimeout,
	fault.Conflict:      mysql.ERLockDeadlock,
	fault.SchemaChanged: mysql.ERLockDeadlock,
	fault.TooOld:        mysql.ERLockDeadlock,
	fault.Duplicate:     mysql.ERDupEntry,
	fault.Unsupported:   mysql.ERNotSupportedYet,
	fault.Denied:        mysql.ERSpecifiedAccessDenied,
	fault.Cancelled:     mysql.ERQueryInterrupted,
	fault.Unavailable:   erTemporary,
	fault.SourceDown:    erTemporary,
	fault.NotLeader:     erTemporary,
	fault.NoSpace:       mysql.ERDiskFull,
}

// engineCodes lists the engine's errors that it would send as 1105.
var engineCodes = []struct {
	kind interface{ Is(error) bool }
	code int
}{
	{sql.ErrSyntaxError, mysql.ERParseError},
	{sql.ErrColumnNotFound, mysql.ERBadFieldError},
	{sql.ErrTableColumnNotFound, mysql.ERBadFieldError},
	{sql.ErrAmbiguousColumnName, mysql.ERNonUniq},
	{sql.ErrAmbiguousColumnOrAliasName, mysql.ERNonUniq},
	{sql.ErrDuplicateAliasOrTable, mysql.ERNonUniqTable},
	{sql.ErrDuplicateColumn, mysql.ERDupFieldName},
	{sql.ErrColumnExists, mysql.ERDupFieldName},
	{sql.ErrDuplicateKey, mysql.ERDupKeyName},
	{sql.ErrTableAlreadyExists, mysql.ERTableExists},
	{sql.ErrUnknownTable, mysql.ERBadTable},
	{sql.ErrFunctionNotFound, mysql.ERSPDoesNotExist},
	{sql.ErrUnknownSystemVariable, mysql.ERUnknownSystemVariable},
	{sql.ErrInvalidSystemVariableValue, mysql.ERWrongValueForVar},
	{sql.ErrInvalidTimeZone, erUnknownTimeZone},
	{sql.ErrInsertIntoMismatchValueCount, mysql.ERWrongValueCountOnRow},
	{sql.ErrInsertIntoNonNullableDefaultNullColumn, mysql.ERNoDefaultForField},
	{sql.ErrCheckConstraintViolated, erCheckViolated},
	{sql.ErrValueOutOfRange, mysql.ERWarnDataOutOfRange},
	{sql.ErrInvalidJson, mysql.ERInvalidJSONText},
	{sql.ErrPrivilegeCheckFailed, erTableAccessDenied},
	{sql.ErrTableAccessDeniedForUser, erTableAccessDenied},
	{sql.ErrDatabaseAccessDeniedForUser, mysql.ERDBAccessDenied},
	{sql.ErrUnsupportedFeature, mysql.ERNotSupportedYet},
	{sql.ErrUnsupportedSyntax, mysql.ERNotSupportedYet},
	{types.ErrLengthBeyondLimit, mysql.ERDataTooLong},
	{types.ErrConvertToDecimalLimit, mysql.ERWarnDataOutOfRange},
	{types.ErrConvertingToTime, mysql.ERTruncatedWrongValue},
	{types.ErrDataTruncatedForColumnAtRow, mysql.ERWarnDataTruncated},
}

// states gives the SQLSTATE of each number whose state is not HY000.
var states = func() map[int]string {
	byCode := map[int]string{}
	for state, codes := range map[string][]int{
		"01000": {mysql.ERWarnDataTruncated},
		"21000": {mysql.ERSubqueryNo1Row, mysql.EROperandColumns},
		"21S01": {mysql.ERWrongValueCountOnRow},
		"22001": {mysql.ERDataTooLong},
		"22003": {mysql.ERWarnDataOutOfRange, mysql.ERDataOutOfRange},
		"22007": {mysql.ERTruncatedWrongValue},
		"22012": {expression.ERDivisionByZero},
		"22032": {mysql.ERInvalidJSONText},
		"23000": {mysql.ERDupEntry, mysql.ERBadNullError, mysql.ERNonUniq},
		"25006": {erReadOnlyTransaction},
		"28000": {mysql.ERAccessDeniedError},
		"3D000": {mysql.ERNoDb},
		"40001": {mysql.ERLockDeadlock},
		"42000": {
			mysql.ERParseError, mysql.ERNotSupportedYet, mysql.ERBadDb, mysql.ERDupKeyName, mysql.ERNonUniqTable,
			erTableAccessDenied, mysql.ERDBAccessDenied, mysql.ERSpecifiedAccessDenied, mysql.ERCantDropFieldOrKey,
			mysql.ERKeyColumnDoesNotExist, mysql.ERKeyDoesNotExist, mysql.ERWrongValueForVar, mysql.ERSPDoesNotExist,
			erTooManyPrepared, mysql.ERWrongFieldWithGroup, mysql.ERMixOfGroupFuncAndFields,
		},
		"42S01": {mysql.ERTableExists},
		"42S02": {mysql.ERNoSuchTable, mysql.ERBadTable},
		"42S21": {mysql.ERDupFieldName},
		"42S22": {mysql.ERBadFieldError},
		"70100": {mysql.ERQueryInterrupted},
	} {
		for _, code := range codes {
			byCode[code] = state
		}
	}
	return byCode
}()

// toMySQL gives an error the number and state that MySQL's clients act on.
// Every error that a client sees passes through here.
func toMySQL(err error) error {
	if err == nil {
		return nil
	}
	code, message := classify(sql.UnwrapError(err))
	if fault.Has(err, fault.Overloaded) {
		return mysql.NewSQLError(code, fault.StateOverloaded, "%s", message)
	}
	return mysql.NewSQLError(code, states[code], "%s", message)
}

// unlessInterrupted passes on a statement's outcome. But one that KILL has stopped may show whatever
// it was about to try again, such as a shard's redirect, and a client would repeat it for that.
func unlessInterrupted(ctx context.Context, err error) error {
	if err == nil || ctx.Err() == nil {
		return err
	}
	if cause := context.Cause(ctx); errors.Is(cause, errQueryTimeout) {
		return cause
	}
	if code, _ := classify(err); code == fault.CodeUnknownOutcome || code == mysql.ERQueryInterrupted {
		return err
	}
	return ctx.Err()
}

// unlessStopping passes on an error of toMySQL's. But if the node's own end is what
// interrupted the client, it says to try another node, which no client does after a KILL.
func (g *Gateway) unlessStopping(err error) error {
	if g.cutShort(err) {
		return toMySQL(fault.New(fault.Unavailable, "this node is stopping"))
	}
	return err
}

func (g *Gateway) cutShort(err error) bool {
	sent, ok := errors.AsType[*mysql.SQLError](err)
	return ok && sent.Num == mysql.ERQueryInterrupted && g.stopping()
}

func classify(err error) (code int, message string) {
	if errors.Is(err, txn.ErrUnknown) {
		return fault.CodeUnknownOutcome, err.Error()
	}
	if known, ok := errors.AsType[*fault.Error](err); ok {
		if known.Code != 0 {
			return known.Code, err.Error()
		}
		if code, ok := faultCodes[known.Kind]; ok {
			return code, err.Error()
		}
	}
	if sent, ok := errors.AsType[*mysql.SQLError](err); ok {
		return sent.Num, sent.Message
	}
	if errors.Is(err, context.Canceled) {
		return mysql.ERQueryInterrupted, "Query execution was interrupted"
	}
	if sql.ErrNoDatabaseSelected.Is(err) {
		return mysql.ERNoDb, "No database selected: write the name as database.table, run USE, or name a database when connecting"
	}
	if sql.ErrNoMemoryAvailable.Is(err) {
		return mysql.EROutOfSortMemory, "the statement needs more than this node's --memory: sort, group or join fewer rows"
	}
	if types.ErrConvertingToTimeOutOfRange.Is(err) && strings.Contains(err.Error(), "outside of timestamp") {
		return mysql.ERNotSupportedYet, "a TIMESTAMP whose local time is before 1970 or past 2038-01-19 03:14:07 is not supported: write it in UTC"
	}
	if strings.HasPrefix(err.Error(), "expected ON DUPLICATE KEY ... VALUES() to reference a column") {
		return mysql.ERNotSupportedYet, "VALUES() of an unknown column, or in INSERT ... SELECT, is not supported: name the SELECT's column"
	}
	for _, e := range engineCodes {
		if e.kind.Is(err) {
			return e.code, err.Error()
		}
	}
	cast := sql.CastSQLError(err)
	return cast.Num, cast.Message
}
