package changes

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
)

func TestTheTasksTogetherReadEachRowOnce(t *testing.T) {
	var file bytes.Buffer
	var want, got [Add + 1][]string
	w, random := NewWriter(&file), rand.New(rand.NewPCG(1, 2))
	for i := range 3000 {
		op, key, payload := Op(random.IntN(2)), fmt.Sprint(i), make([]byte, random.IntN(1<<random.IntN(18)))
		require.NoError(t, w.Write(op, append(codec.AppendPrefix(nil, i%7, 1, 1), key...), payload))
		want[op] = append(want[op], fmt.Sprint(key, " ", len(payload)))
	}
	summary, err := w.Finish()
	require.NoError(t, err)
	require.Greater(t, len(summary.Cuts), 2)
	require.Len(t, want[Remove], int(summary.Removed))
	require.Len(t, want[Add], int(summary.Added))

	visit := func(op Op, key, payload []byte) error {
		got[op] = append(got[op], fmt.Sprint(string(key), " ", len(payload)))
		return nil
	}
	var start int64
	for _, end := range summary.Cuts {
		require.NoError(t, Read(bytes.NewReader(file.Bytes()[start:]), end-start, visit))
		start = end
	}
	require.Equal(t, want, got)
	require.Error(t, Read(bytes.NewReader(file.Bytes()[:start-1]), start, visit))
}
