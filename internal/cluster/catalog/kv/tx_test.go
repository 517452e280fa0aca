package kv

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

type unreachableStore struct{ Store }

func (unreachableStore) Read(context.Context, Query) (Result, error) {
	return Result{}, io.ErrClosedPipe
}

func TestAFailedReadEndsItsTransition(t *testing.T) {
	read := func(tx *Tx) {
		tx.Get("job", nil)
		t.Error("the transition went on without its record")
	}
	_, err := Update(t.Context(), unreachableStore{}, func(tx *Tx) error { read(tx); return nil })
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.ErrorIs(t, ReadAt(t.Context(), unreachableStore{}, 1, read), io.ErrClosedPipe)
}
