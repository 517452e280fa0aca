package yield

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// upkeepShare is how much of each core upkeep gets beside statements or jobs, while nothing presses.
const upkeepShare = 0.2

// budget is a second bucket, from which upkeep also pays.
type budget struct {
	bucket *rate.Limiter // of microseconds
	cores  atomic.Int64
	// pressure has the bits of a float.
	pressure atomic.Uint64
}

// EnterUpkeep is Enter for work that nobody waits for: merges, purges, filters and compactions. An idle node does it at full speed.
func (g *Gate) EnterUpkeep(ctx context.Context) context.Context { return g.enter(ctx, upkeep) }

// SetPressure says how far upkeep has fallen behind, from 0 to 1. Its share rises with that, up to all of the cores.
// So it settles at whatever share keeps up.
func (g *Gate) SetPressure(pressure float64) {
	g.budget.pressure.Store(math.Float64bits(min(max(pressure, 0), 1)))
	g.budget.adjust()
}

func (b *budget) adjust() {
	share := upkeepShare + (1-upkeepShare)*math.Float64frombits(b.pressure.Load())
	b.bucket.SetLimit(rate.Limit(share * float64(b.cores.Load()*time.Second.Microseconds())))
}

// Stall is for upkeep that has held up the node's writes for some time. It rests until that is within its share.
func Stall(ctx context.Context, length time.Duration) {
	if t, ok := ctx.Value(stretchKey{}).(*stretch); ok && t.gate.servesStatements() {
		share := float64(t.gate.budget.bucket.Limit()) / float64(t.gate.budget.cores.Load()*time.Second.Microseconds())
		giveWay(ctx, time.Duration(float64(min(length, longestStall))*(1/share-1)))
		t.began.Store(int64(t.gate.now()))
	}
}

// longestStall keeps one slow sync from putting upkeep off for long.
const longestStall = 100 * time.Millisecond
