package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/catalog/catalogtest"
)

func TestNow(t *testing.T) {
	c := catalogtest.New(t)
	ts, _, err := c.Now(t.Context())
	require.NoError(t, err)
	require.NotZero(t, ts)
}
