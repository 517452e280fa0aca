package txn

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// longestKept bounds the value in Txn.last.
const longestKept = 16 << 10

// The vocabulary of reads.
type (
	Item  = remote.Item
	Range = remote.Range
	Span  = remote.Span
)

// Client begins transactions. It is safe for concurrent use.
type Client struct {
	catalog *catalog.Catalog
	shards  *remote.Client
	spares  spares
	room    *semaphore.Weighted
	// known, unless nil, is the view at knownAt.
	known   *catalog.View
	knownAt mvcc.Timestamp
}

// NewClient returns a client of the cluster that the catalog describes.
func NewClient(c *catalog.Catalog, client *wire.Client) *Client {
	shards := remote.NewClient(c, client)
	shards.HearCommitted = c.HearCommitted
	return &Client{catalog: c, shards: shards, room: newRoom()}
}

// WithLocal lets a new client read from its own node's replicas. It returns c.
func (c *Client) WithLocal(local remote.Local) *Client {
	c.shards.Local = local
	return c
}

// OnShards routes any call that a replica can answer: see remote.Client.OnShards.
func (c *Client) OnShards(ctx context.Context, shards []int, visit func(ctx context.Context, addr string, shards []int) error) error {
	return c.shards.OnShards(ctx, shards, visit)
}

// Txn is one transaction. It is safe for concurrent use, and must end with Commit or Rollback.
type Txn struct {
	client *Client
	stored Getter
	// start names the transaction. It reads at readAt, as of which view is.
	start, readAt mvcc.Timestamp
	view          *catalog.View
	pin           *pin
	// adopted are the tables that Adopt was given.
	adopted []*schema.Table
	// stamped is set if those came from the client's catalog, which then knows of the commits before them.
	stamped bool
	// Moving must be set before the first write, if Refresh may follow.
	Moving bool
	// recording is where this handle's reads go: locked after Locking, watched after Watching, or nil.
	recording, locked, watched *reads
	// last is the latest key that was fetched alone. A write reads its row once to find it, and again to change it.
	last *atomic.Pointer[fetched]
	// tracked is nil without TrackReads.
	tracked *tracker
	*progress
	// background is set by CommitInBackground.
	background bool
}

// progress is what a transaction has done.
type progress struct {
	// blind is set by BeginBlind, and stale while its view is not known to have been current.
	blind, stale bool
	// commitAt is set once Commit has its timestamp, and primaryKey by PreferPrimary.
	commitAt   mvcc.Timestamp
	primaryKey []byte

	mu     sync.Mutex
	writes buffer
	ended  bool
	// allowsLargest is set by AllowLargest, and limit once that has come to matter.
	allowsLargest bool
	limit         int
	// orders are what KeepOrder was given.
	orders []statementOrder
	// imported has the highest ticket that NoteImported was given for each table.
	imported map[schema.TableID]mvcc.Timestamp
	// notes are what Note was given.
	notes map[schema.TableID][]schema.Note
	// sparings are what Spare was given.
	sparings []*Sparing
	// passed is as in Protocol.
	passed []passedLoad
	// unstampedSteps and lastSteps are what BeforeStamp and BeforeDecision were given.
	unstampedSteps, lastSteps []func(context.Context) error
}

// Begin starts a transaction that sees everything committed or published before the call.
func (c *Client) Begin(ctx context.Context) (*Txn, error) {
	start, view, err := c.catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	t := c.begin(start, view)
	t.stamped = true
	return t, nil
}

// Knowing returns a client whose BeginAt need not read all tables' definitions for one timestamp.
func (c *Client) Knowing(at mvcc.Timestamp, view *catalog.View) *Client {
	return &Client{catalog: c.catalog, shards: c.shards, room: c.room, known: view, knownAt: at}
}

// BeginAt starts a transaction that only reads, at an earlier timestamp which the safe point has not passed.
func (c *Client) BeginAt(ctx context.Context, at mvcc.Timestamp) (*Txn, error) {
	if c.known != nil && at == c.knownAt {
		return c.begin(at, c.known), nil
	}
	view, err := c.catalog.ViewAt(ctx, at)
	if err != nil {
		return nil, err
	}
	return c.begin(at, view), nil
}

func (c *Client) begin(start mvcc.Timestamp, view *catalog.View) *Txn {
	t := Driven(start, view, c.shards)
	t.client, t.pin = c, c.pinLater(start)
	return t
}

