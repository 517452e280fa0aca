package shipments

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"hash/crc32"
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
			sums, err := night.Batch(number, Partners{MostRows: mostRows, RandomKeys: 0.5}).Write(&files[number])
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

func TestBatchesSumsAreThoseOfTheRowsThatAreLeft(t *testing.T) {
	night, partners := Night{Number: 2, Seed: 1}, Partners{MostRows: 2000, RandomKeys: 0.5, Resending: 0.5, Bad: 0.2, Lag: 3}
	table, flaws := map[string][]string{}, map[Flaw]int{}
	var want, have Sums
	var resent int64
	for number := range 60 {
		var file bytes.Buffer
		batch := night.Batch(number, partners)
		added, err := batch.Write(&file)
		require.NoError(t, err)
		want.Add(added)
		rows, err := csv.NewReader(&file).ReadAll()
		require.NoError(t, err)
		require.Len(t, rows[1:], int(batch.Rows))
		var repeated int64
		tooLong := false
		for _, row := range rows[1:] {
			tooLong = tooLong || len(row[originColumn]) > 5
			if table[row[idColumn]] != nil {
				repeated++
			}
			if batch.Flaw == Sound {
				table[row[idColumn]] = row
			}
		}
		require.Equal(t, batch.Resent, repeated)
		require.Equal(t, batch.Flaw == BadValue, tooLong)
		flaws[batch.Flaw]++
		resent += repeated
	}
	for _, row := range table {
		sums, err := ParseSums(1, row[chargeColumn], row[customerColumn], fmt.Sprint(crc32.ChecksumIEEE([]byte(row[trackingColumn]))))
		require.NoError(t, err)
		have.Add(sums)
	}
	require.Equal(t, want, have)
	require.Len(t, flaws, 3)
	require.Positive(t, resent)
}
