// Package workload drives a cluster through SQL alone, and records what it sees.
// A round has its own database, in which imports, an index build and migrations
// race each other and a steady flow of ordinary statements.
package workload

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"

	"bulkhead/test/faults/check"
	"bulkhead/test/faults/history"
)

// Config describes a round.
type Config struct {
	Nodes    []*sql.DB // a pool for each node, numbered from 1 in histories
	Database string    // must not exist
	Seed     uint64
	Rows     int // in a night
	NoteSize int
	Files    int // in the base night and the raced one, if not the usual number
	// Corrections adds a night that jobs replace and remove while clients write its rows. It needs DeletesAreJobs.
	Corrections bool
	// DeletesAreJobs says that the cluster runs every DELETE as a job that it can, however small.
	DeletesAreJobs bool
	// Transformed gives the raced night files that only SET and WHERE make into its rows.
	Transformed bool
	// IndexOnExpression has the build index an expression, and not a column.
	IndexOnExpression bool
	// Swap adds the tables that QueueSwap needs.
	Swap bool
	// SmallNights are loaded before the clients start. The keys of each fall between those of the others.
	SmallNights int
	// Dir gets the nights' files and the history.
	Dir string
	// Publish puts a folder of files where the nodes can read it, and returns its URL.
	Publish func(ctx context.Context, dir string) (string, error)
}

// The nights of a round.
const (
	BaseNight   = 1 // loaded before anything else
	RacedNight  = 2 // races the index build
	doomedNight = history.DoomedNight
)

const (
	// patience is how long a client waits for an ordinary statement. It outlasts a pause, so that stale answers arrive.
	patience = 45 * time.Second
	// persistence is how long a step that must happen is tried.
	persistence = 4 * time.Minute
	registers   = 6
)

const parcelColumns = `id BIGINT PRIMARY KEY, night INT NOT NULL, code VARCHAR(40) NOT NULL,
	tag VARCHAR(40) NOT NULL, customer INT NOT NULL, note TEXT NOT NULL, UNIQUE KEY by_code (code)`

// Round is one database's life. Its methods are safe for concurrent use.
type Round struct {
	Config
	jobText map[int]string // each night's statement
	batches [5]string      // the swap's sources, from 1
	serial  atomic.Int64

	mu      sync.Mutex
	history history.History
	latest  history.Op // the poll that began last
	others  []string   // the tables to check beside parcels
}

// Begin writes the nights' files, makes the tables and loads the base night, the edited one and the small ones.
func Begin(ctx context.Context, config Config) (*Round, error) {
	r := &Round{Config: config, history: history.History{Database: config.Database}}
	r.jobText = map[int]string{IndexBuild: config.buildIndex()}
	first := []int{BaseNight, history.EditedNight}
	for i := range config.SmallNights {
		first = append(first, history.FirstSmallNight+i)
	}
	later := []int{RacedNight, doomedNight, history.ContestedNight, history.NextNight, history.FirstTwin, history.SecondTwin}
	for _, night := range append(later, first...) {
		pattern, err := r.writeNight(ctx, night)
		if err != nil {
			return nil, err
		}
		r.jobText[night] = fmt.Sprintf("IMPORT INTO $db.parcels FROM '%s' WITH label = 'night-%d'", pattern, night)
		if night == RacedNight && r.Transformed {
			r.jobText[night] = fmt.Sprintf(transformingImport, pattern, night)
		}
	}
	var accounts, rows []string
	for i := range history.Accounts {
		accounts = append(accounts, fmt.Sprintf("(%d, 0)", i))
	}
	for key := 1; key <= registers; key++ {
		rows = append(rows, fmt.Sprintf("(%d, %d, 'register-%[1]d', 'first-%[1]d', 0, '')", key, history.RegisterNight))
	}
	start := history.Now()
	for _, statement := range []string{
		"CREATE DATABASE IF NOT EXISTS $db",
		"CREATE TABLE IF NOT EXISTS $db.parcels (" + parcelColumns + ", KEY by_customer (customer), KEY spare (code, customer))",
		"CREATE TABLE IF NOT EXISTS $db.accounts (id INT PRIMARY KEY, balance BIGINT NOT NULL)",
		"CREATE TABLE IF NOT EXISTS $db.transfers (id BIGINT PRIMARY KEY, payer INT NOT NULL, payee INT NOT NULL, amount INT NOT NULL)",
		"INSERT IGNORE INTO $db.accounts VALUES " + strings.Join(accounts, ", "),
		"INSERT IGNORE INTO $db.parcels VALUES " + strings.Join(rows, ", "),
	} {
		if _, err := r.insist(ctx, statement); err != nil {
			return nil, err
		}
	}
	for key := range int64(registers) {
		r.add(history.Op{Kind: history.Write, Key: key + 1, Value: fmt.Sprint("first-", key+1), Start: start, End: history.Now(), Outcome: history.OK})
	}
	for _, night := range first {
		if err := r.Load(ctx, night); err != nil {
			return r, err
		}
	}
	if config.Swap {
		if err := r.beginSwap(ctx); err != nil {
			return r, err
		}
	}
	if config.Corrections {
		if err := r.beginCorrections(ctx); err != nil {
			return r, err
		}
	}
	return r, r.purge(ctx)
}

