package backend

import (
	"context"
	"fmt"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/data/sqlvalue"
	"bulkhead/internal/sql/session"
)

// engineSchema returns t's columns with their defaults. None is bound before a row needs it, so none can keep a table from being read.
func engineSchema(t *schema.Table) sql.PrimaryKeySchema {
	columns := sqltype.Schema(t)
	for ordinal, column := range columns.Schema {
		if stored := t.Columns[t.Visible[ordinal]]; stored.Default != "" {
			d := &columnDefault{Expression: expression.NewLiteral(nil, column.Type), column: stored}
			column.Default = &sql.ColumnDefaultValue{Expr: d, OutType: asAssigned{column.Type}, Literal: sqlexpr.IsConstant(stored.Default), ReturnNil: true}
			if column.Default.Literal && !stored.Type.Kind.HasDate() {
				d.constant, _ = new(boundDefault).value(sql.NewEmptyContext(), stored, time.UTC) // Eval meets a failure again
			}
		}
	}
	return columns
}

// omitted stands for the default of a column that declares none.
type omitted struct{}

// UndeclaredDefault is the value of an assignment that the write takes for omitted.
func UndeclaredDefault() sql.Expression {
	return undeclaredDefault{expression.NewLiteral(nil, types.Null)}
}

type undeclaredDefault struct{ sql.Expression }

func (undeclaredDefault) Eval(*sql.Context, sql.Row) (any, error) { return omitted{}, nil }

// valueFor evaluates what a write gives to a column. The engine would take an undeclared default for NULL.
func valueFor(ctx *sql.Context, e sql.Expression, row sql.Row) (any, error) {
	if keyword, ok := e.(*expression.Wrapper); ok && keyword.Unwrap() != nil {
		e = keyword.Unwrap()
	}
	if declared, ok := e.(*sql.ColumnDefaultValue); ok && declared == nil {
		return omitted{}, nil
	}
	return e.Eval(ctx, row)
}

// LostDefault reports whether DROP DEFAULT has left a column without even NULL for one.
func (t *Table) LostDefault(column string) bool {
	position, ok := t.stored.Column(column)
	return ok && t.stored.Columns[position].NoDefault
}

// asAssigned keeps the engine from converting a default a second time.
type asAssigned struct{ engineType }

type engineType = sql.Type

func (asAssigned) Convert(_ context.Context, v any) (any, sql.ConvertInRange, error) {
	return v, sql.InRange, nil
}

// columnDefault is a leaf that gives a column's default, as a value of its type.
type columnDefault struct {
	sql.Expression
	column   schema.Column
	constant any // or nil
}

func (d *columnDefault) String() string { return d.column.Default }

func (d *columnDefault) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return d, nil
}

func (d *columnDefault) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	if d.constant != nil {
		return d.constant, nil
	}
	zone, err := session.Zone(ctx)
	if err != nil {
		return nil, err
	}
	kept := session.Local(ctx, d, func() *boundDefault { return new(boundDefault) })
	return kept.value(ctx, d.column, zone)
}

// boundDefault binds a default at its first use.
type boundDefault struct{ *convert.Default }

func (b *boundDefault) value(ctx *sql.Context, c schema.Column, zone *time.Location) (_ any, err error) {
	if b.Default == nil {
		if b.Default, err = convert.NewDefault(ctx, c, zone); err != nil {
			return nil, err
		}
	}
	v, err := b.Value(ctx)
	if err != nil && !fault.Is(err, fault.Unsupported) {
		err = fault.New(fault.BadInput, "Incorrect default for column '%s': %w", c.Name, err).WithCode(convert.RefusalCode(c.Type.Kind, err))
	}
	if err != nil {
		return nil, err
	}
	return sqltype.DecodeIn(c.Type, v, zone), nil
}

// defaultText returns a constant default as the session would read it from a row, and any other as SQL.
func (t *Table) defaultText(ctx *sql.Context, ordinal int) (text string, constant bool) {
	column, stored := t.schema.Schema[ordinal], t.stored.Columns[t.stored.Visible[ordinal]]
	if column.Default.IsLiteral() {
		if value, err := column.Default.Expr.Eval(ctx, nil); err == nil && value != nil && stored.Type.Bit {
			return fmt.Sprintf("b'%b'", value), true
		} else if err == nil && value != nil && stored.Type.Places > 0 {
			return fmt.Sprintf("%.*f", stored.Type.Places, max(min(sqlvalue.DoubleOf(nil, value), stored.Type.LargestFloat()), -stored.Type.LargestFloat())), true
		} else if err == nil && value != nil {
			if text, err := sqlexpr.ExactText(ctx, sqltype.Field(0, stored), sql.Row{value}); err == nil {
				return text, true
			}
		}
	}
	tree, err := sqlexpr.Read(stored.Default)
	if err != nil {
		return stored.Default, false
	}
	if call := sqlexpr.Written(tree); sqlexpr.IsCurrentTime(call) {
		return currentTimestamp(ast.String(call.(*ast.FuncExpr).Exprs)), false
	}
	return enclose(tree), false
}

func currentTimestamp(digits string) string {
	if digits == "" || digits == "0" {
		return "CURRENT_TIMESTAMP"
	}
	return "CURRENT_TIMESTAMP(" + digits + ")"
}
