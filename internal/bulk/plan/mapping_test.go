package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
)

var number = schema.Type{Kind: schema.Int, Bits: 32}

func table(t *testing.T, clauses ...schema.Clause) *schema.Table {
	base, err := schema.New("db", "t", []schema.Column{
		{Name: "id", Type: number, AutoIncrement: true}, {Name: "a", Type: number}, {Name: "b", Type: number, Nullable: true},
	}, []string{"id"})
	require.NoError(t, err)
	changed, err := schema.Change{Clauses: clauses}.Apply(base)
	require.NoError(t, err)
	return changed
}

func unique(column string) schema.Clause {
	return schema.Clause{Op: schema.AddIndex, Columns: []string{column}, Unique: true}
}

func TestReplanKeepsTheMeaningOfTheInput(t *testing.T) {
	for _, c := range []struct {
		clause  schema.Clause
		columns []string
		ok      bool
	}{
		{unique("a"), nil, true},
		{schema.Clause{Op: schema.DropColumn, Name: "b"}, []string{"id", "b"}, false},
		{schema.Clause{Op: schema.DropColumn, Name: "b"}, []string{"id", "a"}, true},
		{schema.Clause{Op: schema.RenameColumn, Name: "a", NewName: "c"}, []string{"id", "a"}, false},
	} {
		spec := Spec{Columns: c.columns}
		recipe, err := NewRecipe(spec, table(t), time.Time{})
		require.NoError(t, err)
		p, changed := &Plan{Recipe: recipe}, table(t, c.clause)
		if err := p.Replan(spec, changed); c.ok {
			require.NoError(t, err)
			require.Same(t, changed, p.Table)
		} else {
			require.True(t, fault.Is(err, fault.Conflict), "%v: %v", c.clause, err)
		}
	}
}

func TestAStatementKeepsItsColumnsWithoutAPlan(t *testing.T) {
	added := schema.Clause{Op: schema.AddColumn, Column: &schema.Column{Name: "b", Type: number, Nullable: true}}
	changed := table(t, schema.Clause{Op: schema.RenameColumn, Name: "b", NewName: "former"}, added)
	for _, c := range []struct {
		columns []string
		ok      bool
	}{{nil, false}, {[]string{"id", "a", "b"}, false}, {[]string{"id", "a"}, true}} {
		spec := Spec{Columns: c.columns}
		spec.NoteOrder(table(t))
		_, err := NewRecipe(spec, changed, time.Time{})
		require.Equal(t, c.ok, err == nil, "%v: %v", c.columns, err)
	}
}

func TestReplanOfAFileWithNoHeaderNeedsTheSameOrder(t *testing.T) {
	added := &schema.Column{Name: "c", Type: number, Nullable: true}
	for _, c := range []struct {
		clause  schema.Clause
		columns []string
		ok      bool
	}{
		{schema.Clause{Op: schema.AddColumn, Column: added}, nil, true},
		{schema.Clause{Op: schema.AddColumn, Column: added, After: "id"}, nil, false},
		{schema.Clause{Op: schema.ModifyColumn, Name: "a", Column: &schema.Column{Name: "a", Type: number}, After: "b"}, nil, false},
		{schema.Clause{Op: schema.ModifyColumn, Name: "a", Column: &schema.Column{Name: "c", Type: number}, After: "b"}, nil, false},
		{schema.Clause{Op: schema.DropColumn, Name: "a"}, nil, false},
		{schema.Clause{Op: schema.AddColumn, Column: added, First: true}, []string{"id", "a"}, true},
	} {
		spec := Spec{Columns: c.columns}
		spec.Options.Dialect.NoHeader = true
		spec.NoteOrder(table(t))
		recipe, err := NewRecipe(spec, table(t), time.Time{})
		require.NoError(t, err)
		changed, another := table(t, c.clause), table(t, c.clause)
		another.ID++
		_, afresh := NewRecipe(spec, changed, time.Time{}) // as after a takeover during the listing
		for _, err := range []error{(&Plan{Recipe: recipe}).Replan(spec, changed), (&Plan{Recipe: recipe}).Replan(spec, another), afresh} {
			require.Equal(t, c.ok, err == nil, "%v: %v", c.clause, err)
			require.False(t, fault.Is(err, fault.Conflict), "a retry would load the file in the new order")
		}
	}
}

func TestAnAddedColumnPutsASpareDelimiterInDoubt(t *testing.T) {
	var spec Spec
	spec.Options.Dialect.NoHeader = true
	spec.NoteOrder(table(t))
	recipe, err := NewRecipe(spec, table(t), time.Time{})
	require.NoError(t, err)
	p := &Plan{Recipe: recipe}
	require.NoError(t, p.Replan(spec, table(t, unique("a"))))
	require.False(t, p.Options.Dialect.ColumnsAdded)
	require.NoError(t, p.Replan(spec, table(t, schema.Clause{Op: schema.AddColumn, Column: &schema.Column{Name: "c", Type: number, Nullable: true}})))
	require.True(t, p.Options.Dialect.ColumnsAdded)
}

func TestWhichKeysNoticeARepeat(t *testing.T) {
	for _, c := range []struct {
		table     *schema.Table
		columns   []int
		generates bool
		want      Repeats
	}{
		{table(t), []int{0, 1}, false, RepeatsCollide},
		{table(t), []int{0, 1}, true, RepeatsMayLoad},
		{table(t), []int{1, 2}, true, RepeatsLoad},
		{table(t, unique("b")), []int{1, 2}, true, RepeatsMayLoad},
		{table(t, unique("a")), []int{1, 2}, true, RepeatsCollide},
	} {
		require.Equal(t, c.want, (&Recipe{Table: c.table, Columns: c.columns}).Repeats(c.generates), "%+v", c)
	}
}

func TestABuildRefusesAChangeThatHasComeToNeedARewrite(t *testing.T) {
	narrow := &schema.Column{Name: "a", Type: schema.Type{Kind: schema.Int, Bits: 8}}
	_, err := IndexBuild(table(t), schema.Change{Clauses: []schema.Clause{{Op: schema.ModifyColumn, Name: "a", Column: narrow}, unique("a")}}, 1)
	require.True(t, fault.Is(err, fault.SchemaChanged), err)
}
