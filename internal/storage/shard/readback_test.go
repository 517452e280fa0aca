package shard

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/packed"
)

// faultyCopy copies one key at a time, and leaves "b" to a function that stands for a bug.
type faultyCopy struct {
	output
	sliceFile
	bug func(context.Context, sliceFile) error
}

func (f *faultyCopy) create(iter *packed.Iter, files *scratchFiles) (_ sliceFile, err error) {
	f.sliceFile, err = f.output.create(iter, files)
	return f, err
}

func (f *faultyCopy) copySome(ctx context.Context, _ int) (keys, size int, _ error) {
	if next, _ := f.nextKey(ctx); slices.Equal(next, key("b")) {
		return 1, 1, f.bug(ctx, f.sliceFile)
	}
	return f.sliceFile.copySome(ctx, 1)
}

func skipKey(ctx context.Context, file sliceFile) (err error) {
	if run, merged := file.(*runFile); merged {
		_, err = run.copier.Read(ctx, 1)
	} else {
		file.(*plainFile).source.NextKey()
	}
	return err
}

func alterValue(ctx context.Context, file sliceFile) error {
	if run, merged := file.(*runFile); merged {
		return errors.Join(skipKey(ctx, file), run.w.Add([]byte("b"), []byte("3")))
	}
	_, value, _ := file.(*plainFile).source.Value()
	value[0]++
	return file.(*plainFile).copyKey()
}

func TestAFaultyRewriteKeepsItsRuns(t *testing.T) {
	inject := func(bug func(context.Context, sliceFile) error) func(*testing.T, *rewrite) {
		return func(_ *testing.T, r *rewrite) { r.into = &faultyCopy{output: r.into, bug: bug} }
	}
	for name, bug := range map[string]func(*testing.T, *rewrite){
		"skips a key":    inject(skipKey),
		"alters a value": inject(alterValue),
		"stops early": func(t *testing.T, r *rewrite) {
			r.slice = 1
			_, err := r.step(t.Context())
			require.NoError(t, err)
			r.left.Lo = nil
		},
	} {
		for kind, choose := range map[string]func(Stack) Rewrites{"unpacking": unpackEvery, "merge": mergeSettled} {
			t.Run(kind+" "+name, func(t *testing.T) {
				r := newRig(t)
				r.importAll(map[string]string{"a": "1", "c": "3"})
				r.importAll(map[string]string{"b": "2", "d": "4"})
				r.importAll(map[string]string{"e": "5"})
				r.collectAll(r.now())
				faulty := r.rewrites(choose)[0]
				bug(t, faulty)
				require.ErrorContains(t, faulty.run(t.Context()), "keeps its runs")
				r.sees(r.snapshot(), "a=1", "b=2", "c=3", "d=4", "e=5")
				r.rewriteRuns(choose)
				r.sees(r.snapshot(), "a=1", "b=2", "c=3", "d=4", "e=5")
			})
		}
	}
}
