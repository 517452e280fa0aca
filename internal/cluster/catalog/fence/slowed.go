package fence

import (
	"fmt"
	"strings"
	"time"
)

// leastQueued is a wait for the table that is worth naming.
const leastQueued = time.Second

// SlowedBy says what has held the job up: the table's queue, and then what its coordinator has found. It may be empty.
func (j Job) SlowedBy(now time.Time) string {
	if j.Ended() {
		now = j.Finished
	}
	var queued time.Duration
	for i, start := range j.Timeline {
		end := now
		if i+1 < len(j.Timeline) {
			end = j.Timeline[i+1].At
		}
		if start.Phase == "claim" {
			queued += end.Sub(start.At)
		}
	}
	if queued < leastQueued {
		return j.Progress.SlowedBy
	}
	return strings.TrimSuffix(fmt.Sprintf("it waited %.0f s for its table; %s", queued.Seconds(), j.Progress.SlowedBy), "; ")
}
