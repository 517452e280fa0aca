package convert

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
)

// Input is a field that a Transform reads.
type Input struct {
	// Name begins with InputPrefix.
	Name  string
	Field int
	Type  schema.Type
	// Taken has the field as each column that Takes it reads it, by the column's position.
	Taken map[int]int
}

// The types of a file's inputs.
var (
	TextInput   = schema.Type{Kind: schema.Text, Large: true, Length: math.MaxUint32}
	BinaryInput = schema.Type{Kind: schema.Binary, Large: true, Length: math.MaxUint32}
)

// Filtered takes the place of a row's fault if WHERE leaves the row out.
var Filtered = new(BadValue)

// computedBytes bounds what SET makes of a batch of several rows. A short field can give a value of many megabytes.
const computedBytes = 1 << 20

// transformer applies a Transform to batches.
type transformer struct {
	*expressions
	converter *Converter
	spelling  spelling
	// fromTable and loadData are as in Settings.
	fromTable, loadData bool
	// batch is the one being converted, if it is a file's, and row the one being evaluated.
	batch *format.Batch
	row   int
	// chosen has the positions whose values the last branch that was evaluated may give as they are.
	chosen []int
	// wide is the table with more columns: the inputs, and last SOURCE_FILE(). Vectors is indexed like them.
	wide    *schema.Table
	vectors []*codec.Vector
	// inputs are those that formulas read.
	inputs []*column
	steps  []step
	// filter has the parts of WHERE that AND joins.
	filter []*formula
	// file is the value of SOURCE_FILE(), if usesFile.
	file     codec.Value
	usesFile bool
	// hasBytes is set if the text of an input may be other than UTF-8.
	hasBytes bool

	// unlessFiltered has the faults of the columns that WHERE does not depend on.
	unlessFiltered [format.BatchLen]*BadValue
	savedChances   []rand.ChaCha8
}

// step is an assignment. With no formula, the column reads its field, or gets its default.
type step struct {
	*column
	formula *formula
}

// loader fills a vector with a column's field, or with its default if it has none.
type loader func(col *column, v *codec.Vector, bad []*BadValue)

func (c *Converter) newTransformer(settings Settings) (*transformer, error) {
	t := &transformer{expressions: c.expressions, converter: c, spelling: c.spelling, wide: widen(c.table, settings.Inputs)}
	t.fromTable, t.loadData = settings.FromTable, settings.LoadData
	t.vectors = make([]*codec.Vector, len(t.wide.Columns))
	for position := len(c.table.Columns); position < len(t.vectors); position++ {
		t.vectors[position] = new(codec.Vector)
	}
	transform := settings.Transform
	t.usesFile = len(transform.Readers(SourceFile)) > 0
	for i, input := range settings.Inputs {
		if slices.ContainsFunc(transform.Readers(input.Name), func(e Expression) bool { return !e.IsInput }) {
			position := len(c.table.Columns) + i
			t.inputs = append(t.inputs, c.newColumn(settings, t.wide.Columns[position], position, input.Field))
		}
	}
	for _, a := range transform.Set {
		s, err := c.newStep(t, settings, a)
		if err != nil {
			return nil, clauseError("SET "+a.Column, err)
		}
		t.steps = append(t.steps, s)
	}
	if transform.Where != nil {
		if err := t.bindFilter(*transform.Where); err != nil {
			return nil, clauseError("WHERE", err)
		}
	}
	for _, col := range t.inputs {
		t.admitBytes(col, settings.Inputs[col.position-len(c.table.Columns)])
	}
	return t, nil
}

// admitBytes lets an input that a binary column takes be other than UTF-8, unless an expression makes text of it.
func (t *transformer) admitBytes(col *column, input Input) {
	edits := func(f *formula) bool { return f != nil && sqlexpr.Edits(t.session, f.expression, col.position) }
	if col.Type.Kind != schema.Text || slices.ContainsFunc(t.filter, edits) || slices.ContainsFunc(t.steps, func(s step) bool { return edits(s.formula) }) {
		return
	}
	for position := range input.Taken {
		if t.table.Columns[position].Type.Kind == schema.Binary {
			col.parser, col.scanner = &binaryString{Type: BinaryInput, spelling: format.Raw}, nil
			t.hasBytes = true
		}
	}
}

