//go:build testhooks

package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
)

func (w *world) openGroup(members ...Hold) (group Job, p Publication) {
	token := w.token()
	w.must(func(tx *kv.Tx) (err error) {
		group, err = OpenGroup(tx, token, members[0], 1, now)
		return err
	})
	for i, hold := range members {
		keys := schema.KeySpan{Lo: []byte{byte(i)}, Hi: []byte{byte(i + 1)}}
		p.Members = append(p.Members, Member{hold, Publication{Provenance: Provenance{Sealed: true, Keys: keys}}})
	}
	return w.job(group.Hold()), p
}

func TestOnlyTheGroupsLoadCountsAndOnlyItsMembersAreRemembered(t *testing.T) {
	w := newWorld(t)
	first, second := w.job(w.share()), w.job(w.share())
	group, p := w.openGroup(first.Hold(), second.Hold())
	require.NoError(t, w.publish(group.Hold(), p))
	require.Equal(t, []Outcome{Committed, Aborted}, []Outcome{w.outcome(group), w.outcome(first)})
	require.Equal(t, Succeeded, w.job(first.Hold()).State)
	require.Len(t, w.table().RecentImports(), 2)
	w.settle(group.Hold())
	require.Empty(t, w.state().Jobs)
	require.Empty(t, get(w, func(tx *kv.Tx) []Job { return Surplus(tx, 2) }))
	require.Len(t, get(w, func(tx *kv.Tx) []Job { return Surplus(tx, 1) }), 1)
}

func TestAGroupCannotPublishAMemberThatWasTakenOver(t *testing.T) {
	w := newWorld(t)
	first, second := w.share(), w.share()
	group, p := w.openGroup(first, second)
	w.must(func(tx *kv.Tx) error { _, err := Adopt(tx, second, 2); return err })
	w.refused(w.publish(group.Hold(), p), fault.Conflict)
	require.Equal(t, Running, w.job(first).State)
}
