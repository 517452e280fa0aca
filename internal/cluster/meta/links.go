package meta

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"

	"bulkhead/internal/cluster/catalog/metarpc"
)

// tryLinks returns those of the named metas that this one cannot reach on both of their ports.
func (s *server) tryLinks(ctx context.Context, names []string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, metarpc.LinkTimeout)
	defer cancel()
	var tries sync.WaitGroup
	for i, name := range names {
		tries.Go(func() {
			if name == s.Name || s.reaches(ctx, name) {
				names[i] = ""
			}
		})
	}
	tries.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" }), nil
}

func (s *server) reaches(ctx context.Context, name string) bool {
	if status, err := metarpc.Describe.Call(ctx, s.client, s.peers()[name], struct{}{}); err != nil || status.Name != name {
		return false
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(s.raftURLs()[name], "https://"))
	return err == nil && conn.Close() == nil
}
