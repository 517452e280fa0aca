package metarpc

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/topology"
)

// ChangeMetas is served by any meta that is part of a majority, and returns the roster afterwards.
const ChangeMetas = wire.Method[Change, topology.Roster]("meta.change-metas")

// Change adds a meta, or removes it if it has no address.
type Change struct{ Name, Addr string }

// changeTime is how long a change looks for a majority.
const changeTime = 30 * time.Second

// Apply makes the change through whichever meta can.
func (c Change) Apply(ctx context.Context, client *wire.Client, addrs []string) (roster topology.Roster, err error) {
	metas, err := Survey(ctx, client, addrs)
	if err != nil {
		return roster, err
	}
	if c.Addr == "" && !slices.ContainsFunc(metas, func(m Status) bool { return m.Name == c.Name }) {
		return roster, fault.New(fault.NotFound, "there is no meta named '%s'", c.Name)
	}
	metas = slices.DeleteFunc(metas, func(m Status) bool { return !m.Live })
	for turn, began := 0, time.Now(); ; turn++ {
		roster, err = ChangeMetas.Call(ctx, client, metas[turn%len(metas)].Addr, c)
		if !fault.Is(err, fault.Unavailable) || time.Since(began) > changeTime || !wait.Sleep(ctx, 100*time.Millisecond) {
			return roster, err
		}
	}
}

// NewestRoster is the latest that any of the metas knows.
func NewestRoster(metas []Status) (newest topology.Roster) {
	for _, m := range metas {
		if m.Live && (newest.Peers == nil || m.RosterVersion > newest.Version) {
			newest = topology.Roster{Version: m.RosterVersion, Peers: m.Peers, Added: m.Added}
		}
	}
	return newest
}
