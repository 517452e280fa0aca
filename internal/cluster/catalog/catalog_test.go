package catalog_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/catalogtest"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const patience = 20 * time.Second

func createTable(t testing.TB, c *catalog.Catalog) *schema.Table {
	require.NoError(t, c.CreateDatabase(t.Context(), catalog.Database{Name: "db"}))
	table, err := schema.New("db", "t", []schema.Column{{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 64}}}, []string{"id"})
	require.NoError(t, err)
	table, err = c.CreateTable(t.Context(), table)
	require.NoError(t, err)
	return table
}

func comment(text string) schema.Change {
	return schema.Change{Clauses: []schema.Clause{{Op: schema.SetComment, Text: text}}}
}

func submit(t testing.TB, c *catalog.Catalog, table *schema.Table) catalog.Hold {
	job, _, err := c.Submit(t.Context(), catalog.Job{Kind: catalog.Import, Database: table.Database, TableName: table.Name})
	require.NoError(t, err)
	return job.Hold()
}

func claim(t testing.TB, c *catalog.Catalog, table *schema.Table) catalog.Job {
	job, _, err := c.Claim(t.Context(), submit(t, c, table), catalog.Claim{Table: table.ID, Generation: table.Generation})
	require.NoError(t, err)
	return *job
}

// holdAlone has a job take the table for itself, as one that adds a column and an index does.
func holdAlone(t testing.TB, c *catalog.Catalog, table *schema.Table) catalog.Job {
	job, _, err := c.Submit(t.Context(), catalog.Job{Kind: catalog.IndexBuild, Database: table.Database, TableName: table.Name})
	require.NoError(t, err)
	claimed, _, err := c.Claim(t.Context(), job.Hold(), catalog.Claim{Table: table.ID, Generation: table.Generation})
	require.NoError(t, err)
	return *claimed
}

func awaitWaiters(t *testing.T, c *catalog.Catalog, n int) {
	require.Eventually(t, func() bool {
		fences, err := c.Fences(t.Context())
		return err == nil && len(fences) == 1 && len(fences[0].Waiters) == n
	}, patience, 10*time.Millisecond)
}

func TestTimestampsOrderPublishesAcrossNodes(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	writer := meta.Connect(t)
	table := createTable(t, writer)

	var mu sync.Mutex
	loadSeen := map[mvcc.Timestamp]mvcc.Timestamp{}
	var published mvcc.Timestamp
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for range 3 {
		reader := meta.Connect(t)
		for range 3 {
			readers.Go(func() {
				for last := mvcc.Timestamp(0); ctx.Err() == nil; {
					mu.Lock()
					floor := published
					mu.Unlock()
					at, view, err := reader.Now(t.Context())
					if !assert.NoError(t, err) {
						return
					}
					seen, _ := view.TableByID(table.ID)
					assert.GreaterOrEqual(t, seen.LastLoad, floor, "a finished publish is visible")
					assert.True(t, at > last && !at.IsLoad())
					mu.Lock()
					assert.Zero(t, loadSeen[at], "a timestamp was given twice")
					loadSeen[at], last = seen.LastLoad+1, at
					mu.Unlock()
				}
			})
		}
	}
	for range 30 {
		job := claim(t, writer, table)
		require.NoError(t, writer.Publish(t.Context(), job.Hold(), catalog.Publication{}))
		mu.Lock()
		published = job.Version
		mu.Unlock()
	}
	stop()
	readers.Wait()

	var newest mvcc.Timestamp
	for _, at := range slices.Sorted(maps.Keys(loadSeen)) {
		require.GreaterOrEqual(t, loadSeen[at], newest, "a later timestamp saw less")
		newest = loadSeen[at]
	}
}

func TestSchemaChangeWaitsForTheHolder(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	a, b := meta.Connect(t), meta.Connect(t)
	table := createTable(t, a)
	holder := claim(t, a, table)

	err := b.Migrate(t.Context(), fence.Alter(order.NameOf(table), func(*schema.Table) (schema.Change, error) { return comment("no"), nil }), nil, 20*time.Millisecond)
	require.True(t, fault.Is(err, fault.LockWait), err)
	require.ErrorContains(t, err, fmt.Sprint("job ", holder.ID))

	altered, claimed := make(chan error), make(chan error)
	go func() {
		altered <- b.Migrate(t.Context(), fence.Alter(order.NameOf(table), func(*schema.Table) (schema.Change, error) { return comment("yes"), nil }), nil, time.Hour)
	}()
	awaitWaiters(t, a, 1)
	next := submit(t, a, table)
	go func() {
		_, _, err := a.Claim(t.Context(), next, catalog.Claim{Table: table.ID, Generation: table.Generation})
		claimed <- err
	}()
	awaitWaiters(t, b, 2)
	waiting, err := b.Job(t.Context(), next.Job)
	require.NoError(t, err)
	require.Equal(t, holder.ID, waiting.WaitingFor)

	require.NoError(t, b.Cancel(t.Context(), holder.ID))
	require.NoError(t, <-altered)
	require.True(t, fault.Is(<-claimed, fault.SchemaChanged))
	ended, err := a.Await(t.Context(), holder.ID)
	require.NoError(t, err)
	require.Equal(t, fault.Cancelled, ended.Error.Kind)
}

