package verify

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
)

func TestDigestTellsApartWhatASumOfPartsWouldNot(t *testing.T) {
	digest := func(parts ...string) (d Digest) {
		for i := 0; i < len(parts); i += 2 {
			d.Add([]byte(parts[i]), []byte(parts[i+1]))
		}
		return d
	}
	require.Equal(t, digest("a", "1", "b", "2"), digest("b", "2", "a", "1"))
	require.NotEqual(t, digest("a", "1", "b", "2"), digest("a", "2", "b", "1"), "swapped payloads")
	require.NotEqual(t, digest("ab", "c"), digest("a", "bc"), "a moved boundary")
	require.NotEqual(t, digest("a", "1", "a", "1"), digest("b", "2", "b", "2"), "doubles")
}

// cluster is a table's keys and payloads, by shard.
type cluster struct {
	codec  *codec.Table
	shards [3]map[string]string
}

func newCluster(t *testing.T, rows int) *cluster {
	table, err := schema.New("test", "parcels", []schema.Column{
		{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 64}},
		{Name: "code", Type: schema.Type{Kind: schema.Text, Length: 20}},
	}, []string{"id"})
	require.NoError(t, err)
	table, err = schema.Change{Clauses: []schema.Clause{
		{Op: schema.AddIndex, Name: "global", Columns: []string{"code"}, Unique: true},
		{Op: schema.AddIndex, Name: "local", Columns: []string{"code"}},
	}}.Apply(table)
	require.NoError(t, err)
	c := &cluster{codec: codec.New(table.WithShards(3)), shards: [3]map[string]string{{}, {}, {}}}
	for id := range rows {
		for index := range table.Indexes {
			c.put(c.entry(index, id, fmt.Sprint("P", id)))
		}
	}
	return c
}

func (c *cluster) entry(index, id int, code string) (key, payload []byte) {
	row := []codec.Value{{Int: int64(id)}, {Bytes: []byte(code)}}
	if key, payload = c.codec.AppendRow(nil, nil, row); index == 0 {
		return key, payload
	}
	return c.codec.AppendEntry(nil, nil, index, row, key)
}

func (c *cluster) put(key, payload []byte) {
	c.shards[codec.ShardOf(key)][string(key)] = string(payload)
}
func (c *cluster) remove(key, _ []byte) { delete(c.shards[codec.ShardOf(key)], string(key)) }

func scanOf(shard map[string]string) Scan {
	return func(index schema.IndexID, visit func(key, payload []byte) error) error {
		for key, payload := range shard {
			if codec.IndexOf([]byte(key)) != index {
				continue
			}
			if err := visit([]byte(key), []byte(payload)); err != nil {
				return err
			}
		}
		return nil
	}
}

func batchesOf(scan Scan) ScanBatches {
	return func(index schema.IndexID, layout columns.Layout, _ pages.Fields, visit func(*columns.Batch) error) error {
		var cutter columns.Cutter
		err := scan(index, func(key, payload []byte) error {
			cutter.Add(key[codec.PrefixLen:], payload)
			if cutter.Len() < columns.BatchLen {
				return nil
			}
			return visit(cutter.Cut(layout))
		})
		if err != nil || cutter.Len() == 0 {
			return err
		}
		return visit(cutter.Cut(layout))
	}
}

func (c *cluster) check(t *testing.T) (problems []string) {
	var total Report
	for id, shard := range c.shards {
		report, err := Stored(c.codec, id, batchesOf(scanOf(shard)), nil)
		require.NoError(t, err)
		total.Merge(report)
	}
	for _, index := range total.Differing(c.codec.Schema, nil) {
		named, err := Explain(c.codec, index, func(p Probe) (all Findings, err error) {
			for _, shard := range c.shards {
				found, err := Look(c.codec, scanOf(shard), p)
				require.NoError(t, err)
				all.Merge(found)
			}
			return all, nil
		})
		require.NoError(t, err)
		problems = append(problems, named...)
	}
	require.Equal(t, problems != nil, total.Compare(c.codec.Schema, nil) != nil)
	return problems
}

func TestCheckNamesWhatDisagrees(t *testing.T) {
	c := newCluster(t, 20_000)
	require.Empty(t, c.check(t))

	c.remove(c.entry(1, 5, "P5"))
	c.put(c.entry(1, 8, "P7"))
	c.put(c.entry(2, 99_999, "ghost"))
	require.Equal(t, []string{
		"index global has an entry 'P7' for row '8', which is missing or has another value",
		"index global lacks the entry 'P5' of row '5'",
		"index global lacks the entry 'P7' of row '7'",
		"index local has an entry 'ghost' for row '99999', which is missing or has another value",
	}, c.check(t))
}

func TestCheckFindsTwoRowsWithOneUniqueValue(t *testing.T) {
	c := newCluster(t, 100)
	c.put(c.entry(0, 500, "P3"))
	c.put(c.entry(2, 500, "P3"))
	require.Equal(t, []string{"index global lacks the entry 'P3' of row '500'"}, c.check(t))
}

func TestCheckSamplesAnIndexThatIsAllMissing(t *testing.T) {
	c := newCluster(t, 5000)
	for id := range 5000 {
		c.remove(c.entry(2, id, fmt.Sprint("P", id)))
	}
	require.Len(t, c.check(t), maxProblems)
}

func TestLargeBucketsAreSplitAgainBeforeTheyAreListed(t *testing.T) {
	c := newCluster(t, 1000)
	c.remove(c.entry(1, 5, "P5"))
	rounds := 0
	problems, err := Explain(c.codec, 1, func(p Probe) (all Findings, err error) {
		rounds++
		for _, shard := range c.shards {
			found, err := Look(c.codec, scanOf(shard), p)
			require.NoError(t, err)
			all.Merge(found)
		}
		for name := range all.Buckets {
			all.add(name, Bucket{Entries: 1e9 >> (p.Bits + bitsPerRound)}) // as if there were a billion good rows more
		}
		return all, nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"index global lacks the entry 'P5' of row '5'"}, problems)
	require.Equal(t, 4, rounds)
}
