package convert

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

func TestTheShortWayToAnotherScaleAgreesWithInsert(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	decimal := func() schema.Type {
		precision := 1 + random.IntN(25)
		return schema.Type{Kind: schema.Decimal, Precision: precision, Scale: random.IntN(precision + 1)}
	}
	short := 0
	for range 300 {
		from := decimal()
		table, err := schema.New("db", "t", []schema.Column{{Name: "v", Type: decimal()}}, nil)
		require.NoError(t, err)
		converter, err := New(table, []int{0}, Settings{TimeZone: "UTC"})
		require.NoError(t, err)
		column := NewCopier(converter, []schema.Type{from}).copied[converter.all[0]]
		for range 100 {
			digits := 1 + random.IntN(min(from.Precision, 18))
			number := int64(powersOfTen[digits] - 1 - random.Uint64N(2)*random.Uint64N(powersOfTen[digits]))
			number -= number % int64(powersOfTen[random.IntN(digits)])
			value := codec.Value{Int: number * (1 - 2*random.Int64N(2))}
			want, err := column.convert(converter.expressions.session, value)
			if column.keeps(&value) {
				short++
				require.NoError(t, err)
				require.Empty(t, want.Bytes)
				require.Equal(t, want.Int, value.Int, "from %s to %s", from, column.Type)
			}
		}
	}
	require.Greater(t, short, 3000)
}
