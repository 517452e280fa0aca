package pushdown

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/pushdown/exact"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/table"
)

// sample returns a filter that passes all rows of (id, name, cents), and count such rows.
func sample(t testing.TB, count int) (Filter, []table.Record) {
	s, err := schema.New("d", "t", []schema.Column{
		{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 64}},
		{Name: "name", Type: schema.Type{Kind: schema.Text, Length: 32}},
		{Name: "cents", Type: schema.Type{Kind: schema.Decimal, Precision: 12, Scale: 2}},
	}, []string{"id"})
	require.NoError(t, err)
	c, records := codec.New(s.WithShards(1)), make([]table.Record, count)
	for i := range records {
		row := []codec.Value{{Int: int64(i)}, {Bytes: fmt.Appendf(nil, "1ZX94A%016d", i%3)}, {Int: int64(i)}}
		records[i].Key, records[i].Value = c.AppendRow(nil, nil, row)
	}
	return Filter{Table: s.WithShards(1)}, records
}

func run(t testing.TB, q Query, records []table.Record) ([]*Group, error) {
	a, err := newAggregator(t.Context(), q, nil)
	require.NoError(t, err)
	for _, r := range records {
		if err := a.add(r.Key, r.Value); err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Values(a.groups)), nil
}

func TestPartsMergeToTheWholeAcrossTheWire(t *testing.T) {
	all, records := sample(t, 1000)
	q := Query{Filter: all, GroupBy: []int{1}, Aggregates: []Aggregate{{Func: Sum, Argument: Column(2)}, {Func: Min, Argument: Column(0)}, {Func: Max, Argument: Column(2)}}}
	merged := newCollector(q, nil)
	for part := range slices.Chunk(records, 77) {
		groups, err := run(t, q, part)
		require.NoError(t, err)
		sent, err := wire.Marshal(groups)
		require.NoError(t, err)
		var received []*Group
		require.NoError(t, wire.Unmarshal(sent, &received))
		require.NoError(t, merged.add(received, nil))
		require.Error(t, merged.add(received, fault.New(fault.Unavailable, "a failed try must not count")))
	}
	groups := q.collate(merged.list())
	require.Len(t, groups, 3)
	total := &groups[1].States[0].Total
	sum, err := exact.Functions()["sum"].NewInstance(sql.NewEmptyContext(), []sql.Expression{expression.NewLiteral(nil, sqlexpr.Fixed(2))})
	require.NoError(t, err)
	require.Equal(t, "333 1661.67", fmt.Sprint(total.Count, " ", sum.(*exact.Sum).Result(sql.NewEmptyContext(), total))) // 1 + 4 + ... + 997 cents
	require.Equal(t, []int64{1, 997}, []int64{groups[1].States[1].Best.Int, groups[1].States[2].Best.Int})
}

func TestTooManyGroupsAreLeftToTheGateway(t *testing.T) {
	all, records := sample(t, maxGroups+1)
	_, err := run(t, Query{Filter: all, GroupBy: []int{0}}, records)
	require.True(t, fault.Is(err, fault.Unsupported), err)
}

func BenchmarkAggregate(b *testing.B) {
	all, records := sample(b, 1<<16)
	limit, _ := Literal(sql.NewEmptyContext(), int64(300), types.Int64)
	direct, flipped := all, all
	direct.Conditions = []Expr{{Op: "GreaterThan", Args: []Expr{Column(2), limit}}}
	flipped.Conditions = []Expr{{Op: "LessThan", Args: []Expr{limit, Column(2)}}}
	count := []Aggregate{{Func: Count, Argument: limit}}
	for name, q := range map[string]Query{
		"checksum":         {Filter: all, Aggregates: append(count, Aggregate{Func: Sum, Argument: Column(2)}, Aggregate{Func: Sum, Argument: Expr{Op: "crc32()", Args: []Expr{Column(1)}}})},
		"filter as stored": {Filter: direct, Aggregates: count},
		"filter by engine": {Filter: flipped, Aggregates: count},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := run(b, q, records)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(records)), "ns/row")
		})
	}
}
