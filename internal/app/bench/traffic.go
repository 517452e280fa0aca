package bench

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/app/shipments"
)

const (
	firstLiveID    = 1 << 50 // above every night's ids
	trafficNodes   = 16
	connections    = 128 // in all
	statementLimit = time.Minute
	// aftermath covers the linking of a load's files, which follows the job's reply and holds writers up.
	aftermath = 250 * time.Millisecond
)

// Latency describes live traffic during one stretch.
type Latency struct {
	Inserts Percentiles `json:"inserts"`
	Reads   Percentiles `json:"reads"`
}

// Percentiles are in milliseconds, and include the statements that failed.
type Percentiles struct {
	Count      int     `json:"count"`
	Errors     int     `json:"errors"`
	FirstError string  `json:"first_error,omitempty"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	Max        float64 `json:"max_ms"`
	// Worst is the slowest statement that was due in each half second.
	Worst []int64 `json:"worst_ms_by_half_second"`
}

func (l *Latency) String() string {
	if l == nil {
		return ""
	}
	return fmt.Sprintf("inserts %+v, reads %+v", l.Inserts, l.Reads)
}

// traffic alternates single-row inserts with point reads of skewed keys. It
// sends on a fixed schedule and times each statement from when it was due, so
// a stall shows in every statement that it holds up, not just in one.
type traffic struct {
	nodes    []*sql.DB
	interval time.Duration
	keys     *rand.Zipf
	firstID  int64 // of the first night
	idStep   int64
	sent     int64

	mu        sync.Mutex
	confirmed shipments.Sums
	unknown   []int64 // inserts that failed, and may have happened
}

func newTraffic(ctx context.Context, config Config, rows int64) (*traffic, error) {
	t := &traffic{
		interval: time.Second / time.Duration(config.Traffic),
		idStep:   config.Shape.IDStep(),
		keys:     rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, uint64(rows-1)),
	}
	target := config.Target
	addrs := target.Addrs[:min(len(target.Addrs), trafficNodes)]
	for _, addr := range addrs {
		target.Addrs = []string{addr}
		db, err := target.Open()
		if err != nil {
			return nil, err
		}
		db.SetMaxOpenConns(connections / len(addrs))
		db.SetMaxIdleConns(connections / len(addrs))
		t.nodes = append(t.nodes, db)
	}
	return t, t.nodes[0].QueryRowContext(ctx, "SELECT id FROM shipments ORDER BY id LIMIT 1").Scan(&t.firstID)
}

func (t *traffic) close() {
	for _, db := range t.nodes {
		db.Close()
	}
}

// start sends statements until shortly after stop, which waits for those under way.
func (t *traffic) start(ctx context.Context) (stop func() *Latency) {
	var inserts, reads samples
	var running sync.WaitGroup
	done, began := make(chan struct{}), time.Now()
	running.Go(func() {
		for due := began; ; due = due.Add(t.interval) {
			select {
			case <-done:
				return
			case <-time.After(time.Until(due)):
			}
			t.sent++
			db := t.nodes[t.sent/2%int64(len(t.nodes))]
			send, into, id := t.insert, &inserts, firstLiveID+t.sent
			if t.sent%2 == 0 {
				send, into, id = t.read, &reads, t.firstID+t.idStep*int64(t.keys.Uint64())
			}
			running.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, statementLimit)
				defer cancel()
				err := send(ctx, db, id)
				into.add(due.Sub(began), time.Since(due), err)
			})
		}
	})
	return func() *Latency {
		time.Sleep(aftermath)
		close(done)
		running.Wait()
		return &Latency{inserts.summary(), reads.summary()}
	}
}

func liveKey(id int64) string { return fmt.Sprintf("LIVE%d", id) }

func (t *traffic) insert(ctx context.Context, db *sql.DB, id int64) error {
	_, err := db.ExecContext(ctx, insert, id, liveKey(id), liveKey(id))
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.unknown = append(t.unknown, id)
	} else {
		t.confirmed.Add(insertedSums(liveKey(id)))
	}
	return err
}

func (t *traffic) read(ctx context.Context, db *sql.DB, id int64) error {
	var tracking, status string
	return db.QueryRowContext(ctx, "SELECT tracking_number, status FROM shipments WHERE id = ?", id).Scan(&tracking, &status)
}

// stored is the sums of the rows that the traffic must have left in the table.
func (t *traffic) stored(ctx context.Context) (shipments.Sums, error) {
	sums := t.confirmed
	for _, id := range t.unknown {
		switch err := t.read(ctx, t.nodes[0], id); {
		case err == nil:
			sums.Add(insertedSums(liveKey(id)))
		case !errors.Is(err, sql.ErrNoRows):
			return sums, err
		}
	}
	return sums, nil
}

type samples struct {
	mu     sync.Mutex
	times  []time.Duration
	worst  []int64
	errors []error
}

func (s *samples) add(due, took time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.times = append(s.times, took)
	half := int(2 * due.Seconds())
	s.worst = append(s.worst, make([]int64, max(half+1-len(s.worst), 0))...)
	s.worst[half] = max(s.worst[half], took.Milliseconds())
	if err != nil {
		s.errors = append(s.errors, err)
	}
}

func (s *samples) summary() Percentiles {
	p := Percentiles{Count: len(s.times), Errors: len(s.errors), Worst: s.worst}
	if p.Errors > 0 {
		p.FirstError = s.errors[0].Error()
	}
	if p.Count > 0 {
		slices.Sort(s.times)
		at := func(percent int) float64 { return round(s.times[(p.Count*percent+99)/100-1].Seconds() * 1000) }
		p.P50, p.P99, p.Max = at(50), at(99), at(100)
	}
	return p
}
