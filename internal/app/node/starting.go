package node

import (
	"context"
	"log/slog"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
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
