package shard

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A kept draft's run lies between older runs and their later merge, where one range removes both.
func TestARewriteSparesARunThatIsBeingLinked(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"a", "b", "c", "d"} {
		r.importAll(map[string]string{name: "1"})
	}
	draft := r.claim(false)
	draft.Draft = true
	r.stage(draft, map[string]string{"kept": "2"})
	r.prepare(draft)
	r.now()
	load := r.claim(false)
	load.KeepsDraft = true
	r.prepare(load)
	r.collectAll(r.now())
	r.rewriteRuns(func(s Stack) Rewrites { return Rewrites{Merge: s.Settled[:2]} })
	unpack := r.rewrites(unpackEvery)[0]
	r.publish(load)

	c := change{m: r.Machine, state: r.shard(testShard), index: uint64(len(r.log) + 1), batch: r.db.NewBatch()}
	require.NoError(t, c.end(&End{Load: load.ID(), Published: true}))
	rewritten := make(chan error, 1)
	go func() { rewritten <- unpack.run(t.Context()) }()
	select { // it may also wait for the link
	case err := <-rewritten:
		rewritten <- err
	case <-time.After(time.Second):
	}
	require.NoError(t, errors.Join(c.commit(), c.batch.Close()))
	c.done()
	require.NoError(t, errors.Join(<-rewritten, r.Reclaim(t.Context())))
	r.sees(r.snapshot(), "a=1", "b=1", "c=1", "d=1", "kept=2")
}
