package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/pages"
)

// Two rows with one unique value call for just these two entries, so no sum of CHECK TABLE would differ.
func TestACheckIsToldOfAKeyThatOneRunHasTwice(t *testing.T) {
	const never = -1
	for name, c := range map[string]struct{ entries, payload, repeated int }{
		"within a page":       {10, 1, 5},
		"across pages":        {2 * pages.MaxEntries, 1, pages.MaxEntries - 1},
		"after a long entry":  {4, 1 << 20, 3},
		"never":               {2 * pages.MaxEntries, 1, never},
		"never, in long ones": {4, 1 << 20, never},
	} {
		r := newRig(t)
		r.importAll(map[string]string{"0": "first", "9": "last"})
		load := r.claim(false)
		r.stageWith(load, func(add func(name, payload string)) {
			for i := range c.entries {
				add(fmt.Sprintf("%05d", i), strings.Repeat("x", c.payload))
				if i == c.repeated {
					add(fmt.Sprintf("%05d", i), "y")
				}
			}
			add("8", "z")
		})
		r.prepare(load)
		r.publish(load)
		r.end(load, true)

		var told []error
		cursor, err := r.Open(Read{
			Snapshot: r.snapshot(), Spans: wholeIndex(), Unordered: true,
			Denied: func(err error) { told = append(told, err) },
		})
		require.NoError(t, err)
		for batches, more := cursor.Batches(r.layout(), false), true; more; {
			batch, _, err := batches.Next(t.Context())
			require.NoError(t, err)
			more = batch != nil
		}
		require.NoError(t, cursor.Close())
		require.Equal(t, c.repeated != never, len(told) > 0, "%s: %v", name, told)
	}
}
