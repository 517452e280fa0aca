package convert

import (
	"errors"

	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/data/schema"
)

const erInvalidJSONForCast = 3156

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
