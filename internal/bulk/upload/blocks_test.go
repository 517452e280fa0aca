package upload

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlocksGiveTheirBytesOrAnError(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int64{0, 1, blockLen, 2*blockLen + 5} {
		content := make([]byte, size)
		_, _ = random.Read(content)
		var stored bytes.Buffer
		w := newBlockWriter(&stored)
		_, err := w.Write(content)
		require.NoError(t, err)
		require.NoError(t, w.flush())
		read := func(stored []byte, start, end int64) ([]byte, error) {
			return io.ReadAll(&blockReader{file: bytes.NewReader(stored), size: size, offset: start, end: end})
		}
		for _, span := range [][2]int64{{0, size}, {size / 3, size / 2}, {size / 2, size}} {
			got, err := read(stored.Bytes(), span[0], span[1])
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[span[0]:span[1]], got))
		}
		if size == 0 {
			continue
		}
		_, err = read(stored.Bytes()[:stored.Len()-1], 0, size)
		require.ErrorIs(t, err, errDamaged)
		stored.Bytes()[size/2] ^= 1
		_, err = read(stored.Bytes(), 0, size)
		require.ErrorIs(t, err, errDamaged)
	}
}
