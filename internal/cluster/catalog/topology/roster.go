package topology

import (
	"maps"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

const RosterKey = "w/metas"

// MostMetas is five, and one that is about to replace another.
const MostMetas = 6

// Roster lists the metas. It changes by one at a time, so that a majority of one version meets every majority of
// the next.
type Roster struct {
	// Version is 0 until the metas first change. Their flags list them until then.
	Version uint64 `json:"version"`
	// Peers has each one's address, by name.
	Peers map[string]string `json:"peers"`
	// Added names those that have yet to join. Nobody counts on them.
	Added []string `json:"added,omitempty" cbor:",omitempty"`
}

// ReadRoster is zero if the metas have never changed.
func ReadRoster(tx *kv.Tx) (r Roster) {
	tx.Get(RosterKey, &r)
	return r
}

// PutRoster stores the successor of the stored roster. It is fault.Conflict if another has come between.
func PutRoster(tx *kv.Tx, next Roster) error {
	if ReadRoster(tx).Version+1 != next.Version {
		return fault.New(fault.Conflict, "the metas were changed at the same time")
	}
	tx.Put(RosterKey, next)
	return nil
}

// ReplaceRoster is for a founding, before which every meta had stopped.
func ReplaceRoster(tx *kv.Tx, r Roster) { tx.Put(RosterKey, r) }

// Without is the next version, less one meta.
func (r Roster) Without(name string) Roster {
	r = r.Joined(name)
	delete(r.Peers, name)
	return r
}

// With is the next version, in which a meta is expected at an address.
func (r Roster) With(name, addr string) Roster {
	r = r.Joined(name)
	r.Peers[name], r.Added = addr, append(r.Added, name)
	return r
}

// Joined is the next version, in which a meta that was added counts.
func (r Roster) Joined(name string) Roster {
	added := slices.DeleteFunc(slices.Clone(r.Added), func(other string) bool { return other == name })
	return Roster{Version: r.Version + 1, Peers: maps.Clone(r.Peers), Added: added}
}
