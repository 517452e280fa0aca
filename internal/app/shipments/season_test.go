package shipments

import (
	"bytes"
	"encoding/csv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchesShareNoKeyWithTheirNightOrEachOther(t *testing.T) {
	const batches, mostRows = 10, 300
	for _, shape := range shapes {
		night := Night{Number: 2, Rows: 500, Files: 1, Seed: 1, Shape: shape}
		files := make([]bytes.Buffer, 1+batches)
		_, err := night.writeRows(&files[batches], 0, night.Rows)
		require.NoError(t, err)
		for number := range batches {
			sums, err := night.Batch(number, mostRows).Write(&files[number])
			require.NoError(t, err)
			require.True(t, SmallestBatch <= sums.Rows && sums.Rows <= mostRows, sums.Rows)
		}
		seen := map[string]bool{}
		for _, file := range files {
			rows, err := csv.NewReader(&file).ReadAll()
			require.NoError(t, err)
			for _, row := range rows[1:] {
				for _, key := range []string{row[idColumn], row[trackingColumn], row[invoiceColumn]} {
					require.False(t, seen[key], "%s repeats in the shape %s", key, shape.Name)
					seen[key] = true
				}
			}
		}
	}
}
