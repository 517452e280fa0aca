package schema

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

func TestOriginsRiseAndKeepTheirKindsAndClustersApart(t *testing.T) {
	const lateJob = 1 << 32
	early, late := mvcc.At(7, 1), mvcc.At(1<<33, mvcc.MaxCounter)
	for i := range 200 {
		own, other := OriginSpaceOf(fmt.Sprint("own", i)), OriginSpaceOf(fmt.Sprint("other", i))
		require.IsIncreasing(t, []int64{
			1 << 53, int64(own.Import(1)), int64(own.Import(1).WithFiles().Last), int64(own.Import(2)), int64(own.Import(lateJob)),
			int64(own.Insert(early)), int64(own.Insert(late)), int64(own.Query(early, false)), int64(own.Query(late, false)),
			int64(own.Query(early, true)), int64(own.Query(late, true)),
		})
		assert.False(t, own.Import(1).IsOld() || own.Import(lateJob).IsInserted())
		assert.True(t, own.Insert(early).IsInserted())

		since := own.QueriesSince(early + 1)
		assert.True(t, since.Has(own.Query(early+1, false)) && since.Has(other.Query(early, false)))
		assert.False(t, since.Has(own.Query(early, false)) || since.Has(own.Insert(late)))
		repeats := own.RepeatsSince(early + 1)
		assert.True(t, since.Has(own.Query(late, true)) && repeats.Has(own.Query(late, true)) && repeats.Has(other.Query(early, true)))
		assert.False(t, since.Has(own.Query(early, true)) || repeats.Has(own.Query(early, true)) || repeats.Has(own.Query(late, false)))
		until := own.Until(5, early)
		assert.True(t, until.Has(own.Query(early, true)) && !until.Has(own.Query(late, true)))
		assert.True(t, until.Has(other.Import(1)), "another cluster's rows")
		assert.True(t, until.Has(1) && until.Has(own.Import(5).File(9)) && until.Has(own.Insert(early)) && until.Has(own.Query(early, false)))
		assert.False(t, until.Has(own.Import(6)) || until.Has(own.Insert(early+1)) || until.Has(own.Query(late, false)))
	}
}

func TestProvenanceIsNoColumnOfTheUsers(t *testing.T) {
	columns := make([]Column, MaxColumns-1)
	for i := range columns {
		columns[i] = Column{Name: fmt.Sprint("c", i), Type: Type{Kind: Int, Bits: 8}}
	}
	old, err := New("d", "t", columns, []string{"c0"})
	require.NoError(t, err)
	old.ID = 9
	table := old.WithProvenance()
	assert.Same(t, table, table.WithProvenance())
	assert.Equal(t, Origin(9), table.OldOrigin())
	assert.Equal(t, old.Visible, table.Visible)
	for _, column := range table.Columns[len(columns):] {
		assert.Error(t, CheckName(column.Name))
	}

	add := func(name string) Change {
		return Change{Clauses: []Clause{{Op: AddColumn, Column: &Column{Name: name, Type: Type{Kind: Int, Bits: 8}}}}}
	}
	full, err := add("origin").Apply(table)
	require.NoError(t, err)
	assert.Equal(t, full, Abandon(full), "none of its columns is pending")
	_, err = add("ticket").Apply(full)
	assert.ErrorContains(t, err, "Too many columns")
}
