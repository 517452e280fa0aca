package backup_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/test/testcluster"
)

func localPlace(t *testing.T) (source.Place, string) {
	root := t.TempDir()
	place, err := source.New(source.Config{FileRoot: root}).Place("file://" + root)
	require.NoError(t, err)
	return place, root
}

func writerAt(t *testing.T, place source.Place, token backup.Token) *backup.Writer {
	spool, err := source.NewSpool(t.TempDir(), func(uint64) {})
	require.NoError(t, err)
	t.Cleanup(spool.Close)
	return backup.NewWriter(place, token, spool)
}

var layout = columns.Layout{Key: []columns.Field{columns.Number}, Payload: []columns.Field{columns.Number}}

// randomRows gives some batches of rows that hardly pack, and adds their payloads to sum.
func randomRows(batches int, sum *int64) backup.Scan {
	return func(visit func(*columns.Batch) error) (err error) {
		random := rand.New(rand.NewPCG(1, 2))
		for n := 0; n < batches && err == nil; n++ {
			var rows columns.Batch
			rows.Reset(layout, columns.BatchLen)
			for i := range rows.Len {
				value := random.Int64()
				rows.Columns[0].Numbers = append(rows.Columns[0].Numbers, int64(n*rows.Len+i))
				rows.Columns[1].Numbers = append(rows.Columns[1].Numbers, value)
				*sum += value
			}
			err = visit(&rows)
		}
		return err
	}
}

func unpaced(int) error { return nil }

func TestALargeShardComesBackFromSeveralParts(t *testing.T) {
	place, _ := localPlace(t)
	var sum int64
	parts, err := writerAt(t, place, backup.NewToken()).WriteShard(t.Context(), layout, 3, randomRows(1500, &sum), unpaced)
	require.NoError(t, err)
	require.Greater(t, len(parts), 2)
	for _, part := range parts {
		require.NoError(t, part.Read(t.Context(), place, layout, func(page backup.Page) error {
			for _, value := range page.Rows.Payload()[0].Numbers {
				sum -= value
			}
			return nil
		}))
	}
	require.Zero(t, sum)

	ignore := func(backup.Page) error { return nil }
	swapped := parts[0]
	swapped.File.Name, swapped.File.Size = parts[1].File.Name, parts[1].File.Size
	require.ErrorContains(t, swapped.Read(t.Context(), place, layout, ignore), "is not the file that was written")
	swapped.File = parts[1].File
	require.ErrorContains(t, swapped.Read(t.Context(), place, layout, ignore), "gives other rows")
	swapped.File.Name = "../" + swapped.File.Name
	require.ErrorContains(t, swapped.Read(t.Context(), place, layout, ignore), "outside")
}

func TestNodesWithFoldersOfTheirOwnMakeNoBackup(t *testing.T) {
	workers, _ := localPlace(t)
	coordinators, _ := localPlace(t)
	token := backup.NewToken()
	parts, err := writerAt(t, workers, token).WriteShard(t.Context(), layout, 0, randomRows(1, new(int64)), unpaced)
	require.NoError(t, err)
	_, err = writerAt(t, coordinators, token).WriteTable(t.Context(), backup.Table{Definition: new(schema.Table), Parts: parts})
	require.ErrorContains(t, err, "must share the folder")
}

func TestALaterFormatIsRefusedByItsNumber(t *testing.T) {
	place, root := localPlace(t)
	require.NoError(t, os.WriteFile(filepath.Join(root, "backup-000001-abc.json"), []byte(`{"format": 99, "contents": []}`), 0o600))
	_, err := backup.Find(t.Context(), place, 0, order.Name{})
	require.ErrorContains(t, err, "format 99")
}

