package shard

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/packed"
)

// faultyCopy passes each source key to copyKey, which stands for a bug.
type faultyCopy struct {
	output
	sliceFile
	bug func(file sliceFile, iter *packed.Iter) error
}

func (f *faultyCopy) create(iter *packed.Iter, files *scratchFiles) (_ sliceFile, err error) {
	f.sliceFile, err = f.output.create(iter, files)
	return f, err
}

func (f *faultyCopy) copyKey(iter *packed.Iter) error {
	if slices.Equal(iter.Key(), key("b")) {
		return f.bug(f.sliceFile, iter)
	}
	return f.sliceFile.copyKey(iter)
}

func TestAFaultyRewriteKeepsItsRuns(t *testing.T) {
	inject := func(bug func(sliceFile, *packed.Iter) error) func(*testing.T, *rewrite) {
		return func(_ *testing.T, r *rewrite) { r.into = &faultyCopy{output: r.into, bug: bug} }
	}
	for name, bug := range map[string]func(*testing.T, *rewrite){
		"skips a key": inject(func(_ sliceFile, iter *packed.Iter) error {
			iter.NextKey()
			return nil
		}),
		"alters a value": inject(func(file sliceFile, iter *packed.Iter) error {
			_, value, _ := iter.Value()
			value[0]++
			if run, merged := file.(runFile); merged { // its copier would take the value from the page instead
				defer iter.NextKey()
				return errors.Join(run.copier.Flush(), run.w.Add([]byte("b"), value))
			}
			return file.copyKey(iter)
		}),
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
