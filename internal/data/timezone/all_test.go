package timezone

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAllZonesLoad(t *testing.T) {
	for _, name := range All() {
		_, err := Load(name)
		require.NoError(t, err)
	}
	require.Subset(t, All(), []string{"-13:59", "-00:01", "+00:00", "+05:45", "+14:00", "America/New_York"})
}
