//go:build testhooks

package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/loaded"
)

func TestALongHistoryTakesSeveralFilesAndKeepsItsOrder(t *testing.T) {
	defer testhook.Set("short-history-files")()
	place, _ := localPlace(t)
	write := func(rows ...int64) (table backup.Table) {
		var err error
		table.History, err = writerAt(t, place, backup.NewToken()).WriteHistory(t.Context(), func(add func(loaded.Load) error) (loaded.Summary, error) {
			for _, n := range rows {
				require.NoError(t, add(loaded.Load{Rows: n, Files: make([]loaded.File, 4096)}))
			}
			return loaded.Summary{}, nil
		})
		require.NoError(t, err)
		require.Len(t, table.History.Earlier, len(rows)-1)
		return table
	}
	later := write(3, 4, 5)
	later.FollowLoads(write(1, 2))
	var read []int64
	_, err := later.History.Read(t.Context(), place, nil, func(load loaded.Load) error {
		read = append(read, load.Rows)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []int64{1, 2, 3, 4, 5}, read)
}