func TestCommitsAtOnceLoseNoBackup(t *testing.T) {
	server := testcluster.S3(t)
	for _, setting := range testcluster.S3Env("http://" + server.Addr) {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	require.NoError(t, os.Mkdir(server.Dir+"/bucket", 0o700))
	store, err := source.New(source.Config{}).Place("s3://bucket")
	require.NoError(t, err)
	local, _ := localPlace(t)
	for place, idsDiffer := range map[source.Place]bool{store: true, unconditional{local}: false} {
		const backups = 8
		var commits errgroup.Group
		for range backups {
			w := writerAt(t, place, backup.NewToken())
			commits.Go(func() (err error) {
				for i := 0; i < 2 && err == nil; i++ { // as a coordinator and its successor do
					var id uint64
					if id, err = w.ClaimID(t.Context()); err == nil {
						_, err = w.Commit(t.Context(), id, backup.Contents{})
					}
				}
				return err
			})
		}
		require.NoError(t, commits.Wait())
		listed, err := backup.List(t.Context(), place)
		require.NoError(t, err)
		require.Len(t, listed, backups)
		ids := map[uint64]bool{}
		for _, m := range listed {
			ids[m.ID] = true
		}
		require.True(t, !idsDiffer || len(ids) == backups, ids)
	}
}

// unconditional is a store that ignores If-None-Match.
type unconditional struct{ source.Place }

func (u unconditional) Create(ctx context.Context, name string, content []byte) error {
	return u.Put(ctx, name, source.Content(content))
}

func TestEachBackupThatSharesAnIDIsFound(t *testing.T) {
	place, _ := localPlace(t)
	for _, name := range []string{"a", "b"} {
		contents := backup.Contents{Scope: order.Name{Database: name}, Databases: []tables.Database{{Name: name}}}
		_, err := writerAt(t, place, backup.NewToken()).Commit(t.Context(), 1, contents)
		require.NoError(t, err)
	}
	for _, name := range []string{"a", "b"} {
		m, err := backup.Find(t.Context(), place, 1, order.Name{Database: name})
		require.NoError(t, err)
		require.Equal(t, "DATABASE "+name, m.Scope)
	}
}

// counting is a store that counts the files which are claimed in it.
type counting struct {
	source.Place
	claims *int
}

func (c counting) Create(ctx context.Context, name string, content []byte) error {
	*c.claims++
	return c.Place.Create(ctx, name, content)
}

func TestTheIDsOfDroppedBackupsAreNotTriedOneByOne(t *testing.T) {
	local, root := localPlace(t)
	require.NoError(t, os.Mkdir(root+"/ids", 0o700))
	for id := range 150 {
		require.NoError(t, os.WriteFile(fmt.Sprint(root, "/ids/", id+1), []byte("dropped"), 0o600))
	}
	place := counting{local, new(int)}
	id, err := writerAt(t, place, backup.NewToken()).ClaimID(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 151, id)
	require.Equal(t, 2, *place.claims)
}

func TestLabelsComeBackInGroupsThatTheCatalogTakes(t *testing.T) {
	place, _ := localPlace(t)
	jobs := slices.Repeat([]fence.Job{{Source: strings.Repeat("u", 64<<10)}}, 200)
	file, err := writerAt(t, place, backup.NewToken()).WriteLabels(t.Context(), func(add func(fence.Job) error) error {
		for _, job := range jobs {
			require.NoError(t, add(job))
		}
		return nil
	})
	require.NoError(t, err)
	read := 0
	require.NoError(t, backup.Table{Labels: file}.ReadLabels(t.Context(), place, func(some []fence.Job) error {
		read += len(some)
		require.Less(t, len(some)*len(some[0].Source), kv.MaxWrite)
		return nil
	}))
	require.Equal(t, len(jobs), read)
}

func TestABackupAfterALossIsNotTakenUnasked(t *testing.T) {
	place, _ := localPlace(t)
	name, lostAt := order.Name{Database: "d", Table: "t"}, time.Unix(1000, 0)
	commit := func(id uint64, takenAt, lostAt time.Time) backup.Manifest {
		m, err := writerAt(t, place, backup.NewToken()).Commit(t.Context(), id, backup.Contents{
			Scope: name, TakenAt: takenAt, Databases: []tables.Database{{Name: "d"}}, Tables: []backup.Entry{{Name: name, LostAt: lostAt}},
		})
		require.NoError(t, err)
		return m
	}
	after := commit(2, lostAt.Add(time.Hour), lostAt)
	require.NoError(t, backup.RefuseAfterLoss(t.Context(), place, after, name), "there is no better one")
	commit(1, lostAt.Add(-time.Hour), time.Time{})
	require.ErrorContains(t, backup.RefuseAfterLoss(t.Context(), place, after, name), "WITH backup = 1")
}

func FuzzAFileOfFramesIsReadOrCalledDamaged(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01\xff\xff\xff\xfe12345678x"))
	f.Add([]byte(`{"format": 2, "backup_id": 1, "contents": {"name": "x", "size": -1, "sum": "0"}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		const name = "backup-000001-abc.json"
		place, root := localPlace(t)
		require.NoError(t, os.WriteFile(filepath.Join(root, name), content, 0o600))
		require.True(t, backup.IsDamage(backup.File{Name: name, Size: int64(len(content)), Sum: 1}.Check(t.Context(), place)))
		_, err := backup.Find(t.Context(), place, 0, order.Name{})
		require.True(t, fault.Is(err, fault.BadInput, fault.Unsupported), err)
	})
}
