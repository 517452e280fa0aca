package bench

import (
	"context"
	"database/sql"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
)

const firstPause, longestPause = 50 * time.Millisecond, 2 * time.Second

// errWrongAnswer fails the run, unlike a statement that merely fails.
var errWrongAnswer = errors.New("a wrong answer")

// changedNothing reports whether the manual says that a write with this error may be sent again.
func changedNothing(err error) bool {
	return err != nil && slices.Contains([]int{1040, 1205, 1213, 1297}, fault.From(err).Code)
}

// repeat sends a statement to one node after another, for as long as it is refused and the limit allows.
// Its pauses double and are drawn at random, so that clients which were refused together do not return together.
func (n nodes) repeat(ctx context.Context, first int, limit time.Duration, refused func(error) bool, send func(*sql.DB) error) (refusals int, err error) {
	start := time.Now()
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err = send(n[(first+refusals)%len(n)])
		if !refused(err) || time.Since(start)+pause > limit || !wait.Sleep(ctx, pause/2+rand.N(pause/2)) {
			return refusals, err
		}
		refusals++
	}
}
