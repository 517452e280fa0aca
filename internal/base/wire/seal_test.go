package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBothEndsChangeTheirKeyAtOneRecord(t *testing.T) {
	secret := []byte("as long as a secret that TLS gave")
	sender, receiver, unchanged := &keys{secret: secret}, &keys{secret: secret}, &keys{secret: secret}
	seen := map[string]bool{}
	for i := range 10 {
		closing, opening, first := sender.next(keyLife/3), receiver.next(keyLife/3), unchanged.next(0)
		record := closing.close(nil, []byte("row"))
		require.False(t, seen[string(record)], "a nonce was used twice")
		seen[string(record)] = true
		plain, err := opening.open(nil, record)
		require.NoError(t, err)
		require.Equal(t, "row", string(plain))
		_, err = first.open(nil, record)
		require.Equal(t, i < 3, err == nil, "whether record %d has the first key", i)
	}
}
