package worker

import (
	"bytes"
	"slices"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/storage/store"
)

// yielded finds the fence.Yields that may have a primary key. It goes without prefixes, which a backfill changes.
type yielded struct {
	listed   map[string][]*fence.Yield
	unlisted []*fence.Yield
}

func yieldedIn(yields []fence.Yield) yielded {
	all := yielded{listed: map[string][]*fence.Yield{}}
	for i := range yields {
		y := &yields[i]
		if y.Keys.Listed == nil {
			all.unlisted = append(all.unlisted, y)
		}
		for _, key := range y.Keys.Listed {
			bare := string(key[codec.PrefixLen:])
			all.listed[bare] = append(all.listed[bare], y)
		}
	}
	return all
}

// loserOf returns an import whose row would be missing if one were taken back, or nil.
// None is if the row that comes back is of a later import than that one too.
func (all yielded) loserOf(rows *rowComparer, row store.LoadedRow) (*fence.Yield, error) {
	key := row.Key[codec.PrefixLen:]
	prefixLen := len(codec.WithoutShard(row.Key)) - len(key)
	suspects := slices.Clip(all.listed[string(key)])
	for _, y := range all.unlisted {
		if bytes.Compare(y.Keys.Least[prefixLen:], key) <= 0 && bytes.Compare(key, y.Keys.Most[prefixLen:]) <= 0 {
			suspects = append(suspects, y)
		}
	}
	if len(suspects) == 0 {
		return nil, nil
	}
	going, err := rows.ticketOf(row.Key, row.Now)
	if err != nil {
		return nil, err
	}
	coming, err := rows.ticketOf(row.Key, row.Before)
	for _, y := range suspects {
		if coming <= y.Ticket && y.Ticket < going {
			return y, err
		}
	}
	return nil, err
}
