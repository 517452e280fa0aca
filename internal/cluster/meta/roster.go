package meta

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"bulkhead/internal/base/durable"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/jsonfile"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

// The catalog has the roster, but a meta needs it before etcd runs. So each keeps a copy beside etcd's files, and takes
// any later version that another meta shows it. Only a committed version is ever shown.

// tellRoster is for a meta whose flags are so old that it asks none of those that know better.
const tellRoster = wire.Method[topology.Roster, struct{}]("meta.tell-roster")

// roster is never modified.
type roster struct {
	topology.Roster
	raftURLs map[string]string // by name
}

func newRoster(r topology.Roster) (_ *roster, err error) {
	urls := map[string]string{emptySeat: nowhere}
	for name, addr := range r.Peers {
		if urls[name], err = raftURL(addr); err != nil {
			return nil, err
		}
	}
	return &roster{r, urls}, nil
}

// rosterFile has the flags too, since an operator who has changed their addresses means it.
type rosterFile struct {
	Roster topology.Roster   `json:"roster"`
	Flags  map[string]string `json:"flags"`
}

func (s *server) rosterPath() string { return filepath.Join(s.Dir, "metas.json") }

func (s *server) loadRoster() error {
	stored, err := jsonfile.Read[rosterFile](s.rosterPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !fault.Is(err, fault.Corrupt) { // the others have it too
		return err
	}
	if stored.Roster.Version == 0 || !maps.Equal(s.Peers, stored.Flags) && readdresses(s.Peers, stored.Roster) {
		stored.Roster = topology.Roster{Peers: s.Peers, Added: stored.Roster.Added}
	}
	first, err := newRoster(stored.Roster)
	s.roster.Store(first)
	return err
}

// readdresses reports whether flags give a roster's metas other addresses. That is all that they can change in a stored
// roster. Flags with other names are from before or after some change, and could make one meta a majority.
func readdresses(flags map[string]string, r topology.Roster) bool {
	return maps.EqualFunc(flags, r.Peers, func(string, string) bool { return true }) && !maps.Equal(flags, r.Peers)
}

func (s *server) peers() map[string]string    { return s.roster.Load().Peers }
func (s *server) raftURLs() map[string]string { return s.roster.Load().raftURLs }

// listed reports whether the roster has this meta, at the address that its own flags give.
func (s *server) listed() bool { return s.peers()[s.Name] == s.Peers[s.Name] }

// excused names the metas that nobody waits for: those that were given up, or have yet to join.
func (s *server) excused() []string {
	r := s.roster.Load()
	names := slices.DeleteFunc(append(s.givenUp.list(), r.Added...), func(name string) bool { return r.Peers[name] == "" })
	slices.Sort(names)
	return slices.Compact(names)
}

// adopt takes a roster if it is later than this meta's.
func (s *server) adopt(later topology.Roster) error {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	if later.Version <= s.roster.Load().Version {
		return nil
	}
	next, err := newRoster(later)
	if err != nil {
		return err
	}
	s.roster.Store(next) // even if it cannot be kept
	slog.Info("the metas have changed", "peers", later.Peers, "yet_to_join", later.Added)
	return errors.Join(jsonfile.Write(s.rosterPath(), rosterFile{later, s.Peers}), durable.SyncDir(s.Dir))
}

// adoptNewest reports whether any of the metas had a later roster, which makes their survey out of date.
func (s *server) adoptNewest(metas []metarpc.Status, surveyed uint64) (bool, error) {
	err := s.adopt(metarpc.NewestRoster(metas))
	return s.roster.Load().Version != surveyed, err
}

// openRoster is part of a session's start. A founder whose flags have new addresses, as after a full stop, stores those.
func (s *session) openRoster(tx *kv.Tx, founds bool) topology.Roster {
	stored, own := topology.ReadRoster(tx), s.roster.Load()
	flagsChanged := own.Version == 0 && stored.Version > 0 && readdresses(own.Peers, stored)
	lostWithOthers := own.Version > stored.Version
	next := stored
	if founds && (flagsChanged || lostWithOthers) {
		next = own.Roster
		next.Version = max(own.Version, stored.Version+1)
	}
	if founds && slices.Contains(next.Added, s.Name) { // it had caught up as a learner, and now votes
		next = next.Joined(s.Name)
	}
	if next.Version != stored.Version {
		topology.ReplaceRoster(tx, next)
	}
	return next
}

// followCatalog keeps this meta's roster and folder in step with it. It returns nil when etcd must restart,
// since it has run alone and has no port for others, and an error once the cluster's version is beyond this binary.
func (s *session) followCatalog(ctx context.Context, alone bool) error {
	for ctx.Err() == nil && (!alone || len(s.peers()) == 1) {
		state, err := s.feed.state()
		if fault.Is(err, fault.Unsupported) {
			return err
		}
		if err == nil {
			err = s.adopt(state.Metas)
		}
		if err == nil && s.version.Swap(int64(state.Map.Version)) < int64(state.Map.Version) && s.Raised != nil {
			err = s.Raised(state.Map.Version)
		}
		if err != nil {
			slog.Error("could not note a change of the metas, or of the cluster's version", "error", err)
		}
		if s.leads() && len(s.strangers()) > 0 { // the leader that removed them was lost halfway
			slog.Info("finishing a change of the metas", "error", s.reconfigure(ctx, s.settleRoster))
		}
		wait.Sleep(ctx, pollEvery)
	}
	return nil
}
