package plan

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/format"
)

func nightsPieces() (pieces Pieces) {
	for i := range int64(20) {
		url, tag := fmt.Sprintf("s3://freight/2027-01-10/part-%06d.csv", 9990+i), fmt.Sprintf(`"%016x%016x"`, uint64(i)*0x9e3779b97f4a7c15, i)
		pieces = append(pieces, packable(url, tag, "CRC32", 2_400_000+i, 1_800_000_000e9-i*1e9))
	}
	return pieces
}

func TestPiecesComeBackAsTheyWere(t *testing.T) {
	cut, local := nightsPieces(), nightsPieces()
	cut[3].Start, local[19].Object.Stamp = 5, 7
	odd := Pieces{packable("s3://b/\xff\x00é", "", "", 0, math.MinInt64), packable("s3://b/\xff", "v", "", math.MaxInt64, math.MaxInt64), packable("", "", "", 1, 0)}
	for _, pieces := range []Pieces{nil, {}, nightsPieces(), cut, local, odd} {
		for _, form := range []any{pieces, []format.Piece(pieces)} { // the second is that of earlier releases
			encoded, err := wire.Marshal(form)
			require.NoError(t, err)
			var decoded Pieces
			require.NoError(t, wire.Unmarshal(encoded, &decoded))
			require.Equal(t, pieces, decoded)
		}
	}
}

func TestANightsFileTakesUnder64BytesOfItsTask(t *testing.T) {
	encoded, err := wire.Marshal(nightsPieces())
	require.NoError(t, err)
	require.Less(t, len(encoded), 64*len(nightsPieces()))
}

func TestPackedPiecesThatAreCutShortAreRefused(t *testing.T) {
	encoded, err := wire.Marshal(nightsPieces())
	require.NoError(t, err)
	var packed []byte
	require.NoError(t, wire.Unmarshal(encoded, &packed))
	for length := range packed {
		encoded, err = wire.Marshal(packed[:length])
		require.NoError(t, err)
		require.ErrorIs(t, wire.Unmarshal(encoded, new(Pieces)), errPieces, length)
	}
}
