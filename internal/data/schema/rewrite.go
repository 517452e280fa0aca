package schema

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
)

// Rewrites reports whether the stored rows of old must be written anew to become those of final, as c has made it.
// Every column keeps its position through a rewrite.
func (c Change) Rewrites(old, final *Table) bool {
	for position, was := range old.Columns {
		is := final.Columns[position]
		if !is.Dropped && (!is.Type.Widens(was.Type) || is.AutoIncrement && !was.AutoIncrement) {
			return true
		}
	}
	forced := slices.ContainsFunc(c.Clauses, func(c Clause) bool { return c.Op == Force || c.Varies })
	return forced || regenerates(old, final) || !slices.Equal(old.Indexes[0].Columns, final.Indexes[0].Columns)
}

// WithColumnsOf returns t with the columns that final adds, which are pending. So its rows have a value for each.
func (t *Table) WithColumnsOf(final *Table) *Table {
	wider := t.Clone()
	for _, added := range final.Columns[len(t.Columns):] {
		if added.Type.Kind == RowID || added.Name == traceName { // these follow all of the statement's
			break
		}
		added.Generated = nil // it is worked out from the converted row
		wider.Columns = append(wider.Columns, added)
	}
	return wider
}

// AsIn returns a table that has not been rewritten since a snapshot, as a reader of that snapshot needs it.
func (t *Table) AsIn(snapshot mvcc.Snapshot) *Table {
	then := t.Clone()
	then.LastLoad, then.Overtaken = snapshot.LastLoad, snapshot.Overtaken
	return then
}

// dropPrimaryKey leaves a key of no columns, until setPrimaryKey.
func (a alteration) dropPrimaryKey() error {
	if _, hidden := a.old.RowIDColumn(); hidden || len(a.Indexes[0].Columns) == 0 {
		return cannotDrop(PrimaryName)
	}
	a.Indexes[0].Columns = nil
	return nil
}

func (a alteration) addPrimaryKey(c Clause) error {
	if key := a.Indexes[0].Columns; len(key) > 0 {
		if a.Columns[key[0]].Type.Kind != RowID {
			return fault.New(fault.BadInput, "Multiple primary key defined").WithCode(1068)
		}
		a.Columns[key[0]] = Column{Name: rowIDName, Type: Type{Kind: Int, Bits: 64}, Nullable: true, Dropped: true}
	}
	key, err := a.keyColumns(c.Columns)
	a.setPrimaryKey(key)
	return err
}

// setPrimaryKey gives a table that has no key a hidden one, after all its other columns.
func (t *Table) setPrimaryKey(key []int) {
	if len(key) == 0 {
		key = []int{len(t.Columns)}
		t.Columns = append(t.Columns, Column{Name: rowIDName, Type: Type{Kind: RowID}})
	}
	for _, position := range key {
		t.Columns[position].Nullable = false
	}
	t.Indexes[0].Columns = key
}

// setCollation makes one the table's default and, for ConvertText, that of all its columns.
func (t *Table) setCollation(c Clause) error {
	t.Collation = c.Text
	for _, position := range t.Visible {
		typ := &t.Columns[position].Type
		if c.Op == ConvertText && (typ.Kind == Text || typ.Kind == Enum) && typ.Collation != c.Text {
			*typ = typ.convertedTo(c.Text)
			if err := t.Columns[position].checkCharacters(); err != nil {
				return err
			}
		}
	}
	return nil
}

// reviseWeights gives the columns from before 0.5.0 the weights of new ones.
func (t *Table) reviseWeights(Clause) error {
	for _, position := range t.Visible {
		t.Columns[position].Type = t.Columns[position].Type.Revise()
	}
	return nil
}
