package model

import (
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

const database, bucket = "d", "s3://" + virtual.Bucket + "/"

// game is one seed's rounds, on one cluster.
type game struct {
	cluster    *virtual.Cluster
	dbs        []*sql.DB
	operations []operation
	coverage   coverage
	// forgets says that the cluster keeps little of the past.
	forgets bool
	// store begins the URL of every file.
	store string

	lastNumber, lastStep atomic.Int64
	lastJob              int64
	// audited is the state after the last round.
	audited  state
	loads    list[load]
	inputs   inputs
	undoable list[*step]
	piped    list[*step]
	stories  []string
	// feeds follow the tables with a primary key, in some games.
	feeds     []*feed
	metronome *metronome
}

// fresh returns a number that is larger than any before.
func (g *game) fresh() int64 { return g.lastNumber.Add(1) }

func (g *game) url(path string) string { return "'" + g.store + path + "'" }

// settings choose what a game plays.
type settings struct {
	seed       uint64
	rounds     int
	faults     bool
	operations []operation
}

func (s settings) cluster() virtual.Config {
	random := rand.New(rand.NewPCG(s.seed, 1))
	return virtual.Config{Seed: s.seed, Nodes: 3 + random.IntN(3)/2, Shards: 2 + random.IntN(5), Limit: time.Duration(s.rounds+3) * longestWait}
}

// play fails the test at the first round that has a finding. It calls checked with each history that has none.
func play(t *testing.T, cluster *virtual.Cluster, s settings, checked func(before checker, history []*step)) coverage {
	g := &game{cluster: cluster, operations: s.operations, coverage: newCoverage()}
	director := &client{Rand: rand.New(rand.NewPCG(s.seed, 2))}
	g.setUp(t, director)
	g.planFeeds(s.seed)
	g.planMetronome(s.seed)
	judge := newChecker(g.audited)
	judge.rest = func() { time.Sleep(time.Second) } // or the watchdog would take its search for a member that spins
	for n := range s.rounds + 1 {
		r := &round{game: g, began: clock(), faultAt: noTime, unsteadyAt: noTime}
		director.round = r
		if g.forgets && n%8 == 7 {
			time.Sleep(150 * time.Second) // for the safe points to move, and old versions to be merged away
			r.began = clock()
		}
		if n == 0 {
			director.fill()
		} else {
			director.race(s.faults && director.oneIn(3))
		}
		director.settle()
		history := director.conclude()
		g.stories = append(g.stories, fmt.Sprintf("round %d\n%s\n", n, r.story()))
		cluster.KeepIfFailed("history.txt", []byte(strings.Join(g.stories, "\n")))
		before := *judge
		switch err := judge.add(history); {
		case errors.Is(err, errUndecided) && len(r.findings.all()) == 0:
			t.Skipf("%v\nin %s", err, g.stories[n])
		case err != nil:
			r.report("%v", err)
		}
		if findings := r.findings.all(); len(findings) > 0 {
			t.Fatalf("FINDING: %s\n\nin %s\nAll rounds are in history.txt, beside the log.", strings.Join(findings, "\nFINDING: "), g.stories[n])
		}
		checked(before, history)
		g.coverage.add(r.steps.all())
		g.audited = judge.state()
	}
	return g.coverage
}

func (g *game) setUp(t *testing.T, director *client) {
	testhook.Set("few-inline-loads")
	for _, hook := range []string{"always-group", "small-slices", "small-check-pieces", "distribute-all", "guests-ask-owners"} {
		if director.oneIn(3) {
			t.Log("with the hook", hook)
			testhook.Set(hook)
		}
	}
	if testhook.On("guests-ask-owners") {
		testhook.Set("always-relay")
	}
	if testhook.On("small-check-pieces") {
		testhook.Set("keep-small-drafts")
	}
	if testhook.On("small-slices") {
		testhook.Set("small-ledger-shares")
	}
	if len(g.cluster.Nodes) == 3 {
		testhook.Set("retire-any-rows")
	}
	for _, node := range g.cluster.Nodes {
		db := node.DB(database)
		db.SetMaxIdleConns(clientsPerRound)
		g.dbs = append(g.dbs, db)
	}
	g.store = pick(director, "file://", bucket, bucket)
	statements := []string{"CREATE DATABASE " + database, "CREATE DATABASE " + viewsDatabase}
	g.audited = state{}
	ownKey := pick(director, "", ", seq BIGINT AUTO_INCREMENT PRIMARY KEY")
	for _, name := range tableNames {
		key := ", PRIMARY KEY (id)"
		if name == unkeyedTable {
			key = ownKey
		}
		statements = append(statements, fmt.Sprintf("CREATE TABLE %s.%s (id BIGINT NOT NULL, night INT NOT NULL DEFAULT 0, u BIGINT NOT NULL, "+
			"v BIGINT NOT NULL DEFAULT 0, crc BIGINT NOT NULL, pad TEXT NOT NULL%s, KEY by_night (night))", database, name, key))
		g.audited[name] = emptyTable(name)
	}
	g.forgets = director.oneIn(4)
	if g.forgets {
		statements = slices.Insert(statements, 0, "SET GLOBAL version_retention_seconds = 60")
	}
	db := g.cluster.Nodes[0].DB("")
	for _, statement := range statements {
		_, err := db.Exec(statement)
		require.NoError(t, err)
	}
	t.Logf("the key of %s: %q; a short past: %t", unkeyedTable, ownKey, g.forgets)
	time.Sleep(3 * time.Second) // for every shard to have a leader
}

func emptyTable(name string) *table {
	return new(table).edited(func(t *table) { t.birth, t.keyed = &step{text: name}, name != unkeyedTable })
}

// fill gives every table rows, a job to undo and a backup to restore.
func (c *client) fill() {
	c.waves, c.spread, c.busyKeys = 1, time.Millisecond, []int64{c.fresh()}
	for _, name := range tableNames {
		filler := c.as(auditing, name)
		importLarge(filler)
		backUp(filler)
	}
}

// conclude audits the settled cluster, and returns the round's history.
func (c *client) conclude() []*step {
	settled := clock()
	c.findJobs()
	c.checkBatches()
	c.audit()
	c.followFeeds(settled)
	c.checkMetronome()
	time.Sleep(time.Millisecond) // so that the next round's past begins after this one
	return c.history(settled)
}

// list is safe for concurrent use.
type list[T any] struct {
	mu       sync.Mutex
	elements []T
}

func (l *list[T]) add(element T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.elements = append(l.elements, element)
}

func (l *list[T]) all() []T {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.elements)
}

// recent picks one of the last few elements that suit.
func (l *list[T]) recent(c *client, suits func(T) bool) (element T, found bool) {
	suited := where(l.all(), suits)
	if len(suited) == 0 {
		return element, false
	}
	return pick(c, suited[max(0, len(suited)-pick(c, 1, 4)):]...), true
}
