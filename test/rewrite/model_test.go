package rewrite

import (
	"context"
	"database/sql"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/test/testcluster"
)

// Any of these may follow any other, and none changes what modelQuery gives. The index by_id always identifies a row.
var modelChanges = []string{
	"MODIFY amount DECIMAL(14,4) NOT NULL", "MODIFY amount VARCHAR(20) NOT NULL", "MODIFY amount DECIMAL(9,1) NOT NULL",
	"MODIFY id DECIMAL(12,0) NOT NULL, FORCE", "MODIFY id BIGINT NOT NULL, FORCE",
	"MODIFY code VARCHAR(30) COLLATE utf8mb4_0900_ai_ci", "MODIFY code VARBINARY(30)",
	"DROP PRIMARY KEY, ADD PRIMARY KEY (zone, id)", "DROP PRIMARY KEY, ADD PRIMARY KEY (id)", "DROP PRIMARY KEY; FORCE; ADD PRIMARY KEY (id, zone)",
	"ADD number BIGINT AUTO_INCREMENT UNIQUE; DROP COLUMN number",
}

const modelQuery = "SELECT id, code, zone, CAST(CAST(amount AS DECIMAL(14,4)) AS SIGNED) FROM t ORDER BY id"

// client owns a range of ids, and knows what each of its rows must hold. Every statement of its can be repeated.
type client struct {
	*world
	nodes  []*sql.DB
	random *rand.Rand
	first  int
	rows   map[int]string
	steps  atomic.Int64
}

const idsOfAClient = 3000

