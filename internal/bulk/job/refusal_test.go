package job

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/catalogtest"
)

func TestAJobThatLacksRoomLeavesThePast(t *testing.T) {
	t.Parallel()
	cat := catalogtest.Start(t, catalogtest.Options{}).Connect(t)
	isGivenUp := func() bool {
		shortage, err := cat.LastShortage(t.Context())
		require.NoError(t, err)
		return shortage.Until != 0
	}
	c := &Coordinator{Service: &Service{Config: Config{Catalog: cat}}, Log: slog.New(slog.DiscardHandler), Progress: new(Progress)}
	c.Abort(t.Context(), fault.New(fault.NoSpace, "the import needs about 1 PiB"))
	require.False(t, isGivenUp())
	require.NoError(t, cat.NoteShortage(t.Context(), "node-1", 1))
	require.True(t, isGivenUp())
}
