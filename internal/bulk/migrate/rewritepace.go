package migrate

import (
	"time"

	"bulkhead/internal/base/testhook"
)

// leastPassTime keeps the fixed cost of a rewrite's pass small beside its work. Unlike slices, passes do not overlap.
const leastPassTime = 4 * time.Second

// rangesPerPass estimates how many of a table's ranges take leastPassTime. If all do, the rewrite has no progress worth
// keeping.
func (c *migrating) rangesPerPass(rows int64) int {
	return nextWidth(maxRanges, max(c.timeFor(indexesPerRewrite*rows), c.throttledTime(rows)))
}

// throttledTime estimates how long the rate limit, if there is one, draws out the reading of so many rows.
func (c *migrating) throttledTime(rows int64) time.Duration {
	const bytesPerRow = 100
	perSecond := c.Catalog.Settings().RateLimit * int64(len(c.Participants.Active))
	if perSecond <= 0 {
		return 0
	}
	seconds := float64(rows) * bytesPerRow / float64(perSecond)
	return time.Duration(min(seconds, time.Hour.Seconds()) * float64(time.Second))
}

// nextWidth is how many ranges fit in leastPassTime, if so many take so long.
func nextWidth(ranges int, took time.Duration) int {
	if testhook.On("small-slices") {
		return 1
	}
	return max(int(time.Duration(ranges)*leastPassTime/max(took, time.Millisecond)), 1)
}

// isLittle reports whether so many rows should fit in a freeze. It leaves timeFor a wide margin.
func (c *migrating) isLittle(rows int64) bool {
	return max(16*c.timeFor(indexesPerRewrite*rows), c.throttledTime(rows)) < longestFreeze
}

const (
	// longestFreeze is how long a rewrite may keep writers and loads waiting. If its last pass takes longer, it lets
	// them in and tries again. With their own retries they then wait under a second.
	longestFreeze = 700 * time.Millisecond
	// patientTurns is how often it tries that way, and patientPasses how many it spends in the hope of a quicker one.
	// It then insists, so that it ends on any cluster: it keeps loads out while it catches up, and writers for longer.
	patientTurns, patientPasses = 5, 3
)

// pace decides when a rewrite stops catching up. It goes by rows. On a busy or failing cluster a pass takes seconds
// however few it has, and by the clock each would seem to have gained or lost by chance.
type pace struct {
	isLittle func(rows int64) bool
	// rows and took are those of the last pass, and rowsBefore of the one before it.
	rows, rowsBefore int64
	took             time.Duration
	// isCurrent is false before the first pass, and after the wait for a turn.
	isCurrent bool
	// patience is the time that may still go into hoping for a quicker pass. It begins as that of the copy.
	patience                 time.Duration
	hopes, turns, insistence int
}

func (p *pace) notePass(rows int64, took time.Duration) {
	p.rowsBefore, p.rows, p.took, p.isCurrent = p.rows, rows, took, true
}

// wantsPass reports whether one more should come before the freeze, given the rows that were loaded since the last.
func (p *pace) wantsPass(loaded int64) bool {
	isOutrun := p.rows > p.rowsBefore*3/4 && p.rows < 2*p.rowsBefore
	wasLarge := !p.isLittle(p.rows) && p.took > longestFreeze/2 // so writes have piled up behind it
	if !p.isCurrent || wasLarge && !isOutrun || !wasLarge && !p.isLittle(loaded) {
		return true
	}
	if p.took <= longestFreeze || p.hopes == patientPasses || p.patience < 2*p.took {
		return false
	}
	p.hopes++
	p.patience -= p.took
	return true
}

// takeTurn reports whether the rewrite must insist in that turn.
func (p *pace) takeTurn() (insists bool) {
	p.turns++
	p.isCurrent = false
	return p.took > longestFreeze || p.turns > patientTurns
}

// insist returns how long the freeze may last. Each miss doubles that.
func (p *pace) insist() time.Duration {
	// A pass may take three times as long as the last, or meet a failover. After a miss, writers only wait again.
	const spread, failover = 3, 10 * time.Second
	p.insistence++
	return max(failover, spread*p.took) << (p.insistence - 1)
}
