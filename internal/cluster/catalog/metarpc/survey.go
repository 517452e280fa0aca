package metarpc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
)

const (
	describeTimeout = time.Second
	// LinkTimeout is how long TryLinks waits for a meta.
	LinkTimeout = describeTimeout
)

// ForeignCopy says why a meta that is Foreign waits.
const ForeignCopy = "holds another catalog than the other metas, and keeps it: stop them all, empty the wrong ones' folders, and start all"

// Starved says why nobody may count on a member that does not run steadily.
const Starved = "is starved of processor time"

// Ask returns the status of the meta at each address. One that doesn't answer is not Live.
func Ask(ctx context.Context, client *wire.Client, addrs []string) []Status {
	return ask(ctx, client, addrs, false)
}

// AskThoseAround is Ask that waits for no meta which has long been silent. It is for a caller that keeps asking.
func AskThoseAround(ctx context.Context, client *wire.Client, addrs []string) []Status {
	return ask(ctx, client, addrs, true)
}

func ask(ctx context.Context, client *wire.Client, addrs []string, hurried bool) []Status {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	all := make([]Status, len(addrs))
	var calls sync.WaitGroup
	for i, addr := range addrs {
		calls.Go(func() {
			ctx, giveUp := context.WithCancel(ctx)
			defer giveUp()
			if hurried {
				go func() {
					if !client.Liveness(addr).Around(ctx) {
						giveUp()
					}
				}()
			}
			status, err := Describe.Call(ctx, client, addr, struct{}{})
			status.Addr, status.Live = addr, err == nil
			if errors.Is(err, context.DeadlineExceeded) {
				status.Silence = "no reply within " + describeTimeout.String()
			} else if errors.Is(err, context.Canceled) {
				status.Silence = "no sign of life"
			} else if err != nil {
				status.Silence, status.Refused = err.Error(), errors.Is(err, syscall.ECONNREFUSED)
			}
			all[i] = status
		})
	}
	calls.Wait()
	return all
}

// Explain says how each of the metas is, for an operator who waits for them.
func Explain(metas []Status) (lines []string) {
	for _, meta := range metas {
		state := "is up"
		switch {
		case !meta.Live:
			state = "does not answer: " + meta.Silence
		case meta.Damage != "":
			state = "has a damaged copy of the catalog: " + meta.Damage
		case meta.Full:
			state = "waits for room on its disk"
		case meta.Foreign:
			state = ForeignCopy
		case meta.Refusal != "":
			state = "serves nobody: " + meta.Refusal
		case !meta.Quorate:
			state = "waits for the other metas"
		}
		lines = append(lines, "the meta at "+meta.Addr+" "+state)
	}
	for _, name := range awaited(metas) {
		lines = append(lines, fmt.Sprintf("the metas have restarted, and wait for %[1]s. Start it, or if it is lost for good, run "+
			"bulkhead give-up-meta %[1]s --yes. That loses nothing while most metas have current disks. "+
			"Otherwise the last changes to the catalog are lost, and nodes that have seen them refuse it", name))
	}
	return lines
}

