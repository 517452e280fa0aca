package schema

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

var (
	integer = Type{Kind: Int, Bits: 32}
	varchar = Type{Kind: Text, Length: 10}
)

// parcels is (id PRIMARY KEY, code, hub, kg CHECK) with a unique index on code and an index on (hub, code).
func parcels(t *testing.T) *Table {
	table, err := New("db", "parcels", []Column{
		{Name: "id", Type: integer}, {Name: "code", Type: varchar, Nullable: true}, {Name: "hub", Type: varchar}, {Name: "kg", Type: integer},
	}, []string{"id"})
	require.NoError(t, err)
	table.Checks = []Check{{Name: "heavy", Expression: "kg > 0", Columns: []int{3}}}
	return apply(t, table,
		Clause{Op: AddIndex, Columns: []string{"code"}, Unique: true},
		Clause{Op: AddIndex, Name: "by_hub", Columns: []string{"HUB", "code"}})
}

// apply also checks that a change survives storage, and leaves its input alone.
func apply(t *testing.T, table *Table, clauses ...Clause) *Table {
	before, err := json.Marshal(table)
	require.NoError(t, err)
	stored, err := json.Marshal(Change{Clauses: clauses})
	require.NoError(t, err)
	var change Change
	require.NoError(t, json.Unmarshal(stored, &change))
	final, err := change.Apply(table)
	require.NoError(t, err)
	after, err := json.Marshal(table)
	require.NoError(t, err)
	require.JSONEq(t, string(before), string(after))
	return final
}

func TestColumnsKeepTheirPositions(t *testing.T) {
	old := parcels(t)
	final := apply(t, old,
		Clause{Op: AddColumn, Column: &Column{Name: "note", Type: varchar}, After: "id"},
		Clause{Op: RenameColumn, Name: "hub", NewName: "depot"},
		Clause{Op: ModifyColumn, Name: "kg", Column: &Column{Name: "kg", Type: Type{Kind: Int, Bits: 64}}, First: true})
	require.Equal(t, []int{3, 0, 4, 1, 2}, final.Visible)
	require.Equal(t, "depot", final.Columns[2].Name)
	_, needsBuild := Change{}.Building(old, final)
	require.False(t, needsBuild)
}

func TestDroppingAColumnRebuildsTheIndexesThatOutliveIt(t *testing.T) {
	old := parcels(t)
	final := apply(t, old, Clause{Op: DropColumn, Name: "code"})
	require.Len(t, final.Indexes, 2)
	require.Equal(t, []int{2}, final.Indexes[1].Columns)
	require.GreaterOrEqual(t, final.Indexes[1].ID, old.NextIndexID)
	during, needsBuild := Change{}.Building(old, final)
	require.True(t, needsBuild)
	require.Equal(t, old.Visible, during.Visible)
}

func TestAnAbandonedBuildLeavesOnlyUsedIDs(t *testing.T) {
	old := parcels(t)
	clauses := []Clause{
		{Op: AddIndex, Name: "by_hub", Columns: []string{"note"}},
		{Op: AddColumn, Column: &Column{Name: "note", Type: varchar}},
		{Op: DropIndex, Name: "by_hub"},
	}
	during, _ := Change{}.Building(old, apply(t, old, clauses...))
	require.True(t, during.Pending(4))
	require.True(t, during.Indexes[3].WriteOnly)
	readable, _ := during.IndexNamed("by_hub")
	require.Equal(t, 2, readable)

	abandoned := Abandon(during)
	require.Equal(t, old.Indexes, abandoned.Indexes)
	require.Equal(t, old.Visible, abandoned.Visible)
	again := apply(t, abandoned, clauses...)
	require.Greater(t, again.Indexes[2].ID, during.Indexes[3].ID)
	require.Equal(t, []int{5}, again.Indexes[2].Columns)
}

