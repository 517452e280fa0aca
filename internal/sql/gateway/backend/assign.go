package backend

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqljson"
	"bulkhead/internal/sql/session"
)

// assigner converts values for one column as MySQL's strict mode does.
type assigner struct {
	table    *Table
	position int
	convert.Assigner
	// ignore stores the nearest value in place of a refused one, with a warning.
	ignore bool
	// onlyStores is set if no expression reads the value. A long document then stays as its stored bytes.
	onlyStores bool
	// passing is the context of an UPDATE or upsert, with its Passage.
	passing context.Context
}

func (t *Table) assigner(ordinal int, ignore bool) assigner {
	position := t.stored.Visible[ordinal]
	return assigner{table: t, position: position, Assigner: convert.NewAssigner(t.stored.Columns[position].Type, t.zone), ignore: ignore}
}

// assign returns value in the column's engine type.
func (a assigner) assign(ctx *sql.Context, value any) (any, error) {
	column := a.table.stored.Columns[a.position]
	if value == nil || value == (omitted{}) {
		return nil, nil
	} else if text := unparsed(value); text != nil && column.Type.Kind == schema.JSON {
		return value, nil
	} else if text != nil {
		var err error
		if value, err = a.table.parse(ctx, text); err != nil {
			return nil, err
		}
	}
	stored, text, err := a.Assign(ctx, value)
	if errors.Is(err, convert.ErrAtLimit) && session.Restores(ctx) {
		err = nil
	}
	if fault.Is(err, fault.Unsupported) {
		return nil, err
	} else if err == nil && column.Type.Kind == schema.Decimal && hasMorePlaces(text, column.Type.Scale) {
		ctx.Session.Warn(&sql.Warning{Level: "Note", Code: mysql.ERWarnDataTruncated, Message: "Data truncated for column '" + column.Name + "'"})
	}
	if err == nil && column.Type.Kind == schema.JSON && text != nil && !bytes.Equal(text, stored.Bytes) && session.Restores(ctx) {
		return sqljson.ParseStored(text) // which keeps the digits of its DECIMALs
	} else if err == nil && a.onlyStores && isLongDocument(column.Type, stored) {
		return bytes.Clone(stored.Bytes), nil
	} else if err == nil && a.passing != nil && a.table.staysText(a.passing, a.position, stored) {
		return a.table.scanned(a.passing, a.position, stored), nil
	} else if err == nil {
		return a.table.load(a.position, stored)
	}
	if isDumpedZero(ctx, column.Type.Kind, text) {
		return zeroOf(column.Type), nil
	}
	code := convert.RefusalCode(column.Type.Kind, err)
	if text != nil {
		err = fmt.Errorf("%.64q %w", text, err)
	}
	err = fault.New(fault.BadInput, "Incorrect value for column '%s': %w", column.Name, err).WithCode(code)
	if !a.ignore || column.Type.Kind == schema.JSON {
		return nil, err
	}
	if code == mysql.ERDataTooLong {
		code = mysql.ERWarnDataTruncated
	}
	ctx.Warn(code, "%s", err.Error())
	if kind := column.Type.Kind; (kind.HasDate() || kind == schema.Time) && !hasNearestTime(kind, text) {
		return nil, fault.NotSupported("IGNORE of the misspelt date or time %.64q", text)
	}
	return a.nearest(text), nil
}

// hasMorePlaces reports whether a numeral is rounded to fit a scale.
func hasMorePlaces(numeral []byte, scale int) bool {
	if _, places, _ := bytes.Cut(numeral, []byte(".")); len(places) <= scale && !bytes.ContainsAny(numeral, "eE") {
		return false
	}
	number, _, err := apd.NewFromString(string(bytes.TrimSpace(numeral)))
	if err != nil {
		return false
	}
	number.Reduce(number)
	return int(-number.Exponent) > scale
}

// assignRequired is assign, and also refuses NULL for a NOT NULL column, and a default that the column lacks.
func (a assigner) assignRequired(ctx *sql.Context, value any) (any, error) {
	column := &a.table.stored.Columns[a.position]
	isOmitted, isEnum := value == omitted{}, column.Type.Kind == schema.Enum
	var refusal *fault.Error
	switch {
	case a.isGenerated() && (isOmitted || session.Restores(ctx)): // some programs dump such values
		return nil, nil
	case a.isGenerated():
		return nil, a.table.stored.NotWritable(a.position)
	case isOmitted && isEnum && !column.Nullable:
		return uint16(1), nil
	case isOmitted && !isEnum && (column.NoDefault || !column.Nullable):
		refusal = fault.New(fault.BadInput, "Field '%s' doesn't have a default value", column.Name).WithCode(mysql.ERNoDefaultForField)
	case value == nil && !column.Nullable:
		refusal = fault.New(fault.BadInput, "Column '%s' cannot be null", column.Name).WithCode(mysql.ERBadNullError)
	default:
		return a.assign(ctx, value)
	}
	if !a.ignore {
		return nil, refusal
	}
	if column.Nullable && !a.onlyStores { // MySQL keeps a NULL, and stores zero over any other value
		return nil, fault.NotSupported("IGNORE of an update of '%s' to a default that was dropped", column.Name)
	}
	ctx.Warn(refusal.Code, "%s", refusal.Error())
	if column.Nullable {
		return nil, nil
	}
	return zeroOf(column.Type), nil
}
