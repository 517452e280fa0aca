package sqltype

import (
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
)

// ConnectionOf returns the settings that NewSession needs of a statement's session, beside its zone and its time.
func ConnectionOf(ctx *sql.Context) *schema.Connection {
	return &schema.Connection{Collation: ctx.GetCollation().Name(), Mode: sql.LoadSqlMode(ctx).String()}
}

// NewSession returns one in which expressions mean what they did in a statement's. Its clock stands still.
func NewSession(zone string, now time.Time, c *schema.Connection) (*sql.Context, error) {
	ctx := sql.NewEmptyContext()
	ctx.SetQueryTime(now)
	set := func(name, value string) error { return ctx.SetSessionVariable(ctx, name, value) }
	_, err := Zone(zone)
	if err == nil {
		err = set("time_zone", cmp.Or(zone, "SYSTEM"))
	}
	if err != nil || c == nil {
		return ctx, err
	}
	return ctx, errors.Join(
		set("character_set_connection", Collation(c.Collation).CharacterSet().Name()), set("collation_connection", c.Collation), set("sql_mode", c.Mode))
}

// VariableOf returns the present value of the user variable that a condition spells with the given name.
func VariableOf(ctx *sql.Context, spelt string) (v schema.Variable, err error) {
	v.Name = spelt
	typ, value, err := ctx.GetUserVariable(ctx, variableName(spelt))
	if err != nil || value == nil {
		return v, err
	}
	if text, ok := typ.(sql.StringType); ok && text.Collation() != sql.Collation_binary { // its collation need not be one for keys
		v.Type = schema.Type{Kind: schema.Text, Large: true, Length: types.LongTextBlobMax, Collation: text.Collation().Name()}
	} else if number, ok := value.(*apd.Decimal); ok { // it may have more digits than its type
		v.Type = schema.Type{Kind: schema.Decimal, Precision: types.DecimalTypeMaxPrecision, Scale: min(int(max(-number.Exponent, 0)), types.DecimalTypeMaxScale)}
	} else if v.Type, err = FromEngine(typ); err != nil {
		return v, fault.NotSupported("%s, of type %s, in a job's condition", spelt, typ)
	}
	stored, err := Encode(ctx, v.Type, value)
	if err != nil { // the engine leaves some values, such as TRUE, in another form than their type's
		stored, err = Convert(ctx, v.Type, value)
	}
	v.Int, v.Bytes = stored.Int, stored.Bytes
	return v, err
}

// SetVariables gives a session of NewSession those that an expression names.
func SetVariables(ctx *sql.Context, variables []schema.Variable) (err error) {
	for _, v := range variables {
		typ := sql.Type(types.Null)
		if v.Type.Kind != "" {
			typ = ToEngine(v.Type)
		}
		err = cmp.Or(err, ctx.SetUserVariable(ctx, variableName(v.Name), ValueOf(v), typ))
	}
	return err
}

// ValueOf returns a variable's value in the engine's form.
func ValueOf(v schema.Variable) any {
	return Decode(v.Type, codec.Value{Null: v.Type.Kind == "", Int: v.Int, Bytes: v.Bytes})
}

// variableName drops the @ and the quotes.
func variableName(spelt string) string {
	name, _, _, err := sqlparser.VarScopeForColName(sqlparser.NewColName(spelt))
	if err != nil {
		return spelt // which names none
	}
	return name.Name.String()
}

// Strictly returns the error that strict mode makes of a write's warnings: a division by zero, text that is no number or date, or a result out of bounds.
func Strictly(warnings []*sql.Warning) error {
	for _, w := range warnings {
		switch w.Code {
		case expression.ERDivisionByZero, mysql.ERTruncatedWrongValue, mysql.ErrWrongValueForType, mysql.ERWarnDataOutOfRange, mysql.ERInvalidCharacterString,
			sqlexpr.ErrPacketOverflow, sqlexpr.ErrDatetimeOverflow, sqlexpr.ErrCutByGroupConcat, sqlexpr.ErrNoLogarithm:
			return fault.New(fault.BadInput, "%s", w.Message).WithCode(w.Code)
		}
	}
	return nil
}

// Judge is Strictly for a session of NewSession, whose warnings it then forgets. An error of the evaluation comes first.
func Judge(ctx *sql.Context, err error) error {
	if ctx.WarningCount() > 0 {
		err = cmp.Or(err, Strictly(ctx.Warnings()))
		ctx.ClearWarnings()
	}
	return err
}
