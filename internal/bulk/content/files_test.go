package content

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPackedFilesComeBackAsTheyWere(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var packed Files
	var want, got []File
	for rows := range 40 {
		f := File{Rows: int64(rows) << rows, FromFolders: random.Uint64() >> (2 * rows), Head: random.Uint64(), Fields: random.Uint32()}
		for range rows {
			f.Tops = append(f.Tops, Top{Name: random.Uint32(), Values: random.Uint32(), Differ: random.IntN(2) == 0})
			f.Sample.Add([]uint32{random.Uint32()})
			_, _ = f.Stored.Write([]byte{byte(random.Uint32())})
		}
		_, _ = f.Expanded.Write(make([]byte, rows%2*300))
		packed.Add(f)
		want = append(want, f)
	}
	for i, f := range packed.All {
		require.Len(t, got, i)
		got = append(got, f)
	}
	require.Equal(t, want, got)
}
