package source

import (
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestASpoolJoinsItsMemoryAndItsFile(t *testing.T) {
	for inMemory := range 9 {
		s, err := NewSpool(t.TempDir(), func(uint64) {})
		require.NoError(t, err)
		s.InMemory = inMemory
		for _, part := range []string{"abc", "defg"} {
			_, err := io.WriteString(s, part)
			require.NoError(t, err)
		}
		require.NoError(t, s.buffer.Flush())
		require.NoError(t, iotest.TestReader(io.NewSectionReader(s, 0, s.Size()), []byte("abcdefg")))
		s.Close()
	}
}