func TestRefusedChanges(t *testing.T) {
	modify := func(name string, typ Type, nullable bool) Clause {
		return Clause{Op: ModifyColumn, Name: name, Column: &Column{Name: name, Type: typ, Nullable: nullable}}
	}
	for message, clause := range map[string]Clause{
		"Duplicate key name":       {Op: AddIndex, Name: "BY_HUB", Columns: []string{"id"}},
		"Key column 'x'":           {Op: AddIndex, Columns: []string{"x"}},
		"Can't DROP 'x'":           {Op: DropIndex, Name: "x"},
		"PRIMARY KEY":              {Op: RenameIndex, Name: "primary", NewName: "x"},
		"Multiple primary key":     {Op: AddPrimaryKey, Columns: []string{"hub"}},
		"Duplicate column name":    {Op: RenameColumn, Name: "hub", NewName: "Code"},
		"Check constraint 'heavy'": {Op: RenameColumn, Name: "kg", NewName: "mass"},
		"Unknown column 'x'":       {Op: AddColumn, Column: &Column{Name: "n", Type: integer}, After: "x"},
		"does not know":            {Op: "from a later version"},
		"key was too long":         modify("hub", Type{Kind: Text, Length: 768}, false),
	} {
		_, err := Change{Clauses: []Clause{clause}}.Apply(parcels(t))
		require.ErrorContains(t, err, message)
		require.NotEqual(t, fault.Internal, fault.From(err).Kind)
	}
}

func TestOnlyOtherBytesOrAnotherKeyRewriteATable(t *testing.T) {
	old := parcels(t)
	rewrites := func(clauses ...Clause) bool { return Change{Clauses: clauses}.Rewrites(old, apply(t, old, clauses...)) }
	hub := func(length int64) Clause {
		return Clause{Op: ModifyColumn, Name: "hub", Column: &Column{Name: "hub", Type: Type{Kind: Text, Length: length}}}
	}
	dropKey := Clause{Op: DropIndex, Name: "primary"}
	require.False(t, rewrites(hub(11)))
	require.False(t, rewrites(dropKey, Clause{Op: AddPrimaryKey, Columns: []string{"id"}}))
	require.False(t, rewrites(Clause{Op: SetCollation, Text: "utf8mb4_bin"}))
	require.False(t, rewrites(Clause{Op: ConvertText}))
	require.True(t, rewrites(hub(9)))
	require.True(t, rewrites(dropKey))
	require.True(t, rewrites(Clause{Op: DropColumn, Name: "id"}))
	require.True(t, rewrites(Clause{Op: ConvertText, Text: "utf8mb4_bin"}))
	require.True(t, rewrites(Clause{Op: Force}))
}

func TestWidening(t *testing.T) {
	// Each type widens those before it in its chain, and none after.
	for _, chain := range [][]Type{
		{{Kind: Int, Bits: 8, Unsigned: true}, {Kind: Int, Bits: 16, Unsigned: true}, integer, {Kind: Int, Bits: 64}},
		{{Kind: Decimal, Precision: 5, Scale: 2}, {Kind: Decimal, Precision: 65, Scale: 2}},
		{{Kind: Text, Length: 2, Fixed: true}, {Kind: Text, Length: 5, Fixed: true}, varchar, {Kind: Text, Length: 255, Large: true}},
		{{Kind: DateTime}, {Kind: DateTime, Scale: 6}},
		{{Kind: Float, Bits: 32}, {Kind: Float, Bits: 64}},
		{{Kind: Enum, Labels: []string{"a"}}, {Kind: Enum, Labels: []string{"a", "b"}}},
	} {
		for i, next := range chain {
			for j, old := range chain {
				require.Equal(t, i >= j, next.Widens(old), "%s from %s", next, old)
			}
		}
	}
	for _, pair := range [][2]Type{
		{integer, {Kind: Int, Bits: 64, Unsigned: true}},
		{{Kind: Int, Bits: 32, Unsigned: true}, integer},
		{{Kind: Decimal, Precision: 5, Scale: 2}, {Kind: Decimal, Precision: 9, Scale: 3}},
		{{Kind: Binary, Length: 2, Fixed: true}, {Kind: Binary, Length: 4, Fixed: true}},
		{{Kind: Text, Length: 100}, {Kind: Text, Length: 255, Large: true}},
		{varchar, {Kind: Text, Length: 20, Collation: "utf8mb4_0900_ai_ci"}},
		{{Kind: Enum, Labels: []string{"a", "b"}}, {Kind: Enum, Labels: []string{"b", "a"}}},
	} {
		require.False(t, pair[1].Widens(pair[0]), "%s from %s", pair[1], pair[0])
	}
}