func clauseError(clause string, err error) error {
	failure := fault.From(err)
	kind := failure.Kind
	if kind == fault.Internal { // the engine's errors have no kind
		kind = fault.BadInput
	}
	return fault.New(kind, "%s: %v", clause, err).WithCode(failure.Code)
}

func widen(t *schema.Table, inputs []Input) *schema.Table {
	wide := &schema.Table{Name: t.Name, Columns: slices.Clone(t.Columns), Visible: slices.Clone(t.Visible)}
	for _, input := range append(slices.Clip(inputs), Input{Name: SourceFile, Type: TextInput}) {
		wide.Visible = append(wide.Visible, len(wide.Columns))
		wide.Columns = append(wide.Columns, schema.Column{Name: input.Name, Type: input.Type, Nullable: true})
	}
	return wide
}

func (c *Converter) newStep(t *transformer, settings Settings, a Assignment) (step, error) {
	position, ok := c.table.Column(a.Column)
	if !ok {
		return step{}, fault.New(fault.BadInput, "Unknown column '%s'", a.Column).WithCode(1054)
	}
	definition := c.table.Columns[position]
	var taken []takenInput
	for i, input := range settings.Inputs {
		if field, ok := input.Taken[position]; !ok || !a.Takes(input.Name, definition.Type.Kind) {
			continue
		} else if a.Value.IsInput { // a column under another name is read like any other
			return step{column: c.newColumn(settings, definition, position, field)}, nil
		} else if !t.fromTable {
			taken = append(taken, takenInput{len(c.table.Columns) + i, field, c.spelling.parser(definition.Type)})
		}
	}
	s := step{column: c.newColumn(settings, definition, position, NoField)}
	if a.Value.Text == "" {
		return s, nil
	}
	e, err := t.bind(a.Value)
	if err != nil {
		return s, err
	}
	to := sqltype.ToEngine(s.Type)
	e = sqlexpr.ChangeResults(sqlexpr.Assignable(t.session, e, to), func(result, origin sql.Expression) sql.Expression {
		if taken != nil {
			passed := sqlexpr.PassedFields(origin)
			return sqlexpr.Noting(t.session, result, func() { t.chosen = passed })
		}
		return t.respell(result, origin, sqlexpr.ReadingFor(to), to)
	})
	if s.formula, err = t.newFormula(e, &s.Type); err != nil {
		return s, err
	} else if s.formula.taken = taken; !s.formula.isConstant() {
		return s, nil
	}
	// A constant that would make every row bad is a mistake in the statement.
	return s, s.formula.evaluate(new(codec.Value), 0)
}

func (t *transformer) bind(written Expression) (sql.Expression, error) {
	if err := sqltype.SetVariables(t.session, written.Variables); err != nil {
		return nil, err
	}
	e, err := sqltype.Bind(t.session, t.wide, written.Text, written.Variables...)
	if err = sqltype.Judge(t.session, err); err != nil {
		return nil, err
	}
	if err := (sqlexpr.EnumCheck{Context: t.session}).Value(e); err != nil {
		return nil, err
	}
	return sqlexpr.ChangeReadings(t.session, e, t.respell)
}

// fieldAt returns the field of the input at a position, or NoField.
func (t *transformer) fieldAt(position int) int {
	if at := slices.IndexFunc(t.inputs, func(col *column) bool { return col.position == position }); at >= 0 {
		return t.inputs[at].field
	}
	return NoField
}

// isTyped is format.Field.Typed in the row being evaluated.
func (t *transformer) isTyped(field int) bool {
	return field != NoField && t.batch != nil && t.batch.Columns[field].IsTyped(t.row)
}

