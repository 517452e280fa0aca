package convert

import (
	"cmp"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
)

func init() { codec.RegisterCompiler(CompileGenerated) }

// CompileGenerated is the codec.Compiler. The value is stored as strict mode stores that of an INSERT.
func CompileGenerated(t *schema.Table, position int, vectors []*codec.Vector) (codec.Formula, error) {
	column := t.Columns[position]
	session, e, err := sqltype.BindGenerated(t, column.Generated)
	if err != nil {
		return nil, err
	}
	scope := &transformer{expressions: &expressions{session: session, zone: time.UTC}, wide: t, vectors: vectors}
	f, err := scope.newFormula(sqlexpr.Assignable(session, e, sqltype.ToEngine(column.Type)), &column.Type)
	if err != nil {
		return nil, err
	}
	f.assigner.generates = true
	return func(v *codec.Value, row int) error {
		err := f.evaluate(v, row)
		if err != nil {
			return fault.New(fault.BadInput, "%v", err).WithCode(cmp.Or(fault.From(err).Code, RefusalCode(column.Type.Kind, err)))
		}
		return nil
	}, nil
}

// refuseGenerated fails for a SET or WHERE that writes a generated column, or reads one that has no value yet.
func refuseGenerated(t *schema.Table, settings Settings) error {
	for _, position := range t.Visible {
		switch column := t.Columns[position]; {
		case column.Generated == nil:
		case settings.Transform.Assigns(column.Name):
			return t.NotWritable(position)
		case len(settings.Transform.Readers(column.Name)) > 0 && !settings.Updates:
			return fault.New(fault.BadInput, "generated column %s gets its value only after SET and WHERE: write out its expression", column.Name)
		}
	}
	return nil
}