// Refresh moves the transaction to a new snapshot, with its writes. Each write still conflicts with
// whatever its own snapshot could not see. It must not run beside other calls.
func (t *Txn) Refresh(ctx context.Context) error {
	at, view, err := t.client.catalog.Now(ctx)
	if err != nil {
		return err
	}
	return t.MoveTo(at, view)
}

// MoveTo is Refresh for a Driven transaction.
func (t *Txn) MoveTo(at mvcc.Timestamp, view *catalog.View) error {
	view = view.With(t.adopted)
	for _, id := range t.writes.tables() {
		was, is := TablesOf(t.view)(id), TablesOf(view)(id)
		if err := unchanged(was, is); err != nil {
			return err
		}
		if is.LastLoad != was.LastLoad {
			t.passed = append(t.passed, passedLoad{id, was.LastLoad, t.readAt})
		}
	}
	t.readAt, t.view = at, view
	return nil
}

// Adopt lets the transaction use a table that is newer than its snapshot. Nobody else may have written to it.
// It must not run beside other calls.
func (t *Txn) Adopt(table *schema.Table) {
	t.adopted = append(t.adopted, table)
	t.view = t.view.With(t.adopted)
}

// Getter fetches stored keys.
type Getter interface {
	Get(context.Context, []remote.Key) ([]Item, error)
}

// Driven starts a transaction whose caller does all the I/O, as a simulation
// does. It reads by key only, and ends with Finish in place of Commit.
func Driven(start mvcc.Timestamp, view *catalog.View, stored Getter) *Txn {
	return &Txn{
		stored: stored, start: start, readAt: start, view: view, pin: noPin(), locked: new(reads), watched: new(reads),
		last: new(atomic.Pointer[fetched]), progress: new(progress),
	}
}

// Origins returns those of the cluster. A Driven transaction has none.
func (t *Txn) Origins() schema.OriginSpace {
	if t.client == nil {
		return 0
	}
	return t.client.catalog.Origins()
}

// View returns the databases and tables as of the transaction's snapshot.
func (t *Txn) View() *catalog.View { return t.view }

// Snapshot returns what the transaction sees of a table from its View, apart from its own writes.
// The transaction holds that table's safe point from then on, and counts as having read any of it.
func (t *Txn) Snapshot(table *schema.Table) mvcc.Snapshot {
	t.tracked.noteRange()
	return t.snapshot(table)
}

func (t *Txn) snapshot(table *schema.Table) mvcc.Snapshot {
	t.pin.use(table.ID)
	return table.Snapshot(t.readAt)
}

func (t *Txn) snapshotOf(id schema.TableID) (mvcc.Snapshot, error) {
	table := TablesOf(t.view)(id)
	if table == nil {
		return mvcc.Snapshot{}, fault.New(fault.Conflict, "table %d did not exist when the transaction began", id)
	}
	return t.snapshot(table), t.view.Losses.Check(table)
}

func (t *Txn) lastChange(at mvcc.Timestamp, table schema.TableID, shard int) mvcc.Timestamp {
	if !t.stamped {
		return 0
	}
	return t.client.catalog.LastChange(at, table, shard)
}

func (t *Txn) lastLead() mvcc.Timestamp {
	if !t.stamped {
		return 0
	}
	return t.client.catalog.LastLead()
}

// TablesOf finds tables in a view.
func TablesOf(view *catalog.View) Tables {
	return func(id schema.TableID) *schema.Table {
		table, _ := view.TableByID(id)
		return table
	}
}

// Get returns a key's value.
func (t *Txn) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	items, err := t.BatchGet(ctx, [][]byte{key})
	if err != nil {
		return nil, false, err
	}
	return items[0].Value, items[0].Found, nil
}

// BatchGet returns an item for each key, with one call to each node.
func (t *Txn) BatchGet(ctx context.Context, keys [][]byte) ([]Item, error) {
	return t.Lookup(keys).Next(ctx, len(keys))
}

