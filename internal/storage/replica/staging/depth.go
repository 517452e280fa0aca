package staging

import "time"

// How many buffers a node has at the device at once. A deeper queue moves more
// bytes, but the Raft log's fsync waits behind it, and a statement waits for two of those.
const (
	depthAlone = 32
	firstDepth = 4
	// writeTarget is how long a buffer may wait at the device even while no rows are logged. Batches and the catalog
	// need a dozen syncs in a row, and a queue of that length keeps any disk busy.
	writeTarget = 20 * time.Millisecond
	// logTarget is how long an append to the log should take.
	logTarget = 5 * time.Millisecond
	// Below one buffer the disk rests between writes. That costs a job much, so it takes an append of logLimit.
	leastDepth = 0.2
	logLimit   = 20 * time.Millisecond
	// rowsLately is how long after rows were logged more are expected.
	rowsLately = time.Second
)

// depth follows the log's latency as TCP follows loss, so it suits any disk, and one that others share.
type depth struct {
	buffers        float64
	rowsAt, turnAt time.Time
	// excess is the part of depthAlone that would only queue at the device.
	excess float64
}

func (d *depth) limit(now time.Time) int {
	alone := depthAlone - int(d.excess)
	if now.Sub(d.rowsAt) > rowsLately {
		return alone
	}
	return min(max(int(d.buffers), 1), alone)
}

// wrote takes the time of one buffer's write. Three in four must be slow for the
// queue to shorten, since on a busy node some have only waited for a core.
func (d *depth) wrote(took time.Duration) {
	if took > writeTarget {
		d.excess = min(d.excess+0.25, depthAlone-firstDepth)
	} else {
		d.excess = max(d.excess-0.75, 0)
	}
}

// rest is the pause after a write, as a multiple of the time that the write took.
func (d *depth) rest(now time.Time) float64 {
	if now.Sub(d.rowsAt) > rowsLately {
		return 0
	}
	return max(1/d.buffers-1, 0)
}

// logged takes the times of one append of rows. busy says that files were using the whole depth.
func (d *depth) logged(began, now time.Time, busy bool) {
	if now.Sub(d.rowsAt) > rowsLately {
		d.buffers = firstDepth
	}
	d.rowsAt = now
	switch {
	case !busy || began.Before(d.turnAt): // it says nothing about this depth
		return
	case now.Sub(began) > logLimit:
		d.buffers = max(d.buffers*0.7, leastDepth)
	case d.buffers < 1:
		d.buffers = min(d.buffers*1.1, 1)
	case now.Sub(began) > logTarget:
		d.buffers = max(d.buffers*0.7, 1)
	default:
		d.buffers = min(d.buffers+0.5, depthAlone)
	}
	d.turnAt = now
}
