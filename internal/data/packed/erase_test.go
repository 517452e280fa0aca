package packed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

func TestARewrittenPageKeepsItsOtherEntriesAndTheirVersions(t *testing.T) {
	layout := columns.Layout{Key: []columns.Field{columns.Terminated}}
	builder := pages.NewBuilder(layout)
	for i := range 3 {
		builder.Add(fmt.Append(nil, i, "\x01"), fmt.Append(nil, "value ", i))
	}
	e := &erasure{encoded: builder.Finish(builder.AppendVersions(nil, []int64{30, 10, 20})), stored: 3}
	e.gone.add(1)
	w := pageRewriter{rest: builder, readsBack: true}
	rewritten, err := w.rewrite(e)
	require.NoError(t, err)
	versions, err := new(pages.Unpacker).Versions(nil, rewritten)
	require.NoError(t, err)
	require.Equal(t, []int64{30, 20}, versions)

	builder.Add([]byte("0\x01"), nil)
	builder.Add([]byte("1\x01"), nil)
	e.encoded, e.stored = builder.Finish(nil), 2
	builder.Add([]byte("stray\x01"), nil) // stands for a bug in the copying
	_, err = w.rewrite(e)
	require.ErrorIs(t, err, errUnlike)

	e.stored++ // so that the count is right, and only the digest can tell
	builder.Add([]byte("stray\x01"), nil)
	_, err = w.rewrite(e)
	require.ErrorIs(t, err, errUnlike)
}

func TestAPageIsDeletedUnreadOnlyForItsOneErasedEntry(t *testing.T) {
	var first mask
	first.add(0)
	w := new(pageRewriter)
	for _, e := range []erasure{{stored: 1}, {stored: 2, gone: first}} {
		_, err := w.rewrite(&e)
		require.ErrorIs(t, err, errUnlike)
	}
	rewritten, err := w.rewrite(&erasure{stored: 1, gone: first})
	require.NoError(t, err)
	require.Nil(t, rewritten)
}
