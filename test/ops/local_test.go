package ops

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/test/testcluster"
)

func TestImportSendsTheClientsOwnFiles(t *testing.T) {
	s := newSession(t, shared.Get(t))
	write := func(name string, content []byte) string {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	_, err := io.WriteString(zip, `{"id": 3, "name": "c"}`)
	require.NoError(t, err)
	require.NoError(t, zip.Close())
	first, second := write("it's?.csv", []byte("id,name\n1,a\n2,b\n")), write("b.jsonl.gz", packed.Bytes())

	s.run("import", "t", first, second, "--local", "--dry-run").exits(0)
	s.run("import", "t", first, second+".late", "--local").exits(75)
	require.Equal(t, 0, s.count())
	job := decode[sqlclient.Job](s.run("import", "t", first, second, first, "--local", "--label", "n", "--json").exits(0))
	require.EqualValues(t, 2, job.Files)
	require.Contains(t, s.run("import", "t", first, second, "--local", "--label", "n").exits(0).stdout.String(), "Attached")
	s.run("import", "t", first, "--local", "-w", "skip_loaded").exits(0)
	require.Contains(t, s.run("import", "t", "-", "--local", "--label", "m", "-w", "format=csv").exits(1).stderr.String(), "stdin is empty")
	s.run("import", "t", write("none.csv", nil), "--local", "--label", "m").exits(0)
	require.Contains(t, s.run("import", "t", "-", "--local").exits(1).stderr.String(), "give the format option")
	require.Equal(t, 3, s.count())
}

func TestAFileThatCannotBeReadToItsEndMakesNoJob(t *testing.T) {
	s := newSession(t, shared.Get(t))
	db := s.Open(1, s.database)
	_, err := sqlclient.Submit(t.Context(), db, sqlclient.Import{Table: "t", Files: []sqlclient.File{{
		Name: "a.csv", Once: true, Open: func() (io.ReadCloser, error) {
			return io.NopCloser(io.MultiReader(strings.NewReader("id,name\n1,a\n"), iotest.ErrReader(os.ErrPermission))), nil
		},
	}}})
	require.ErrorContains(t, err, os.ErrPermission.Error())
	jobs, err := sqlclient.Jobs(t.Context(), db, "SHOW IMPORT JOBS WHERE database_name = '"+s.database+"'")
	require.NoError(t, err)
	require.Empty(t, jobs)
}

type readerFunc func() error

func (f readerFunc) Read([]byte) (int, error) { return 0, f() }

func TestFilesAreSentAgainIfTheirNodeDies(t *testing.T) {
	s := newSession(t, testcluster.Start(t, testcluster.Options{}))
	config, err := mysql.ParseDSN(s.DSN(1, s.database))
	require.NoError(t, err)
	db, err := sqlclient.Target{
		Addrs: []string{s.Node(1).SQLAddr, s.Node(2).SQLAddr}, User: config.User, Password: config.Passwd, Database: s.database,
	}.Open()
	require.NoError(t, err)
	defer db.Close()
	midway, killed := make(chan struct{}), make(chan struct{})
	pause := readerFunc(sync.OnceValue(func() error { close(midway); <-killed; return io.EOF }))
	go func() {
		defer close(killed)
		<-midway
		s.Kill("node-1")
	}()
	job, err := sqlclient.Submit(t.Context(), db, sqlclient.Import{Table: "t", Files: []sqlclient.File{{
		Name: "a.csv", Open: func() (io.ReadCloser, error) {
			return io.NopCloser(io.MultiReader(strings.NewReader("id,name\n1,a\n"), pause, strings.NewReader("2,b\n"))), nil
		},
	}}})
	require.NoError(t, err)
	job, err = sqlclient.Follow(t.Context(), db, job, func(sqlclient.Job) {})
	require.NoError(t, err)
	require.NoError(t, job.Err())
	require.Equal(t, 2, s.count())
}
