package job

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/catalogtest"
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
	c := &Coordinator{Service: &Service{Config: Config{Catalog: cat}}, Log: slog.New(slog.DiscardHandler), Progress: new(Progress)}
	c.Abort(t.Context(), fault.New(fault.NoSpace, "the import needs about 1 PiB"))
	require.False(t, isGivenUp())
	require.NoError(t, cat.NoteShortDisk(t.Context()))
	require.True(t, isGivenUp())
}