func (t *transformer) bindFilter(where Expression) error {
	condition, err := t.bind(where)
	if err == nil {
		err = sqlexpr.EnumCheck{Context: t.session}.Condition(condition)
	}
	if err != nil {
		return err
	}
	for _, part := range expression.SplitConjunction(t.session, sqlexpr.AsCondition(t.session, condition)) {
		f, err := t.newFormula(part, nil)
		if err != nil {
			return err
		}
		t.filter = append(t.filter, f)
	}
	return nil
}

// faultsOf returns where a column's faults go. A row that WHERE can judge, and leaves out, is not bad.
func (t *transformer) faultsOf(col *column, bad []*BadValue) []*BadValue {
	if t == nil || t.filter == nil || col.feedsFilter {
		return bad
	}
	return t.unlessFiltered[:len(bad)]
}

// apply runs SET and WHERE on the loaded vectors. It reports false, and leaves no trace, if the values grow too long for one batch.
func (t *transformer) apply(vectors []codec.Vector, load loader, bad []*BadValue) bool {
	later := t.unlessFiltered[:len(bad)]
	defer clear(later)
	defer t.release()
	t.savedChances = t.savedChances[:0]
	for _, chance := range t.chances {
		t.savedChances = append(t.savedChances, *chance)
	}
	for position := range vectors {
		t.vectors[position] = &vectors[position]
	}
	for _, col := range t.inputs {
		load(col, t.vectors[col.position], t.faultsOf(col, bad))
	}
	if file := t.vectors[len(t.vectors)-1]; t.usesFile {
		file.Reset(len(bad))
		file.Fill(&t.file)
	}
	room := computedBytes
	for _, s := range t.steps {
		if s.formula == nil {
			load(s.column, t.vectors[s.position], t.faultsOf(s.column, bad))
		} else if room = t.compute(s, bad, room); room < 0 && len(bad) > 1 {
			for i, chance := range t.chances {
				*chance = t.savedChances[i]
			}
			clear(bad)
			return false
		} else if computedBytes-room > codec.MaxRowSize {
			tooLong := codec.ErrRowGrowsTooLong
			refuse(t.faultsOf(s.column, bad), 0, &BadValue{s.Name, tooLong.Error(), tooLong.Code})
		}
	}
	for i := range bad {
		if bad[i] == nil && t.filter != nil {
			bad[i] = t.judge(i)
			refuse(bad, i, later[i])
		}
	}
	return true
}

// release lets go of the inputs' text, which may be in memory that is leased.
func (t *transformer) release() {
	for _, v := range t.vectors[len(t.table.Columns):] {
		v.Reset(0)
	}
}

// compute runs one assignment for the rows that are not bad yet, and returns how much of room its values leave.
func (t *transformer) compute(s step, bad []*BadValue, room int) int {
	f, faults := s.formula, t.faultsOf(s.column, bad)
	v, value := &f.results, &f.value
	v.Reset(len(bad))
	if f.isSameInFile() && f.evaluate(value, 0) == nil {
		v.Fill(value)
		room -= len(bad) * len(value.Bytes)
	} else {
		for i := 0; i < len(bad) && (room >= 0 || i == 0); i++ {
			if bad[i] != nil || faults[i] != nil {
				continue
			}
			if f.random {
				t.drawFor(i)
			}
			if err := f.evaluate(value, i); err != nil {
				faults[i] = &BadValue{s.Name, "its expression in SET fails: " + err.Error(), s.codeOf(err)}
				continue
			}
			v.Set(i, value)
			room -= len(value.Bytes)
		}
	}
	s.checkNulls(v, faults)
	// The formula may have read the column's earlier values, so they give way only now.
	*v, *t.vectors[s.position] = *t.vectors[s.position], *v
	v.Reset(0)
	value.Bytes = nil
	return room
}

// judge applies WHERE to a row. As in a query, a part that fails does not count if another rules the row out.
func (t *transformer) judge(row int) *BadValue {
	var failure *BadValue
	for _, part := range t.filter {
		err := part.evaluate(&part.value, row)
		if err == nil && (part.value.Null || part.value.Int == 0) {
			return Filtered
		} else if err != nil && failure == nil {
			failure = badIn(t.wide, part.reads, "the condition of WHERE fails: %v", err)
		}
	}
	return failure
}
