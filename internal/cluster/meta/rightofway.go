package meta

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"bulkhead/internal/cluster/catalog/kv"
)

// rightOfWay lets a group's write win its next try. It takes longer than a batch's claim or submission, so it would
// otherwise lose for as long as those keep coming. This only delays commits, and their guards still decide.
type rightOfWay struct{ loser atomic.Pointer[loser] }

type loser struct {
	guards []kv.Guard
	// turn ends with the next commit that insists, or once that is overdue.
	turn context.Context
	end  context.CancelFunc
}

const longestRightOfWay = 400 * time.Millisecond

// note follows a commit that insists.
func (r *rightOfWay) note(c kv.Commit, lost bool) {
	var next *loser
	if lost {
		next = &loser{guards: c.Guards}
		next.turn, next.end = context.WithTimeout(context.Background(), longestRightOfWay)
	}
	if last := r.loser.Swap(next); last != nil {
		last.end()
	}
}

// yield holds any other commit for one turn, if it would make the loser lose again.
func (r *rightOfWay) yield(c kv.Commit) {
	if l := r.loser.Load(); l != nil && l.turn.Err() == nil && slices.ContainsFunc(c.Writes, l.losesTo) {
		<-l.turn.Done()
	}
}

func (l *loser) losesTo(write kv.Write) bool {
	return slices.ContainsFunc(l.guards, func(guard kv.Guard) bool {
		return write.Key == guard.Key || guard.Prefix && strings.HasPrefix(write.Key, guard.Key)
	})
}