func TestWaiterOnALostNodeLeavesTheQueue(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	a, lost := meta.Connect(t), meta.Connect(t)
	id, err := lost.Join(t.Context(), placement.Node{Name: "lost"})
	require.NoError(t, err)
	table := createTable(t, a)
	claim(t, a, table)
	go func() { _ = lost.Migrate(t.Context(), fence.Truncate(order.NameOf(table)), nil, time.Hour) }()
	awaitWaiters(t, a, 1)

	require.NoError(t, lost.Close())
	awaitWaiters(t, a, 0)
	m, _ := a.Map()
	require.False(t, m.Nodes[id].Live)
}

func TestMetaAbortsAStalledJobButNotItsWaiter(t *testing.T) {
	t.Parallel()
	c := catalogtest.New(t)
	table := createTable(t, c)
	holder, next := holdAlone(t, c, table), submit(t, c, table)
	claimed := make(chan error)
	go func() {
		_, _, err := c.Claim(t.Context(), next, catalog.Claim{Table: table.ID, Generation: table.Generation})
		claimed <- err
	}()
	awaitWaiters(t, c, 1)
	require.NoError(t, c.Set(t.Context(), func(s *catalog.Settings) { s.StallLimit = 2 * time.Second }))
	for mark := range uint64(30) {
		require.NoError(t, c.Report(t.Context(), holder.Hold(), catalog.Progress{Phase: "encode", Mark: mark}))
		time.Sleep(100 * time.Millisecond)
	}
	ended, err := c.Await(t.Context(), holder.ID)
	require.NoError(t, err)
	require.ErrorContains(t, ended.Error, "no progress")
	require.NoError(t, <-claimed)
}

func TestDroppedTableDiesOnceNoPinHoldsIt(t *testing.T) {
	t.Parallel()
	c := catalogtest.New(t)
	table := createTable(t, c)
	at, _, err := c.Now(t.Context())
	require.NoError(t, err)
	release, err := c.Pin(t.Context(), at)
	require.NoError(t, err)
	require.NoError(t, c.Migrate(t.Context(), fence.DropTables([]order.Name{order.NameOf(table)}, tables.NoSuchTable), nil, time.Second))
	require.NoError(t, c.Set(t.Context(), func(s *catalog.Settings) { s.Retention = time.Second }))
	dead := func() bool {
		oldest, err := c.Oldest(t.Context(), past.Oldest{})
		return err == nil && oldest.Dead(table.ID, schema.PrimaryID)
	}

	require.Eventually(t, func() bool { return c.SafePoints().Of(table.ID) == at }, patience, 10*time.Millisecond)
	require.False(t, dead())
	release()
	require.Eventually(t, dead, patience, 10*time.Millisecond)
	_, err = c.Pin(t.Context(), at)
	require.True(t, fault.Is(err, fault.TooOld), err)
}

func TestLargePlanIsKeptUntilTheJobEnds(t *testing.T) {
	t.Parallel()
	c := catalogtest.New(t)
	hold := submit(t, c, createTable(t, c))
	for _, size := range []int{10 << 20, 1} {
		plan := make([]byte, size)
		rand.Read(plan)
		require.NoError(t, c.SavePlan(t.Context(), hold, plan))
		got, err := c.Plan(t.Context(), hold.Job)
		require.NoError(t, err)
		require.True(t, bytes.Equal(plan, got))
	}
	bad := []catalog.BadRow{{File: "a.csv", Line: 3, Cause: "not UTF-8: \xff"}}
	require.NoError(t, c.SaveBadRows(t.Context(), hold, bad))
	require.NoError(t, c.Abort(t.Context(), hold, fault.New(fault.BadInput, "bad rows")))

	plan, err := c.Plan(t.Context(), hold.Job)
	require.NoError(t, err)
	require.Nil(t, plan)
	rows, err := c.BadRows(t.Context(), hold.Job)
	require.NoError(t, err)
	require.Equal(t, bad, rows)
}

