package shipments

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSumsOfNinetyNightsEqualTheTablesExactOnes(t *testing.T) {
	var nights Sums
	for range 90 {
		nights.Add(Sums{Rows: 1_500_000_000, ChargeCents: 20_000_000_000_001, Customers: 2e15, TrackingCRC: 3e18 + 1})
	}
	table, err := ParseSums(135e9, "18000000000000.90", "180000000000000000", "270000000000000000090")
	require.NoError(t, err)
	require.Equal(t, nights, table)
}
