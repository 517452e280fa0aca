package backup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

// droppingFolder has the manifests of the backups whose files are being removed, so that the next drop can finish that.
const droppingFolder = "dropping/"

// Expiry says which backups to drop.
type Expiry struct {
	Before time.Time
	// Unless DropLast is set the newest of each scope stays, since backups may have stopped while their expiry goes on.
	DropLast bool
	// InUse are being restored, and stay too.
	InUse []Token
	// Decide, unless nil, is called once some have been chosen, and can still spare them all.
	Decide func() error
}

// Drop removes the backups that have expired and that no other needs, and returns them, oldest first.
// Each loses its manifest before its files, so one that is half removed is no longer a backup. Its id stays taken.
func Drop(ctx context.Context, place source.Place, e Expiry) ([]Manifest, error) {
	// All are read first. One of a later format stops the work here, since it may need those before it.
	manifests, err := List(ctx, place)
	if err != nil {
		return nil, err
	}
	dropped, err := e.choose(ctx, place, manifests)
	if err == nil && len(dropped) > 0 && e.Decide != nil {
		err = e.Decide()
	}
	if err != nil {
		return nil, err
	}
	// Newest first, every backup that is left at any moment is whole.
	var unnoted []Manifest
	for _, m := range slices.Backward(dropped) {
		if err := m.putIn(ctx, place, droppingFolder); fault.Is(err, fault.NoSpace, fault.Denied) { // a drop is the way to make room
			unnoted = append(unnoted, m)
		} else if err != nil {
			return nil, err
		}
		if err := place.Remove(ctx, m.listed.name); err != nil {
			return nil, err
		}
	}
	return finishDrops(ctx, place, unnoted)
}

// choose returns those to drop. It makes sure of each backup that it spares as the last, since its job may have failed.
func (e Expiry) choose(ctx context.Context, place source.Place, manifests []Manifest) ([]Manifest, error) {
	hasLast := map[string]bool{}
	var expired, remaining []Manifest
	for i, m := range slices.Backward(manifests) {
		if m.TakenAt.Before(e.Before) && (e.DropLast || hasLast[m.Scope]) && !slices.Contains(e.InUse, m.listed.token) {
			expired = append(expired, m)
			continue
		}
		remaining = append(remaining, m)
		mayExpire := func(earlier Manifest) bool { return earlier.Scope == m.Scope && earlier.TakenAt.Before(e.Before) }
		if e.DropLast || hasLast[m.Scope] || !slices.ContainsFunc(manifests[:i], mayExpire) {
			continue
		}
		stays, err := m.listed.keep(ctx, place)
		if err != nil {
			return nil, err
		}
		hasLast[m.Scope] = stays
	}
	slices.Reverse(expired)
	_, dropped, err := splitNeeded(ctx, place, expired, remaining)
	return dropped, err
}

// finishDrops removes the files of the backups that have lost their manifests to this drop or an interrupted one, and
// returns them. It puts back those that a backup needs which has ended meanwhile.
func finishDrops(ctx context.Context, place source.Place, unnoted []Manifest) ([]Manifest, error) {
	names, err := listManifestsIn(ctx, place, droppingFolder)
	if err != nil || len(names)+len(unnoted) == 0 {
		return nil, err
	}
	removed, err := readManifests(ctx, place, names, listed.readIfWhole)
	if err != nil {
		return nil, err
	}
	remaining, err := List(ctx, place)
	if err != nil {
		return nil, err
	}
	removed = append(removed, unnoted...)
	slices.SortStableFunc(removed, func(a, b Manifest) int { return a.TakenAt.Compare(b.TakenAt) })
	removed = slices.DeleteFunc(removed, func(m Manifest) bool {
		return m.listed.token == "" || slices.ContainsFunc(remaining, func(r Manifest) bool { return r.listed.token == m.listed.token })
	})
	needed, dropped, err := splitNeeded(ctx, place, removed, remaining)
	if err != nil {
		return nil, err
	}
	for _, m := range needed {
		if err := m.put(ctx, place); err != nil {
			return nil, err
		}
		if err := place.Remove(ctx, droppingFolder+m.listed.base()); err != nil {
			return nil, err
		}
	}
	for _, m := range dropped {
		if err := Discard(ctx, place, m.listed.token); err != nil {
			return dropped, err
		}
		if err := cmp.Or(m.listed.token.removeMarks(ctx, place), place.Remove(ctx, droppingFolder+m.listed.base())); err != nil {
			return dropped, err
		}
	}
	return dropped, nil
}

// splitNeeded keeps the order of the candidates.
func splitNeeded(ctx context.Context, place source.Place, candidates, remaining []Manifest) (needed, others []Manifest, _ error) {
	known, isNeeded, followed := map[Token]Manifest{}, map[Token]bool{}, map[Token]bool{}
	for _, m := range slices.Concat(candidates, remaining) {
		known[m.listed.token] = m
	}
	for _, m := range remaining {
		for m.Base != "" && !followed[m.listed.token] {
			followed[m.listed.token], isNeeded[m.Base] = true, true
			base, found := known[m.Base]
			// A drop that is under way, or was interrupted, leaves gaps among the manifests. The records lead past them.
			if !found {
				if err := m.markNeeded(ctx, place, isNeeded); err != nil {
					return nil, nil, err
				}
			}
			m = base
		}
	}
	for _, m := range candidates {
		if isNeeded[m.listed.token] {
			needed = append(needed, m)
		} else {
			others = append(others, m)
		}
	}
	return needed, others, nil
}

// Discard removes the files of a backup that has no manifest, and will get none.
func Discard(ctx context.Context, place source.Place, token Token) error {
	if err := source.RemoveFiles(ctx, place, token.folder(), func(string) bool { return true }); err != nil {
		return err
	}
	return place.Remove(ctx, token.folder())
}
