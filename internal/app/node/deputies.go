package node

import (
	"sync"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/placement"
)

// deputyOf follows the map, for wire.Client.WithDeputies.
func (n *node) deputyOf() func(addr string) string {
	var (
		mu       sync.Mutex
		of       *placement.Map
		deputies map[string]string
	)
	return func(addr string) string {
		layout, _ := n.catalog.Map()
		if len(layout.Nodes) <= placement.ManyNodes && !testhook.On("always-deputies") || testhook.On("never-deputies") {
			return ""
		}
		mu.Lock()
		defer mu.Unlock()
		if layout != of {
			of, deputies = layout, layout.Deputies(n.id)
		}
		return deputies[addr]
	}
}
