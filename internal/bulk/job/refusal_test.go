package job

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
)

func TestAJobThatLacksRoomLeavesThePast(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	cat, client := meta.Connect(t), wire.NewClient(meta.TLS)
	defer client.Close()
	isGivenUp := func() bool {
		query := metarpc.Request[kv.Query]{Body: kv.Query{Span: kv.Span{Key: "past-short"}}}
		reply, err := metarpc.Read.Call(t.Context(), client, meta.Addr, query)
		require.NoError(t, err)
		return len(reply.Body.Entries) > 0
	}
	c := &coordinator{Service: &Service{Config: Config{Catalog: cat}}, log: slog.New(slog.DiscardHandler), progress: new(progress)}
	c.abort(t.Context(), fault.New(fault.NoSpace, "the import needs about 1 PiB"))
	require.False(t, isGivenUp())
	require.NoError(t, cat.NoteShortDisk(t.Context()))
	require.True(t, isGivenUp())
}

// 0.5.0 logged no earlier state of a table, so the catalog has none from before a job that began under it.
func TestATableWithNoLoggedPastIsNotCalledCorrupt(t *testing.T) {
	t.Parallel()
	s := &Service{Config: Config{Catalog: catalogtest.New(t)}}
	now, _, err := s.Catalog.Now(t.Context())
	require.NoError(t, err)
	_, err = s.tableBefore(t.Context(), fence.PastLoad{Job: 2, Version: now}, 7)
	require.True(t, fault.Is(err, fault.BadInput), err)
	require.ErrorContains(t, err, "no longer kept")
}
