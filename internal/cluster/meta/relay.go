package meta

import (
	"context"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
)

func (s *server) relayHealth(ctx context.Context, names []string) (map[string]cbor.RawMessage, error) {
	nodes := maps.Clone(s.knownNodes())
	maps.DeleteFunc(nodes, func(name, _ string) bool { return !slices.Contains(names, name) })
	return wire.Survey(ctx, s.client, wire.Method[struct{}, cbor.RawMessage](metarpc.AskHealth), nodes, struct{}{}), nil
}
