package convert

import (
	"cmp"
	"errors"

	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

const erNoDefault, erInvalidJSONForCast, erCheckViolated = 1364, 3156, 3819

// RefusalCode is MySQL's for a value that a column of some kind cannot take.
func RefusalCode(kind schema.Kind, err error) int {
	switch {
	case errors.Is(err, ErrJSONScalar):
		return erInvalidJSONForCast
	case kind.HasDate() || kind == schema.Time:
		return mysql.ERTruncatedWrongValue
	case kind == schema.JSON:
		return mysql.ERInvalidJSONText
	case kind == schema.Enum:
		return mysql.ERWarnDataTruncated
	case errors.Is(err, ErrOutOfRange):
		return mysql.ERWarnDataOutOfRange
	case errors.Is(err, ErrTooLong):
		return mysql.ERDataTooLong
	default:
		return mysql.ERTruncatedWrongValueForField
	}
}

// codeOf is RefusalCode, unless an expression has failed with a code of its own.
func (c *column) codeOf(err error) int {
	return cmp.Or(fault.From(err).Code, RefusalCode(c.Type.Kind, err))
}

func (c *column) nullCode() int { return cmp.Or(c.alterNullCode, mysql.ERBadNullError) }

// copyCode is codeOf, but MySQL's ALTER TABLE has another for a VARCHAR or VARBINARY that becomes shorter.
func (c *copiedColumn) copyCode(err error) int {
	varies := func(t schema.Type) bool { return !t.Fixed && !t.Large }
	if c.altered && errors.Is(err, ErrTooLong) && c.from.Kind == c.Type.Kind && varies(c.from) && varies(c.Type) {
		return mysql.ERWarnDataTruncated
	} else if (c.from.Bit || c.Type.Bit) && fault.Is(err, fault.Unsupported) {
		return mysql.ERNotSupportedYet
	}
	return c.codeOf(err)
}