// getBeside fetches the keys for which own has no write.
func (t *Txn) getBeside(ctx context.Context, keys [][]byte, own []*write, fields pages.Fields) ([]Item, error) {
	items := make([]Item, len(keys))
	var asked []remote.Key
	var positions []int
	lastLead := t.lastLead()
	for i, key := range keys {
		t.Cover(key) // even under an own write, which RollbackTo may undo
		if own := own[i]; own != nil {
			items[i] = Item{Value: own.Value, Found: own.Op == shard.Put}
			continue
		}
		snapshot, err := t.snapshotOf(codec.TableOf(key))
		if err != nil {
			return nil, err
		}
		t.tracked.noteKey(key)
		lastChange := t.lastChange(snapshot.At, codec.TableOf(key), codec.ShardOf(key))
		asked = append(asked, remote.Key{
			Key: key, Snapshot: snapshot, LastChange: lastChange, LastLead: lastLead, Fields: fields, MayWait: !t.Records(),
		})
		positions = append(positions, i)
	}
	answers, err := t.fetch(ctx, asked)
	if err != nil {
		return nil, err
	}
	for i, item := range answers {
		items[positions[i]] = item
	}
	return items, nil
}

type fetched struct {
	key  string
	at   mvcc.Timestamp
	item Item
}

func (t *Txn) fetch(ctx context.Context, keys []remote.Key) ([]Item, error) {
	if last := t.last.Load(); len(keys) == 1 && last != nil && last.at == t.readAt && last.key == string(keys[0].Key) {
		return []Item{last.item}, nil
	}
	items, err := t.stored.Get(ctx, keys)
	if err == nil && len(keys) == 1 && keys[0].Fields == nil && len(items[0].Value) <= longestKept {
		t.last.Store(&fetched{string(keys[0].Key), t.readAt, items[0]})
	}
	return items, err
}

// Put sets a key. To give a unique entry another payload, Delete it first.
func (t *Txn) Put(key, value []byte) error {
	return t.mutate(shard.Mutation{Op: shard.Put, Key: key, Value: value})
}

// Delete removes a key. For a unique entry, owner is its payload; otherwise nil.
func (t *Txn) Delete(key, owner []byte) error {
	return t.mutate(shard.Mutation{Op: shard.Delete, Key: key, Releases: owner})
}

func (t *Txn) mutate(m shard.Mutation) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended {
		return errEnded
	}
	t.pin.use(codec.TableOf(m.Key))
	if t.allowsLargest && t.limit == 0 && t.writes.size+sizeOf(&m) > UsualSize { // few get so far
		t.limit = t.client.LargestSize()
	}
	return t.writes.add(write{m, t.readAt}, max(t.limit, UsualSize))
}

// LargestSize is what the nodes' memory allows a transaction, and at least UsualSize.
func (c *Client) LargestSize() int {
	layout, _ := c.catalog.Map()
	return largestOn(layout)
}

// AllowLargest lets the transaction write up to the LargestSize.
func (t *Txn) AllowLargest() { t.allowsLargest = true }

var errEnded = fault.New(fault.Internal, "the transaction has ended")

// Wrote reports whether the transaction has put or deleted a key of the table.
func (t *Txn) Wrote(table schema.TableID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.writes.touches(table)
}

// WroteKey reports whether the transaction has put or deleted a key.
func (t *Txn) WroteKey(key []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.writes.get(key) != nil
}

// Size is about how much memory the transaction's writes take.
func (t *Txn) Size() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.writes.memory()
}

// Savepoint is a transaction's writes at one moment.
type Savepoint struct{ writes buffer }

// Replaced counts the memory of the writes that others had taken the place of by then.
func (s Savepoint) Replaced() int64 { return s.writes.replaced }

// KeptBeside bounds the memory that a savepoint keeps beside a later moment, by that moment's Replaced.
func (s Savepoint) KeptBeside(replaced int64) int64 {
	return min(replaced-s.Replaced(), s.writes.memory())
}

// Replaced is that of a savepoint taken now.
func (t *Txn) Replaced() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.writes.replaced
}

// Savepoint takes constant time.
func (t *Txn) Savepoint() Savepoint {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Savepoint{t.writes.clone()}
}

// RollbackTo undoes the writes since a savepoint, which stays usable.
func (t *Txn) RollbackTo(s Savepoint) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.writes = s.writes.clone()
}

// At returns a transaction that only reads, with the same snapshot and the writes
// as of a savepoint. It needs no Rollback.
func (t *Txn) At(s Savepoint) *Txn {
	earlier := *t
	earlier.pin, earlier.progress = t.pin.borrow(), &progress{writes: s.writes, ended: true}
	return &earlier
}

// Rollback ends the transaction, if it has not ended. No shard has heard of its writes.
func (t *Txn) Rollback() {
	t.end()
	t.pin.release()
}

func (t *Txn) end() (writes buffer, wasOpen bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	writes, wasOpen = t.writes, !t.ended
	t.writes, t.ended = buffer{}, true
	return writes, wasOpen
}
