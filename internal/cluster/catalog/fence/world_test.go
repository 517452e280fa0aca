package fence

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

func init() { compat.Reach(compat.Newest) }

var theName = order.Name{Database: "db", Table: "t"}

var now = time.Unix(0, 0).UTC()

// world is a catalog in memory, with one table. It applies every transition twice,
// as if the first reply had been lost, and returns the second answer. Each commit arrives twice too.
type world struct {
	*testing.T
	store  *kv.Memory
	id     schema.TableID
	tokens int
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, store: new(kv.Memory)}
	w.mustOnce(func(tx *kv.Tx) error { return tables.CreateDatabase(tx, tables.Database{Name: "db"}) })
	w.id = w.create("t")
	return w
}

func (w *world) apply(transition func(*kv.Tx) error) error {
	_, first := kv.Update(context.Background(), &echo{Memory: w.store, t: w.T}, transition)
	_, second := kv.Update(context.Background(), &echo{Memory: w.store, t: w.T}, transition)
	require.Equal(w, first, second, "a repeat gave another answer")
	return second
}

// echo answers for a commit's second copy, so a transition that writes again what it finds written never ends.
type echo struct {
	*kv.Memory
	t       *testing.T
	commits int
}

func (e *echo) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	e.commits++
	require.Less(e.t, e.commits, 3, "the transition does not recognise its own writes: %v", c.Writes)
	if _, err := e.Memory.Commit(ctx, c); err != nil {
		return kv.Committed{}, err
	}
	return e.Memory.Commit(ctx, c)
}

func (w *world) must(transition func(*kv.Tx) error) { require.NoError(w, w.apply(transition)) }

func (w *world) mustOnce(transition func(*kv.Tx) error) {
	token := w.token()
	w.must(func(tx *kv.Tx) error {
		_, err := receipts.Once(tx, token, func() (uint64, error) { return 0, transition(tx) })
		return err
	})
}

func get[T any](w *world, transition func(*kv.Tx) T) (value T) {
	w.must(func(tx *kv.Tx) error { value = transition(tx); return nil })
	return value
}

func (w *world) token() string {
	w.tokens++
	return fmt.Sprint("token-", w.tokens)
}

func (w *world) create(name string) (id schema.TableID) {
	number := schema.Type{Kind: schema.Int, Bits: 64}
	table, err := schema.New("db", name, []schema.Column{{Name: "id", Type: number}, {Name: "code", Type: number}}, []string{"id"})
	require.NoError(w, err)
	w.mustOnce(func(tx *kv.Tx) (err error) { id, err = tables.Create(tx, table); return err })
	return id
}

func (w *world) view() *tables.View {
	view, err := tables.ReadView(context.Background(), w.store, 0, &tables.View{})
	require.NoError(w, err)
	return view
}

func (w *world) table() *schema.Table {
	table, found := w.view().Table("DB", "T")
	require.True(w, found)
	return table
}

func (w *world) state() *State {
	all, err := w.store.Read(context.Background(), kv.Query{Span: kv.Span{Key: Watched, Prefix: true}})
	require.NoError(w, err)
	state, err := NewState().Apply(kv.Delta{Revision: all.Revision, Full: true, Entries: all.Entries})
	require.NoError(w, err)
	return state
}

func (w *world) trySubmit(job Job) (stored Job, attached bool, err error) {
	token := w.token()
	job.Database, job.TableName = theName.Database, theName.Table
	err = w.apply(func(tx *kv.Tx) (err error) { stored, attached, err = Submit(tx, token, job, now); return err })
	return stored, attached, err
}

func (w *world) submit(kind Kind) Hold {
	job, _, err := w.trySubmit(Job{Kind: kind, Coordinator: 1, AdmitsLoads: kind == IndexBuild})
	require.NoError(w, err)
	return job.Hold()
}

// hold has a job take the table for itself, as one that adds a column and an index does.
func (w *world) hold() Hold {
	job, _, err := w.trySubmit(Job{Kind: IndexBuild, Coordinator: 1})
	require.NoError(w, err)
	require.True(w, w.claim(job.Hold()).Job.Claimed)
	return job.Hold()
}

func (w *world) ticket(hold Hold) *order.Ticket { return w.job(hold).ticketIn(w.state().Queue) }

func (w *world) job(hold Hold) (job Job) {
	w.must(func(tx *kv.Tx) (err error) { job, err = FindJob(tx, hold.Job); return err })
	return job
}

func (w *world) tryClaim(hold Hold, claim Claim) (got Claimed, err error) {
	err = w.apply(func(tx *kv.Tx) (err error) { got, err = ClaimTable(tx, hold, claim, now); return err })
	return got, err
}

// claim asks for the table at its current generation.
func (w *world) claim(hold Hold) Claimed {
	got, err := w.tryClaim(hold, Claim{Table: w.table().ID, Generation: w.table().Generation})
	require.NoError(w, err)
	return got
}

// build claims the table for a new unique index, and returns the table to publish.
func (w *world) build() (Hold, *schema.Table) {
	hold, old := w.submit(IndexBuild), w.table()
	final, err := schema.Change{Clauses: []schema.Clause{{Op: schema.AddIndex, Columns: []string{"code"}, Unique: true}}}.Apply(old)
	require.NoError(w, err)
	during, _ := schema.Change{}.Building(old, final)
	got, err := w.tryClaim(hold, Claim{Table: old.ID, Generation: old.Generation, During: during, Ranges: 2})
	require.NoError(w, err)
	require.True(w, got.Job.Claimed)
	return hold, final
}

func (w *world) publish(hold Hold, p Publication) error {
	return w.apply(func(tx *kv.Tx) error { return Publish(tx, hold, p, now) })
}

func (w *world) abort(hold Hold) error {
	return w.apply(func(tx *kv.Tx) error { return Abort(tx, hold, fault.New(fault.BadInput, "bad row"), now) })
}

func (w *world) cancel(hold Hold) error {
	return w.apply(func(tx *kv.Tx) error { return Cancel(tx, hold.Job, now) })
}

func (w *world) settle(hold Hold) { w.must(func(tx *kv.Tx) error { return Settle(tx, hold.Job) }) }

func (w *world) outcome(job Job) Outcome {
	return get(w, func(tx *kv.Tx) Outcome { return OutcomeOf(tx, job.Table, job.Version) })
}

// migrate returns nil once the migration has been applied.
func (w *world) migrate(ticket string, m Migration) (blocker *order.Blocker) {
	w.must(func(tx *kv.Tx) (err error) {
		blocker, err = Migrate(tx, Request{Turn: Turn(ticket)}, m, nil)
		return err
	})
	return blocker
}

func (w *world) comment(text string) Migration {
	return Alter(theName, func(*schema.Table) (schema.Change, error) {
		return schema.Change{Clauses: []schema.Clause{{Op: schema.SetComment, Text: text}}}, nil
	})
}

func (w *world) refused(err error, kind fault.Kind) {
	w.Helper()
	require.True(w, fault.Is(err, kind), "want %s, got %v", kind, err)
}