func TestAutoIncrementRisesAcrossNodesAndImports(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{})
	a, b := meta.Connect(t), meta.Connect(t)
	table := createTable(t, a)
	next := func(c *catalog.Catalog) uint64 {
		_, view, err := c.Now(t.Context())
		require.NoError(t, err)
		current, _ := view.TableByID(table.ID)
		id, err := c.ReserveAutoIncrement(t.Context(), current, 1, 0)
		require.NoError(t, err)
		return id
	}
	require.Equal(t, []uint64{1, 2, 3}, []uint64{next(a), next(b), next(a)})

	hold := claim(t, a, table).Hold()
	for range 2 {
		first, err := a.ReserveIDs(t.Context(), hold, 100, 0)
		require.NoError(t, err)
		require.EqualValues(t, 4, first)
	}
	require.EqualValues(t, 104, next(b))
	require.NoError(t, a.Publish(t.Context(), hold, catalog.Publication{MaxID: 500}))
	require.EqualValues(t, 501, next(b))
}

func TestMapIsMadeOnceTheNodesHaveJoinedAndFollowsADrain(t *testing.T) {
	t.Parallel()
	meta := catalogtest.Start(t, catalogtest.Options{Nodes: 4, Shards: 8})
	var c *catalog.Catalog
	for i := range 4 {
		c = meta.Connect(t)
		m, _ := c.Map()
		require.Empty(t, m.Shards)
		_, err := c.Join(t.Context(), placement.Node{Name: strconv.Itoa(i + 1)})
		require.NoError(t, err)
	}
	c = meta.Connect(t) // those nodes have no ports, so none could have another take a note
	awaitHeld := func(want int) {
		for {
			m, changed := c.Map()
			held := slices.DeleteFunc(slices.Clone(m.Shards), func(s placement.Shard) bool { return !slices.Contains(s.Target, 4) })
			if len(held) == want {
				return
			}
			select {
			case <-changed:
			case <-time.After(patience):
				t.Fatalf("node 4 is to hold %d shards, not %d", len(held), want)
			}
		}
	}
	awaitHeld(6)
	require.NoError(t, c.MarkBorn(t.Context(), 0, 1, 2, 3, 4, 5, 6, 7))
	require.NoError(t, c.Drain(t.Context(), "4"))
	awaitHeld(0)
	require.NoError(t, c.Undrain(t.Context(), "4"))
	awaitHeld(6)
}

func TestUsersAreSwappedByVersion(t *testing.T) {
	t.Parallel()
	c := catalogtest.New(t)
	require.NoError(t, c.SetUsers(t.Context(), []byte("root"), 0))
	require.True(t, fault.Is(c.SetUsers(t.Context(), []byte("other"), 0), fault.Conflict))
	data, version, err := c.Users(t.Context())
	require.NoError(t, err)
	_, view, err := c.Now(t.Context())
	require.NoError(t, err)
	require.Equal(t, []any{"root", uint64(1), uint64(1)}, []any{string(data), version, view.UsersVersion})
}

func BenchmarkNow(b *testing.B) {
	c := catalogtest.New(b)
	b.Run("alone", func(b *testing.B) {
		for b.Loop() {
			_, _, err := c.Now(b.Context())
			require.NoError(b, err)
		}
	})
	b.Run("parallel", func(b *testing.B) {
		b.RunParallel(func(pb *testing.PB) {
			for pb.Next() {
				_, _, err := c.Now(b.Context())
				assert.NoError(b, err)
			}
		})
	})
}

// BenchmarkJob is the catalog's share of a small import.
func BenchmarkJob(b *testing.B) {
	c := catalogtest.New(b)
	table := createTable(b, c)
	for b.Loop() {
		hold := claim(b, c, table).Hold()
		require.NoError(b, c.SavePlan(b.Context(), hold, []byte("plan")))
		require.NoError(b, c.Publish(b.Context(), hold, catalog.Publication{}))
		_, err := c.Await(b.Context(), hold.Job)
		require.NoError(b, err)
		require.NoError(b, c.Settle(b.Context(), hold.Job))
	}
}

func TestImportsThatANodeSubmitsTogetherEachGetTheirOwnAnswer(t *testing.T) {
	t.Parallel()
	c := catalogtest.Start(t, catalogtest.Options{}).Connect(t)
	table := createTable(t, c)
	before, _, err := c.Now(t.Context())
	require.NoError(t, err)
	const labels = 100
	var made atomic.Int64
	var all sync.WaitGroup
	for i := range 3 * labels {
		all.Go(func() {
			label, name := fmt.Sprint(i/3), []string{table.Name, table.Name, "missing"}[i%3]
			job, attached, err := c.Submit(t.Context(), catalog.Job{Kind: catalog.Import, Database: table.Database, TableName: name, Label: label})
			if name == "missing" {
				assert.True(t, fault.Is(err, fault.NotFound), err)
			} else if assert.NoError(t, err) && assert.Equal(t, label, job.Label) && !attached {
				made.Add(1)
			}
		})
	}
	all.Wait()
	jobs, _ := c.Unsettled()
	require.Len(t, jobs, labels)
	require.EqualValues(t, labels, made.Load())
	after, _, err := c.Now(t.Context())
	require.NoError(t, err)
	require.Less(t, after.Revision()-before.Revision(), int64(labels), "some must share a write")
}
