package backend

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/table"
)

// scanWhere plans the scan of a table whose primary key is the integers a and b.
func scanWhere(t *testing.T, where string) (*sql.Context, *Scan) {
	integer := schema.Type{Kind: schema.Int, Bits: 64}
	stored, err := schema.New("d", "t", []schema.Column{{Name: "a", Type: integer}, {Name: "b", Type: integer}}, []string{"a", "b"})
	require.NoError(t, err)
	ctx, err := sqltype.NewSession("UTC", time.Now(), nil)
	require.NoError(t, err)
	condition, err := sqltype.BindCondition(ctx, stored, where)
	require.NoError(t, err, where)
	read := &Table{layout: NewProvider(nil, nil).layout(stored.WithShards(4)), readable: []int{0}, zone: time.UTC}
	scan := read.NewScan([]int{0, 1}, []sql.Expression{condition})
	scan.ChooseIndex(ctx)
	return ctx, scan
}

func randomCondition(random *rand.Rand, depth int) string {
	pick := func(choices string) string {
		all := strings.Fields(choices)
		return all[random.IntN(len(all))]
	}
	value := func() string { return pick("-1 0 1 2 1.5 -0.5 2e0 '1' NULL 99999999999999999999") }
	switch random.IntN(3 + 3*depth) {
	case 0:
		return fmt.Sprint(pick("a b"), " ", pick("= = < <= > >= <=> <>"), " ", value())
	case 1:
		return fmt.Sprintf("%s IN (%s, %s)", pick("a b"), value(), value())
	case 2:
		return fmt.Sprintf("%s BETWEEN %s AND %s", pick("a b"), value(), value())
	}
	return fmt.Sprintf("(%s %s %s)", randomCondition(random, depth-1), pick("AND AND OR"), randomCondition(random, depth-1))
}

func holdsKey(path table.Path, key []byte) bool {
	inSpan := func(s table.Span) bool {
		rest := key[codec.PrefixLen:]
		return bytes.Compare(s.Lo, rest) <= 0 && (s.Hi == nil || bytes.Compare(rest, s.Hi) < 0)
	}
	isKey := func(other []byte) bool { return bytes.Equal(other, key) }
	return slices.ContainsFunc(path.Spans, inSpan) || slices.ContainsFunc(path.Keys, isKey)
}

func TestAPathHasEveryRowThatMeetsItsCondition(t *testing.T) {
	random, spared := rand.New(rand.NewPCG(1, 2)), 0
	for range 1000 {
		where := randomCondition(random, 2)
		ctx, scan := scanWhere(t, where)
		path := scan.path(ctx, nil)
		for n := range int64(36) {
			a, b := n/6-2, n%6-2
			if holdsKey(path, scan.Table.codec.AppendRowKey(nil, []codec.Value{{Int: a}, {Int: b}})) {
				continue
			}
			spared++
			meets, err := executor.Holds(ctx, scan.Conditions, sql.Row{a, b})
			require.NoError(t, err, where)
			require.False(t, meets, "(%d, %d) meets %s", a, b, where)
		}
	}
	require.Greater(t, spared, 1000*36/4)
}

func TestOnlyFewValuesOfAWholeKeyMakeAScanShort(t *testing.T) {
	for where, short := range map[string]bool{
		"a = 1 AND b BETWEEN 500 AND 599":                 true,
		"a IN (1, 2) AND b IN (3, 4)":                     true,
		"a BETWEEN 1 AND 99 AND b BETWEEN 1 AND 99":       false,
		"a = 1 AND b > 5":                                 false,
		"a = 1":                                           false,
		"a = 1 AND b > -9e18 AND b < 9000000000000000000": false,
	} {
		ctx, scan := scanWhere(t, where)
		assert.Equal(t, short, scan.IsShort(ctx, nil), where)
	}
}