// insist repeats a statement through the errors that a fault may cause.
func (c *client) insist(ctx context.Context, statement string) error {
	for {
		_, err := c.nodes[rand.N(len(c.nodes))].ExecContext(ctx, statement)
		if err == nil {
			return nil
		}
		code := testcluster.ErrorCode(err)
		lacksKey := strings.Contains(err.Error(), "table t has none") // on_duplicate needs the primary key, which a rewrite brings back
		if ctx.Err() != nil || !lacksKey && !slices.Contains([]int{-1, 1053, 1180, 1213, 1297}, code) {
			return fmt.Errorf("%s: %w", statement, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// draw gives a row new values, and returns them as a line of CSV.
func (c *client) draw(id int) string {
	code := fmt.Sprintf("c%d-%d", id, c.random.IntN(3))
	if c.random.IntN(4) == 0 {
		code = ""
	}
	c.rows[id] = fmt.Sprintf("%d,%s,%d,%d", id, code, id%9, c.random.IntN(1000))
	return c.rows[id]
}

func (c *client) write(ctx context.Context) error {
	id := c.first + c.random.IntN(idsOfAClient/10)*10
	if c.random.IntN(3) == 0 {
		delete(c.rows, id)
		return c.insist(ctx, fmt.Sprint("DELETE FROM t WHERE id = ", id))
	}
	values := strings.ReplaceAll("'"+strings.ReplaceAll(c.draw(id), ",", "','")+"'", "''", "NULL")
	return c.insist(ctx, "REPLACE INTO t (id, code, zone, amount) VALUES ("+values+")")
}

// load imports some rows of a span of ids, in one of the ways that an import can meet stored rows.
func (c *client) load(ctx context.Context) error {
	const span = 400
	from := c.first + c.random.IntN(idsOfAClient-span)
	way := c.random.IntN(3)
	option := []string{"", ", on_duplicate = 'replace'", fmt.Sprintf(", replace_where = 'id >= %d AND id < %d'", from, from+span)}[way]
	lines := []string{"id,code,zone,amount"}
	for id := from; id < from+span; id++ {
		if way == 2 {
			delete(c.rows, id)
		}
		if c.random.IntN(2) == 0 && (way > 0 || c.rows[id] == "") {
			lines = append(lines, c.draw(id))
		}
	}
	if len(lines) == 1 {
		return nil
	}
	name := fmt.Sprint(c.first, "-", c.steps.Load())
	return c.insist(ctx, c.world.load(name, lines...)+" WITH label = '"+name+"'"+option)
}

// migrate makes one of the modelChanges. One that is sent again after a fault may find itself done.
func (c *client) migrate(ctx context.Context) error {
	for step := range strings.SplitSeq(modelChanges[c.random.IntN(len(modelChanges))], "; ") {
		err := c.insist(ctx, "ALTER TABLE t "+step)
		if err != nil && !slices.Contains([]int{1060, 1068, 1091}, testcluster.ErrorCode(err)) {
			return err
		}
	}
	return nil
}

// backfill changes nothing that modelQuery gives, but CHECK TABLE notices any entry that a pass has left behind.
func (c *client) backfill(ctx context.Context) error {
	err := c.insist(ctx, "ALTER TABLE t ADD stamp CHAR(36), ADD KEY (stamp)")
	if err != nil && testcluster.ErrorCode(err) != 1060 {
		return err
	}
	return c.insist(ctx, fmt.Sprint("UPDATE t SET stamp = UUID(), amount = amount + 0 WHERE zone <> ", c.random.IntN(9)))
}

type step = func(*client, context.Context) error

var seeds = flag.Uint64("seeds", 2, "how many seeds the model runs")

func TestRewritesAmongWritersImportsAndFaultsMatchAModel(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runModel(ownWorld(t), seed, (*client).migrate) })
	}
}

func TestBackfillsAmongWritersImportsAndFaultsMatchAModel(t *testing.T) {
	w := ownWorld(t)
	w.Hook("write-as-job")
	w.Hook("backfill-any-rows")
	runModel(w, 3, (*client).backfill)
	require.Contains(t, w.lastRewrite()["source"], "SET stamp")
}

func runModel(w *world, seed uint64, migrate step) {
	w.exec(`CREATE TABLE t (id BIGINT PRIMARY KEY, code VARCHAR(30), zone INT NOT NULL, amount DECIMAL(10,2) NOT NULL,
		UNIQUE KEY by_id (id), UNIQUE KEY by_code (code), KEY by_amount (amount))`)
	if seed%2 == 1 {
		w.Hook("small-slices")
		w.Hook("few-inline-loads")
	}
	nodes := []*sql.DB{w.Open(1, w.database), w.Open(2, w.database), w.Open(3, w.database)}
	group, ctx := errgroup.WithContext(w.t.Context())
	var clients []*client
	var stop atomic.Bool
	for i, step := range []step{(*client).write, (*client).load, (*client).write, (*client).load, migrate} {
		c := &client{world: w, nodes: nodes, first: i * idsOfAClient, rows: map[int]string{}}
		c.random = rand.New(rand.NewPCG(seed, uint64(i)))
		clients = append(clients, c)
		group.Go(func() (err error) {
			for ; err == nil && !stop.Load(); c.steps.Add(1) {
				err = step(c, ctx)
				time.Sleep(rand.N(time.Duration(1+i%2*10) * 20 * time.Millisecond))
			}
			return err
		})
	}
	everyoneMoves := func() {
		for _, c := range clients {
			before := c.steps.Load()
			w.await("every client has taken a step", func() bool { return c.steps.Load() > before || ctx.Err() != nil })
		}
	}

	random := rand.New(rand.NewPCG(seed, 99))
	for _, fault := range random.Perm(5) {
		everyoneMoves()
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		switch node := w.Node(1 + random.IntN(3)).Name; fault {
		case 0:
			w.exec("SET GLOBAL shards = 7")
		case 1:
			w.Pause(node)
			time.Sleep(4 * time.Second) // longer than its lease
			w.Resume(node)
		case 2:
			w.Kill("meta-1")
			w.Restart("meta-1")
		default:
			w.Kill(node)
			w.Restart(node)
		}
		everyoneMoves()
	}
	stop.Store(true)
	require.NoError(w.t, group.Wait())

	var want []string
	for _, c := range clients {
		for _, id := range slices.Sorted(maps.Keys(c.rows)) {
			want = append(want, c.rows[id])
		}
		w.t.Log(c.steps.Load(), "steps")
	}
	require.Equal(w.t, want, w.query(modelQuery).Lines(",", ""))
	w.check()
}
