package content

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

// The CRCs are the check values that their standards give for this text.
func TestStoredDigestsAreStable(t *testing.T) {
	var head, rest Sum
	_, _ = head.Write([]byte("1234"))
	_, _ = rest.Write([]byte("56789"))
	head.Append(rest)
	require.Equal(t, Sum{Size: 9, CRC64: 0xAE8B14860A799888, CRC32: 0xE3069283}, head)
	digest := head.Digest()
	require.Equal(t, "199e37727173e03f222f8797f2f2f30e", hex.EncodeToString(digest[:]))
}
