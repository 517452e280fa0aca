package meta

import (
	"context"
	"log/slog"
	"strings"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// audited logs an operator's command that reaches the metas directly, with the lines that a node writes for a statement.
// Its caller has the members' key, and no account.
func audited[Req, Resp any](spell func(Req) string, serve func(context.Context, Req) (Resp, error)) func(context.Context, Req) (Resp, error) {
	return func(ctx context.Context, req Req) (Resp, error) {
		log := slog.With("log", "audit", "user", "member.key", "from", wire.CallerAddr(ctx), "statement", spell(req))
		log.Info("statement began")
		resp, err := serve(ctx, req)
		code := 0
		if err != nil {
			code = 1105 // MySQL's number for any other error
		}
		log.Info("statement ended", "error", code)
		return resp, err
	}
}

func spellChange(c metarpc.Change) string {
	if c.Addr == "" {
		return "remove-meta " + c.Name
	}
	return strings.Join([]string{"add-meta", c.Name, c.Addr}, " ")
}

func spellGiveUp(name string) string { return "give-up-meta " + name }

func spellExcuse(struct{}) string { return "give-up-meta --" + metarpc.SilentNodesFlag }
