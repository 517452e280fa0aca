package shipments

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func write(t *testing.T, night Night, dir string, slice Slice) (Sums, []string) {
	sums, err := night.Write(t.Context(), dir, slice)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(dir, "*.csv"))
	require.NoError(t, err)
	return sums, paths
}

func TestSlicesMakeTheWholeNight(t *testing.T) {
	night := Night{Number: 2, Rows: 5003, Files: 17, Seed: 9}
	want, paths := write(t, night, t.TempDir(), Whole)
	require.Len(t, paths, 17)
	require.EqualValues(t, 5003, want.Rows)

	var added Sums
	dir := t.TempDir()
	for part := 1; part <= 5; part++ {
		var sums Sums
		sums, paths = write(t, night, dir, Slice{part, 5})
		added.Add(sums)
	}
	require.Equal(t, want, added)
	read, err := SumFiles(paths)
	require.NoError(t, err)
	require.Equal(t, want, read)
}

func TestKeysAreUniqueAcrossNights(t *testing.T) {
	const rows = 20_000
	ids, trackings, invoices, customers := map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]int{}
	for number := 1; number <= 2; number++ {
		_, paths := write(t, Night{Number: number, Rows: rows, Files: 1, Seed: 1}, t.TempDir(), Whole)
		file, err := os.Open(paths[0])
		require.NoError(t, err)
		records, err := csv.NewReader(file).ReadAll()
		require.NoError(t, err)
		require.NoError(t, file.Close())
		for _, fields := range records[1:] {
			ids[fields[0]], trackings[fields[1]], invoices[fields[2]] = true, true, true
			customers[fields[3]]++
		}
	}
	for id := FirstID; id < FirstID+2*rows; id++ {
		require.True(t, ids[strconv.Itoa(id)], "ids are dense")
	}
	require.Equal(t, []int{2 * rows, 2 * rows}, []int{len(trackings), len(invoices)})
	largest := 0
	for _, count := range customers {
		largest = max(largest, count)
	}
	require.InDelta(t, 0.05, float64(largest)/(2*rows), 0.01)
}