// awaited names the silent metas, if all the others wait for them.
func awaited(metas []Status) (names []string) {
	live := slices.DeleteFunc(slices.Clone(metas), func(m Status) bool { return !m.Live })
	if len(live) == 0 || slices.ContainsFunc(live, func(m Status) bool { return m.Phase != Waiting }) {
		return nil
	}
	for name, addr := range live[0].Peers {
		silent := slices.ContainsFunc(metas, func(m Status) bool { return m.Addr == addr && !m.Live })
		if silent && !slices.Contains(live[0].GivenUp, name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Survey returns every meta's status by name, those that are down too, if any of them answers.
func Survey(ctx context.Context, client *wire.Client, addrs []string) ([]Status, error) {
	answers := Ask(ctx, client, addrs)
	roster := NewestRoster(answers)
	if roster.Version > 0 { // the caller may not know them all
		unasked := slices.DeleteFunc(slices.Collect(maps.Values(roster.Peers)), func(addr string) bool {
			return slices.Contains(addrs, addr)
		})
		answers = append(answers, Ask(ctx, client, unasked)...)
	}
	byName := map[string]Status{}
	for name, addr := range roster.Peers {
		byName[name] = Status{Name: name, Addr: addr}
		if i := slices.IndexFunc(answers, func(m Status) bool { return m.Name == name }); i >= 0 {
			byName[name] = answers[i]
		}
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(byName)), func(m Status) bool { return m.Live }) {
		return nil, fault.New(fault.Unavailable, "no meta answers at %s", strings.Join(addrs, ", "))
	}
	metas := slices.SortedFunc(maps.Values(byName), func(a, b Status) int { return strings.Compare(a.Name, b.Name) })
	discountOutsiders(metas)
	tryVoters(ctx, client, metas)
	return metas, nil
}

// discountOutsiders corrects a meta that lost its vote while it was paused or cut off. For a moment it still believes that it has one.
func discountOutsiders(metas []Status) {
	var outsiders []string
	for _, meta := range metas {
		if meta.Quorate {
			outsiders = append(outsiders, meta.Outsiders...)
		}
	}
	for i, meta := range metas {
		if slices.Contains(outsiders, meta.Name) {
			metas[i].Quorate, metas[i].Elected = false, false
		}
	}
}

// tryVoters has the voters try their processors, and each other. Two followers use their link only in an election, and notice no cut before.
func tryVoters(ctx context.Context, client *wire.Client, metas []Status) {
	voters := map[string]string{}
	for _, meta := range metas {
		if meta.Quorate {
			voters[meta.Name] = meta.Addr
		}
	}
	var steady map[string]bool
	var asking sync.WaitGroup
	asking.Go(func() { steady = wire.Survey(ctx, client, RunsSteadily, voters, struct{}{}) })
	brief, cancel := context.WithTimeout(ctx, 2*LinkTimeout)
	defer cancel()
	unreached := wire.Survey(brief, client, TryLinks, voters, slices.Sorted(maps.Keys(voters)))
	asking.Wait()
	for i, meta := range metas {
		metas[i].Unreached, metas[i].Starved = unreached[meta.Name], meta.Quorate && !steady[meta.Name]
	}
}

// Abandon tells the metas that answer to stop counting on a lost one. If they
// then carry on without a majority, they lose the writes that only it had.
func Abandon(ctx context.Context, client *wire.Client, addrs []string, name string, silentNodesAreOff bool) error {
	metas, err := Survey(ctx, client, addrs)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(metas, func(s Status) bool { return s.Name == name })
	leftBehind := (i < 0 || metas[i].Live) && slices.ContainsFunc(metas, func(m Status) bool { return m.AwaitsNodes })
	if leftBehind && silentNodesAreOff { // by a change of flags, so its name is gone or is another's
		return excuseSilentNodes(ctx, client, metas)
	}
	if i < 0 {
		return fault.New(fault.NotFound, "there is no meta named '%s'", name)
	}
	if metas[i].Live {
		return fault.New(fault.BadInput, "meta '%s' is running: stop it for good before you give it up", name)
	}
	if silentNodesAreOff {
		if err := excuseSilentNodes(ctx, client, metas); err != nil {
			return err
		}
	}
	for _, meta := range metas {
		if !meta.Live || meta.Peers[name] == "" {
			continue
		}
		_, refusal := GiveUp.Call(ctx, client, meta.Addr, name)
		err = errors.Join(err, refusal)
	}
	return err
}

func excuseSilentNodes(ctx context.Context, client *wire.Client, metas []Status) error {
	var calls errgroup.Group
	for _, meta := range metas {
		if meta.Live {
			calls.Go(func() error {
				_, err := ExcuseSilentNodes.Call(ctx, client, meta.Addr, struct{}{})
				return err
			})
		}
	}
	return calls.Wait()
}

// GivenUp names the metas that nobody waits for. The elected one knows best, since another may have been away.
func GivenUp(metas []Status) (names []string) {
	for _, meta := range metas {
		if meta.Elected {
			return meta.GivenUp
		}
		names = append(names, meta.GivenUp...)
	}
	return names
}

// Unsafe says why no meta should be restarted now, or is empty. Every meta that
// has not been given up must be a voter that runs steadily, follows a leader and reaches the others.
// Unless the cluster has only one meta, three must run: of fewer, each is needed for a majority.
func Unsafe(metas []Status) string {
	givenUp := GivenUp(metas)
	for _, meta := range metas {
		switch {
		case !meta.Live && !slices.Contains(givenUp, meta.Name):
			return meta.Name + " is down"
		case meta.Full:
			return "the disk of " + meta.Name + " is full"
		case meta.Live && !meta.Quorate:
			return meta.Name + " has not caught up"
		case len(meta.Unreached) > 0:
			return meta.Name + " cannot reach " + meta.Unreached[0]
		case meta.Starved:
			return meta.Name + " " + Starved
		}
	}
	if down := slices.DeleteFunc(slices.Clone(metas), func(m Status) bool { return m.Live }); len(down) > 0 && len(metas)-len(down) < 3 {
		return down[0].Name + " is given up, so every meta that remains is needed"
	}
	if len(metas) == 2 {
		return "there are two metas, and a majority needs both: add a third"
	}
	return ""
}

// NewestVersions has the latest cluster version that each meta knows, or 0 for one that is down and not given up.
func NewestVersions(metas []Status) map[string]compat.Version {
	versions := map[string]compat.Version{}
	for _, meta := range metas {
		if meta.Live || !slices.Contains(GivenUp(metas), meta.Name) {
			versions[meta.Name] = meta.Newest
		}
	}
	return versions
}
