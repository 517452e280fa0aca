package node

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/metarpc"
)

const explainEvery = 10 * time.Second

// explainStart tells an operator how the metas look from a node that is starting: on its
// HTTP port, and in its log until joined is called. SQL cannot, since it needs the metas.
func (p process) explainStart(ctx context.Context, client *wire.Client, addrs []string) (joined func()) {
	metas := func(ctx context.Context) []string { return metarpc.Explain(metarpc.Ask(ctx, client, addrs)) }
	p.console.Starting(metas)
	ctx, joined = context.WithCancel(ctx)
	go func() {
		for wait.Sleep(ctx, explainEvery) {
			if lines := metas(ctx); ctx.Err() == nil {
				slog.Warn("this node has not joined yet", "metas", lines)
			}
		}
	}()
	return joined
}

// awaitShards waits, in a new cluster, until meta has placed the shards.
func (p process) awaitShards(ctx context.Context, cat *catalog.Catalog) error {
	const why = "waiting until as many nodes have joined as the metas' --nodes says"
	p.console.Explain(func(context.Context) []string {
		if m, _ := cat.Map(); len(m.Shards) == 0 {
			return []string{fmt.Sprintf("%s: %d so far", why, len(m.Nodes))}
		}
		return []string{"opening the store"}
	})
	m, changed := cat.Map()
	if len(m.Shards) == 0 {
		slog.Info(why, "joined", len(m.Nodes))
	}
	for ; len(m.Shards) == 0; m, changed = cat.Map() {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
