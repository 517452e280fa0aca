package compat

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAValueNeedsTheVersionOfItsLatestFieldThatIsSet(t *testing.T) {
	type inner struct {
		Old int
		New *int `since:"7"`
	}
	type outer struct {
		inner
		Flag   bool `since:"6"`
		Nested map[string][]any
		Cache  *inner `cbor:"-"`
	}
	set := inner{New: new(0)}
	require.Zero(t, Needs(nil))
	require.Zero(t, Needs(&outer{inner: inner{Old: 1}, Nested: map[string][]any{"a": {nil, inner{}}}, Cache: &set}))
	require.Equal(t, Version(6), Needs(outer{Flag: true}))
	require.Equal(t, Version(7), Needs(outer{Flag: true, inner: set}))
	require.Equal(t, Version(7), Needs(outer{Nested: map[string][]any{"a": {&set}}}))
}

func TestAStepHoldsUntilTheNext(t *testing.T) {
	steps := Steps[string]{3: "a", 6: "b"}
	require.Equal(t, []string{"a", "a", "b", "b"}, []string{steps.At(3), steps.At(5), steps.At(6), steps.At(7)})
}
