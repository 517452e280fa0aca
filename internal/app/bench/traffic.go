package bench

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"bulkhead/internal/app/shipments"
	"bulkhead/internal/app/sqlclient"
)

const (
	firstLiveID = 1 << 50 // above every night's ids
	// A kind of statement has at least so many connections in all, and leastConnections to each node of a large cluster.
	connections      = 128
	leastConnections = 8
	// It has more if these would be too few for statements of this length, so that the client is not what is measured.
	slowStatement  = 100 * time.Millisecond
	skew           = 1.1 // Zipf's exponent
	statementLimit = time.Minute
	// aftermath covers the linking of a load's files, which follows the job's reply and holds writers up.
	aftermath = 250 * time.Millisecond
)

// Latency describes live traffic during one stretch.
type Latency struct {
	Inserts Percentiles `json:"inserts"`
	Reads   Percentiles `json:"reads"`
}

func (l *Latency) String() string {
	if l == nil {
		return ""
	}
	return fmt.Sprintf("inserts %+v, reads %+v", l.Inserts, l.Reads)
}

// nodes has a pool of connections to each node.
type nodes []*sql.DB

// connectToNodes uses every address, since a few nodes that carry all of a fleet's clients are all that is measured.
func connectToNodes(target sqlclient.Target, perSecond float64) (pools nodes, err error) {
	each := max(max(connections, int(perSecond*slowStatement.Seconds()))/len(target.Addrs), leastConnections)
	for _, addr := range target.Addrs {
		target.Addrs = []string{addr}
		db, err := target.Open()
		if err != nil {
			return nil, err
		}
		db.SetMaxOpenConns(each)
		db.SetMaxIdleConns(each)
		pools = append(pools, db)
	}
	return pools, nil
}

func (n nodes) close() {
	for _, db := range n {
		db.Close()
	}
}

// reads makes statements for a timetable, which go to the nodes in turn.
func (n nodes) reads(nextID func() int64) func() statement {
	return n.each(read, sqlclient.Retryable, func(int64, error) {}, nextID)
}

// each makes statements that are sent again while they are refused. It tells ended what became of each.
func (n nodes) each(send func(context.Context, *sql.DB, int64) error, refused func(error) bool, ended func(int64, error), nextID func() int64) func() statement {
	sent := 0
	return func() statement {
		first, id := sent, nextID()
		sent++
		return func(ctx context.Context) (int, error) {
			ctx, cancel := context.WithTimeout(ctx, statementLimit)
			defer cancel()
			refusals, err := n.repeat(ctx, first, statementLimit, refused, func(db *sql.DB) error { return send(ctx, db, id) })
			ended(id, err)
			return refusals, err
		}
	}
}

// traffic is single-row statements, and remembers what they have written.
type traffic struct {
	nodes
	perSecond float64
	keys      *rand.Zipf
	firstID   int64 // of the first night
	idStep    int64
	inserted  int64

	mu        sync.Mutex
	confirmed shipments.Sums
	// A write that failed may have happened. unknown has such inserts, and unknownCents what such updates would add.
	unknown      []int64
	unknownCents int64
}

func newTraffic(ctx context.Context, config Config, rows int64) (*traffic, error) {
	pools, err := connectToNodes(config.Target, float64(config.Traffic))
	if err != nil {
		return nil, err
	}
	t := &traffic{
		nodes:     pools,
		perSecond: float64(config.Traffic),
		idStep:    config.Shape.IDStep(),
		keys:      rand.NewZipf(rand.New(rand.NewPCG(1, 2)), skew, 1, uint64(rows-1)),
	}
	return t, t.nodes[0].QueryRowContext(ctx, "SELECT id FROM shipments ORDER BY id LIMIT 1").Scan(&t.firstID)
}

// start sends inserts and as many reads of skewed keys until shortly after stop, which waits for those under way.
func (t *traffic) start(ctx context.Context) (stop func() *Latency) {
	plan := newTimetable()
	inserts := plan.add(ctx, t.perSecond/2, t.inserts())
	reads := plan.add(ctx, t.perSecond/2, t.reads(func() int64 { return t.firstID + t.idStep*int64(t.keys.Uint64()) }))
	return func() *Latency {
		time.Sleep(aftermath)
		plan.stop()
		return &Latency{inserts.summary(always), reads.summary(always)}
	}
}

func (t *traffic) newID() int64 {
	t.inserted++
	return firstLiveID + t.inserted
}

func liveKey(id int64) string { return fmt.Sprintf("LIVE%d", id) }

func (t *traffic) inserts() func() statement {
	send := func(ctx context.Context, db *sql.DB, id int64) error {
		return writeOne(ctx, db, insert, id, liveKey(id), liveKey(id))
	}
	return t.each(send, changedNothing, func(id int64, err error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if err == nil {
			t.confirmed.Add(insertedSums(liveKey(id)))
		} else if !changedNothing(err) {
			t.unknown = append(t.unknown, id)
		}
	}, t.newID)
}

// updates add a cent to a stored row's charge.
func (t *traffic) updates(nextID func() int64) func() statement {
	send := func(ctx context.Context, db *sql.DB, id int64) error {
		return writeOne(ctx, db, "UPDATE shipments SET charge = charge + 0.01 WHERE id = ?", id)
	}
	return t.each(send, changedNothing, func(_ int64, err error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if err == nil {
			t.confirmed.ChargeCents++
		} else if !changedNothing(err) {
			t.unknownCents++
		}
	}, nextID)
}

// writeOne runs a statement that must change one row.
func writeOne(ctx context.Context, db *sql.DB, statement string, args ...any) error {
	result, err := db.ExecContext(ctx, statement, args...)
	if err != nil {
		return sqlclient.Classify(err)
	}
	rows, err := result.RowsAffected()
	if err == nil && rows != 1 {
		return fmt.Errorf("%w: %d rows were changed by %s with %v", errWrongAnswer, rows, statement, args)
	}
	return err
}

// read fetches a row that must exist.
func read(ctx context.Context, db *sql.DB, id int64) error {
	var tracking, status string
	err := db.QueryRowContext(ctx, "SELECT tracking_number, status FROM shipments WHERE id = ?", id).Scan(&tracking, &status)
	if errors.Is(err, sql.ErrNoRows) {
		return fmt.Errorf("%w: read the id %d: %w", errWrongAnswer, id, err)
	}
	return sqlclient.Classify(err)
}

// stored is the sums of the rows that the traffic must have left in the table.
func (t *traffic) stored(ctx context.Context) (shipments.Sums, error) {
	sums := t.confirmed
	for _, id := range t.unknown {
		switch err := read(ctx, t.nodes[0], id); {
		case err == nil:
			sums.Add(insertedSums(liveKey(id)))
		case !errors.Is(err, sql.ErrNoRows):
			return sums, err
		}
	}
	return sums, nil
}
