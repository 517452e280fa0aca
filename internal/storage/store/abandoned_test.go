package store_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// One after another, these commits would take five minutes to time out.
func TestAbandonedCommitsTimeOutTogether(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for n := range 100 {
		c.prewrite("abandoned", n)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // what one lost node may cost
	defer cancel()
	_, _, err := c.begin().Scan(txn.Range{Table: c.table.ID, Index: schema.PrimaryID}).Next(ctx)
	require.ErrorIs(t, err, io.EOF)
}

func TestSilentCommitThatNobodyWaitsForIsNotRolledBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	slow := c.prewrite("slow", 1, 2, 3)
	time.Sleep(8 * time.Second) // over twice the silence that a waiter bears
	require.NoError(t, c.decide(slow))
}
