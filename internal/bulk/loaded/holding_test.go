package loaded

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/schema"
)

func TestAHoldingIsStoredWhole(t *testing.T) {
	space := schema.OriginSpaceOf("cluster")
	for _, h := range []Holding{
		{},
		{Since: Moment{Space: space, Job: 7, At: 99}, Origins: space.Import(7).WithFiles(), Reading: 1 << 63, Partial: true},
		{Since: Moment{Job: 3}, Origins: schema.Inserted(), Filter: 5, HeirOf: 1 << 52, Mingled: true, LastMet: 9, Undone: true, Lo: "\x00a", Hi: "\xff"},
	} {
		encoded, err := h.MarshalBinary()
		require.NoError(t, err)
		var decoded Holding
		require.NoError(t, decoded.UnmarshalBinary(encoded))
		require.Equal(t, h, decoded)
		require.Error(t, decoded.UnmarshalBinary(encoded[:len(encoded)-len(h.Hi)-1]))
	}
}

func TestCopiesToAndFroSettleOnOneFilter(t *testing.T) {
	const file, there, back = 0x1111_2222_3333_4444, 0x5555_6666_7777_8888, 0x9999_aaaa_bbbb_cccc
	for _, filter := range []uint64{0, file} {
		once := copiedInPart(filter, there)
		require.NotContains(t, []uint64{0, filter, there}, once)
		require.Equal(t, once, copiedInPart(copiedInPart(once, back), there))
		require.Equal(t, once, copiedInPart(once, 0))
	}
}
