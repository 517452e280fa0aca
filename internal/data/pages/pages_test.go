package pages

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoundTrip(t *testing.T) {
	b := NewBuilder(Layout{})
	b.Add([]byte("a"), nil)
	b.Add([]byte("b"), []byte("c"))
	var p Page
	require.NoError(t, p.Open(b.Finish(nil)))
	payload, err := p.Payload(p.Search([]byte("b")))
	require.NoError(t, err)
	require.Equal(t, "c", string(payload))
}
