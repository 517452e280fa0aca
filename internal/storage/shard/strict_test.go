package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandWithAnUnknownFieldIsNotApplied(t *testing.T) {
	const resolve = 3
	_, err := new(change).run(encode(map[int]any{resolve: map[string]any{"Start": 1, "Later": true}}))
	require.ErrorContains(t, err, "unknown field")
}
