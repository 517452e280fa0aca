package fence

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
)

// slowLink lets something happen while each commit is on its way.
type slowLink struct {
	*kv.Memory
	meanwhile func()
}

func (s slowLink) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	s.meanwhile()
	return s.Memory.Commit(ctx, c)
}

func TestCountingAStallUndoesNoWriteOfASlowNode(t *testing.T) {
	for name, write := range map[string]func(*kv.Tx, Hold) error{
		"report":   func(tx *kv.Tx, hold Hold) error { return Report(tx, hold, Progress{Mark: 1}, now) },
		"handover": func(tx *kv.Tx, hold Hold) error { _, err := Adopt(tx, hold, 2); return err },
		"publish":  func(tx *kv.Tx, hold Hold) error { return Publish(tx, hold, Publication{}, now) },
		"cancel":   func(tx *kv.Tx, hold Hold) error { return Cancel(tx, hold.Job, now) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			hold := w.submit(Import)
			job, commits := w.claim(hold).Job, 0
			link := slowLink{w.store, func() {
				commits++
				require.Less(t, commits, 3, "the write never lands")
				_, err := kv.Update(t.Context(), w.store, func(tx *kv.Tx) error {
					return NoteStall(tx, Stall{Job: job.ID, For: time.Duration(commits) * time.Second})
				})
				require.NoError(t, err)
			}}
			_, err := kv.Update(t.Context(), link, func(tx *kv.Tx) error { return write(tx, hold) })
			require.NoError(t, err)
		})
	}
}
