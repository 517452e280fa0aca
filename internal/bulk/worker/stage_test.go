package worker

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/schema"
)

type unsyncedFile struct{ fileWriter }

func (unsyncedFile) Durable(context.Context) error { return io.ErrShortWrite }

func TestARepeatedStageGetsTheFirstOutcome(t *testing.T) {
	files := &unstaged{drop: func() {}, files: []stagedFile{{fileWriter: unsyncedFile{}}}}
	s := &session{awaitingStage: map[uint64]*unstaged{1: files}}
	req := StageRequest{Unstaged: 1}
	req.Recipe = &plan.Recipe{Table: new(schema.Table)}
	req.Recipe.Input.Kind = plan.RestoreRows{}
	for range 2 {
		_, err := s.stage(t.Context(), req)
		require.ErrorIs(t, err, io.ErrShortWrite)
	}
}