// Fault notes a fault, without which the checker excuses nothing.
func (r *Round) Fault(f history.Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Faults = append(r.history.Faults, f)
}

// History returns the record so far.
func (r *Round) History() *history.History {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.history
	h.Ops = slices.Clone(h.Ops)
	return &h
}

// Judge reads the database whole, saves the history and checks it. It may be called again later.
func (r *Round) Judge(ctx context.Context) (h *history.History, broken []check.Violation, err error) {
	h = r.History()
	h.Audit, err = r.audit(ctx)
	if err = errors.Join(err, h.Save(filepath.Join(r.Dir, history.File))); err != nil {
		return h, nil, err
	}
	broken, err = check.History(h, os.DirFS(r.Dir))
	return h, broken, err
}

// Drop removes the database.
func (r *Round) Drop(ctx context.Context) error {
	_, err := r.insist(ctx, "DROP DATABASE IF EXISTS $db")
	return err
}

func (r *Round) add(op history.Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Ops = append(r.history.Ops, op)
	if op.Kind == history.Poll && op.Outcome == history.OK && op.Start > r.latest.Start {
		r.latest = op
	}
}

// record times an operation and notes how it went.
func (r *Round) record(op history.Op, do func(*history.Op) error) history.Op {
	op.Start = history.Now()
	err := do(&op)
	op.End, op.Code = history.Now(), errorCode(err)
	if err != nil {
		op.Error = err.Error()
	}
	switch {
	case err == nil:
		op.Outcome = history.OK
	case errors.Is(err, errNotSent):
		op.Outcome = history.Refused
	case op.Code == 0 || op.Code == unknownCommit:
		op.Outcome = history.Unknown
	default:
		op.Outcome = history.Refused
	}
	r.add(op)
	return op
}

const (
	duplicate     = 1062
	unknownCommit = 1180
	conflict      = 1213
	unavailable   = 1297
)

// errNotSent marks a failure before the statement that would have had an effect.
var errNotSent = errors.New("not sent")

func errorCode(err error) int {
	if answer, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return int(answer.Number)
	}
	return 0
}

type querier interface {
	QueryContext(context.Context, string, ...any) (*sql.Rows, error)
}

// query runs a statement, in which $db stands for the round's database.
func (r *Round) query(ctx context.Context, on querier, statement string, args ...any) (result table, err error) {
	rows, err := on.QueryContext(ctx, strings.ReplaceAll(statement, "$db", r.Database), args...)
	if err != nil {
		return result, err
	}
	defer rows.Close()
	if result.columns, err = rows.Columns(); err != nil {
		return result, err
	}
	fields, targets := make([]sql.NullString, len(result.columns)), make([]any, len(result.columns))
	for i := range fields {
		targets[i] = &fields[i]
	}
	for rows.Next() {
		if err := rows.Scan(targets...); err != nil {
			return result, err
		}
		row := make([]string, len(fields))
		for i, field := range fields {
			row[i] = field.String
		}
		result.rows = append(result.rows, row)
	}
	return result, rows.Err()
}

type table struct {
	columns []string
	rows    [][]string
}

func (t table) field(row []string, column string) string { return row[slices.Index(t.columns, column)] }

// insist runs a statement that is safe to repeat on one node after another, until one answers it.
func (r *Round) insist(ctx context.Context, statement string, args ...any) (table, error) {
	ctx, cancel := context.WithTimeout(ctx, persistence)
	defer cancel()
	for {
		try, cancel := context.WithTimeout(ctx, patience)
		result, err := r.query(try, r.Nodes[r.anyNode()-1], statement, args...)
		cancel()
		if err == nil {
			return result, nil
		}
		if !slices.Contains([]int{0, unknownCommit, conflict, unavailable}, errorCode(err)) || !sleep(ctx, 200*time.Millisecond) {
			return result, fmt.Errorf("%.80s: %w", statement, err)
		}
	}
}

// addTable makes a further table, which the audit checks too.
func (r *Round) addTable(ctx context.Context, name, columns string) error {
	if _, err := r.insist(ctx, "CREATE TABLE IF NOT EXISTS $db."+name+" ("+columns+")"); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.others = append(r.others, name)
	return nil
}

// anyNode returns a node that has just answered a poll, or else the next in turn.
func (r *Round) anyNode() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if history.Now().Sub(r.latest.End) < time.Second {
		return r.latest.Node
	}
	return int(r.serial.Add(1))%len(r.Nodes) + 1
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
