package backup

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/bulk/source"
)

// Drop removes the backups that were taken before a time and that no other needs, and returns them, oldest first.
// Unless dropLast is set it keeps the newest of each scope, since backups may have stopped while their expiry goes on.
// Each loses its manifest before its files, so one that is half removed is no longer a backup. Its id stays taken.
// Decide, unless nil, is called once some have been chosen, and can still spare them all.
func Drop(ctx context.Context, place source.Place, before time.Time, dropLast bool, decide func() error) ([]Manifest, error) {
	// All are read first. One of a later format stops the work here, since it may need those before it.
	manifests, err := List(ctx, place)
	if err != nil {
		return nil, err
	}
	old := slices.IndexFunc(manifests, func(m Manifest) bool { return !m.TakenAt.Before(before) })
	if old < 0 {
		old = len(manifests)
	}
	last := map[string]int{}
	for i, m := range manifests {
		last[m.Scope] = i
	}
	var expired, remaining []Manifest
	for i, m := range manifests {
		if i < old && (dropLast || i != last[m.Scope]) {
			expired = append(expired, m)
		} else {
			remaining = append(remaining, m)
		}
	}
	_, dropped, err := splitNeeded(ctx, place, expired, remaining)
	if err == nil && len(dropped) > 0 && decide != nil {
		err = decide()
	}
	if err != nil {
		return nil, err
	}
	// Newest first, every backup that is left at any moment is whole.
	for _, m := range slices.Backward(dropped) {
		if err := place.Remove(ctx, m.listed.name); err != nil {
			return nil, err
		}
	}
	if dropped, err = spareNeeded(ctx, place, dropped); err != nil {
		return nil, err
	}
	for _, m := range dropped {
		if err := Discard(ctx, place, m.listed.token); err != nil {
			return dropped, err
		}
	}
	return dropped, nil
}

// spareNeeded puts back the manifests that a backup needs which has ended meanwhile, and returns the others.
func spareNeeded(ctx context.Context, place source.Place, removed []Manifest) ([]Manifest, error) {
	remaining, err := List(ctx, place)
	if err != nil {
		return nil, err
	}
	needed, others, err := splitNeeded(ctx, place, removed, remaining)
	if err != nil {
		return nil, err
	}
	for _, m := range needed {
		if err := m.put(ctx, place); err != nil {
			return nil, err
		}
	}
	return others, nil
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
