package meta

import (
	"context"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/wait"
)

// After each new revision, timestamps wait for the metas' marks, and commits have it noted on disks until one of them has
// told the elected meta. A fleet's records alone would make 20 a second. Those that come together cost about as much as one.

// awaitBeat holds an unhurried commit until the next beat, or reports that ctx has ended. A small cluster has no beats.
func awaitBeat(ctx context.Context, nodes int) bool {
	const shortest, longest = 250 * time.Millisecond, time.Second
	beat := min(deadline.Leeway(nodes)/2, longest).Truncate(shortest) // so that the node asks no other meta meanwhile
	return beat == 0 || wait.Sleep(ctx, time.Until(time.Now().Truncate(beat).Add(beat)))
}
