package imports

import (
	"context"
	"slices"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
)

// renewFormer reads, once, the skipped files that only a release before 0.8 has recorded, so that they are known if they change.
func (s skipping) renewFormer(ctx context.Context, objects []source.Object, skipped map[string]bool) error {
	if !s.state.Former || s.Spec.Options.DryRun {
		return nil
	}
	objects = slices.DeleteFunc(slices.Clone(objects), func(o source.Object) bool { return !skipped[o.URL] })
	old, err := s.ledger.KnownOnlyFormerly(ctx, s.state, objects)
	if err != nil {
		return err
	}
	const renewedAtOnce = 2048
	for some := range slices.Chunk(old, renewedAtOnce) {
		contents, err := s.inspectFormer(ctx, some)
		if err != nil { // a loaded file may have been archived or cleared away, which must not stop the new ones
			return ctx.Err()
		}
		reads, err := s.recipe.Reads(slices.Values(contents), s.Spec.Original)
		if err != nil {
			return err
		}
		if err := s.ledger.Renew(ctx, s.state, slices.Collect(reads)); err != nil {
			return err
		}
	}
	return nil
}

// inspectFormer also sums local files as those releases did, so that every record of each is accounted for.
func (s skipping) inspectFormer(ctx context.Context, objects []source.Object) (contents []plan.FileContent, _ error) {
	objects, err := s.withSums(ctx, objects)
	if err != nil {
		return nil, err
	}
	isEmpty := func(o source.Object) bool { return o.Size == 0 }
	if filled := slices.DeleteFunc(slices.Clone(objects), isEmpty); len(filled) > 0 {
		contents, err = s.inspect(ctx, s.recipe, filled)
	}
	for _, o := range objects {
		if isEmpty(o) {
			contents = append(contents, plan.FileContent{Object: o})
		}
	}
	return contents, err
}
