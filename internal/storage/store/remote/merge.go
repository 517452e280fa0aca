package remote

import (
	"bytes"
	"container/heap"

	"bulkhead/internal/data/codec"
)

// Source yields the keys of one index in order.
type Source interface {
	Next() bool
	Key() []byte
	Payload() []byte
}

// Order is the direction of a scan. Keys compare by what follows their prefix,
// which is the order of their values whatever shard they lie on.
type Order struct{ Reverse bool }

// Compare is negative if key a comes first.
func (o Order) Compare(a, b []byte) int {
	if o.Reverse {
		a, b = b, a
	}
	return bytes.Compare(a[codec.PrefixLen:], b[codec.PrefixLen:])
}

// Merge returns the keys of all the sources in order.
func (o Order) Merge(sources []Source) Source {
	if len(sources) == 1 {
		return sources[0]
	}
	return &merged{order: o, unread: sources}
}

type head struct {
	key    []byte
	source Source
}

type merged struct {
	order  Order
	unread []Source
	heads  []head
}

func (m *merged) Next() bool {
	switch {
	case m.unread != nil:
		for _, s := range m.unread {
			if s.Next() {
				m.heads = append(m.heads, head{s.Key(), s})
			}
		}
		m.unread = nil
		heap.Init(m)
	case len(m.heads) == 0:
	case m.heads[0].source.Next():
		m.heads[0].key = m.heads[0].source.Key()
		heap.Fix(m, 0)
	default:
		heap.Pop(m)
	}
	return len(m.heads) > 0
}

func (m *merged) Key() []byte     { return m.heads[0].key }
func (m *merged) Payload() []byte { return m.heads[0].source.Payload() }

func (m *merged) Len() int           { return len(m.heads) }
func (m *merged) Less(i, j int) bool { return m.order.Compare(m.heads[i].key, m.heads[j].key) < 0 }
func (m *merged) Swap(i, j int)      { m.heads[i], m.heads[j] = m.heads[j], m.heads[i] }
func (m *merged) Push(h any)         { m.heads = append(m.heads, h.(head)) }

func (m *merged) Pop() any {
	last := m.heads[len(m.heads)-1]
	m.heads = m.heads[:len(m.heads)-1]
	return last
}
