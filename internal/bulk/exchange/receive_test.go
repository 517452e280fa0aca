package exchange

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/plan"
)

func TestACopyOfSomeOutputsHasEachEntryOnItsShard(t *testing.T) {
	for _, memory := range []int64{0, 64 << 20} {
		source, want := fill(t, memory)
		copies := NewOutputs(&Budget{Limit: memory}, filepath.Join(t.TempDir(), "copies"))
		sent := send(t, source, 0, 2)
		cut := io.LimitReader(send(t, source, 0, 2), int64(sent.Len()-1))
		require.ErrorIs(t, copies.NewDraft().Receive(cut, allShards), io.ErrUnexpectedEOF)

		draft, got := copies.NewDraft(), map[partition][]string{}
		require.NoError(t, draft.Receive(sent, allShards))
		draft.Seal(7)
		require.NoError(t, copies.Deliver([]plan.OutputID{7}, allShards, collectInto(t, got)))
		require.Equal(t, want, got)
	}
}
