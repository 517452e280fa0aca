package source_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
)

func write(t *testing.T, dir string, names ...string) {
	for _, name := range names {
		path := filepath.Join(dir, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(name), 0o600))
	}
}

func read(t *testing.T, s *source.Sources, o source.Object, span source.Span) (string, error) {
	opener := s.NewOpener()
	defer opener.Close()
	in, err := opener.Open(t.Context(), o, span)
	if err != nil {
		return "", err
	}
	defer in.Close()
	content, err := io.ReadAll(in)
	return string(content), err
}

var oddNames = []string{"a.csv", "ab.csv", "b.tsv", "d/a.csv", "d/e/a.csv", "d2/b.csv", "o/[x]{y,z}.csv", "o/a b+c%20&=#.csv", `o/back\slash.csv`, "o/é.csv"}

// checkPatterns expects files named oddNames below base, each holding its name.
func checkPatterns(t *testing.T, s *source.Sources, base string) {
	for pattern, want := range map[string][]string{
		"a.csv":          {"a.csv"},
		"*.csv":          {"a.csv", "ab.csv"},
		"?.?sv":          {"a.csv", "b.tsv"},
		"*/a.csv":        {"d/a.csv"},
		"d*/*.csv":       {"d/a.csv", "d2/b.csv"},
		"**/a.csv":       {"a.csv", "d/a.csv", "d/e/a.csv"},
		"d/**":           {"d/a.csv", "d/e/a.csv"},
		"d**.csv":        {"d/a.csv", "d/e/a.csv", "d2/b.csv"},
		"?/**/a.*":       {"d/a.csv", "d/e/a.csv"},
		"o/[x]{y,z}.csv": {"o/[x]{y,z}.csv"},
		"o/a b+c%20*":    {"o/a b+c%20&=#.csv"},
		"o/?.csv":        {"o/é.csv"},
		"**":             oddNames,
	} {
		objects, err := s.List(t.Context(), base+pattern, nil)
		require.NoError(t, err, pattern)
		var got []string
		for _, o := range objects {
			content, err := read(t, s, o, source.Span{End: o.Size})
			require.NoError(t, err)
			require.Equal(t, base+content, o.URL)
			got = append(got, content)
		}
		require.Equal(t, want, got, pattern)
	}
	for _, pattern := range []string{"a", "[a].csv", "none/*.csv", "a.csv/*"} {
		_, err := s.List(t.Context(), base+pattern, nil)
		require.EqualError(t, err, "no file matches "+base+pattern)
	}
}

func TestLocalPatterns(t *testing.T) {
	root := t.TempDir()
	write(t, root, oddNames...)
	checkPatterns(t, source.New(source.Config{FileRoot: root}), "file://"+root+"/")
}

func TestFileRootConfines(t *testing.T) {
	dir := t.TempDir()
	root := filepath.Join(dir, "root")
	write(t, dir, "secret.csv", "root2/secret.csv", "root/in/a.csv", "root/cluster/keys.csv")
	for link, to := range map[string]string{
		"out.tsv": "../secret.csv", "up": dir, "own.tsv": "cluster/keys.csv", "via": "cluster", "latest": root + "/in", "in/loop": ".",
	} {
		require.NoError(t, os.Symlink(to, filepath.Join(root, link)))
	}
	require.NoError(t, syscall.Mkfifo(filepath.Join(root, "pipe.txt"), 0o600))
	s := source.New(source.Config{FileRoot: root, Forbidden: []string{filepath.Join(root, "cluster")}})

	for _, path := range []string{
		dir + "/secret.csv", dir + "/absent.csv", dir + "/*.csv", dir + "/root2/secret.csv", "../secret.csv", "in/../../secret.csv", "*/../../secret.csv",
		"out.tsv", "ou*.tsv", "up/secret.csv", "up/absent.csv", "u?/*.csv", "cluster/keys.csv", "cluster/*", "own.tsv", "via/keys.csv", "v*/*.csv",
	} {
		_, err := s.List(t.Context(), "file://"+path, nil)
		require.True(t, fault.Is(err, fault.Denied), "%s: %v", path, err)
		if !filepath.IsAbs(path) && !strings.ContainsAny(path, "*?") {
			_, err = read(t, s, source.Object{URL: "file://" + root + "/" + path}, source.Span{})
			require.True(t, fault.Is(err, fault.Denied), "%s: %v", path, err)
		}
	}
	for _, pattern := range []string{"**/*.csv", "latest/a.csv", "lat*/a.csv"} {
		objects, err := s.List(t.Context(), "file://"+pattern, nil)
		require.NoError(t, err)
		require.Len(t, objects, 1)
		content, err := read(t, s, objects[0], source.Span{})
		require.NoError(t, err)
		require.Equal(t, "root/in/a.csv", content)
	}
	_, err := s.List(t.Context(), "file://*.txt", nil)
	require.ErrorContains(t, err, "not a regular file")
	_, err = source.New(source.Config{}).List(t.Context(), "file://"+root+"/in/a.csv", nil)
	require.ErrorContains(t, err, "--file-root")
}

func TestRootMayComeLateAndBeReplaced(t *testing.T) {
	root := filepath.Join(t.TempDir(), "mount")
	s := source.New(source.Config{FileRoot: root})
	_, err := s.List(t.Context(), "file://*.csv", nil)
	require.ErrorContains(t, err, "no such file")
	for _, name := range []string{"first.csv", "second.csv"} {
		write(t, root, name)
		objects, err := s.List(t.Context(), "file://*.csv", nil)
		require.NoError(t, err)
		content, err := read(t, s, objects[0], source.Span{})
		require.NoError(t, err)
		require.Equal(t, name, content)
		require.NoError(t, os.RemoveAll(root))
	}
}

func TestLocalFileIsPinned(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "a.csv")
	s := source.New(source.Config{FileRoot: root})
	for want, change := range map[string]func() error{
		"changed after it was listed": func() error { return os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)) },
		"was changed":                 func() error { return os.Truncate(path, 2) },
		"deleted after it was listed": func() error { return os.Remove(path) },
	} {
		write(t, root, "a.csv")
		objects, err := s.List(t.Context(), "file://a.csv", nil)
		require.NoError(t, err)
		require.NoError(t, change())
		_, err = read(t, s, objects[0], source.Span{})
		require.ErrorContains(t, err, want)
	}
}

func TestCredentialsInTheURLAreNotRepeated(t *testing.T) {
	for _, url := range []string{
		"s3://key:hunter2@bucket/a.csv", "s3://key:a/hunter2@bucket/a.csv", "s3://bucket/a.csv?secret-access-key=hunter2",
		"s3://bucket/a?x=1&AWS_SESSION_TOKEN=hunter2", "https://host/a?s=hunter2",
		"s3://bucket/a.csv;secret_key=hunter2", "s3://bucket/a.csv?AUTH=specified;AWS_SECRET_ACCESS_KEY=hunter2", "s3://bucket/a.csv#secret_key=hunter2",
	} {
		err := source.Check(url)
		require.True(t, fault.Is(err, fault.BadInput), url)
		require.NotContains(t, err.Error(), "hunter2")
	}
	require.NoError(t, source.Check("s3://bucket/key=1/me@host/?.csv"))
}

func TestLeasesTakeTurns(t *testing.T) {
	s := source.New(source.Config{Memory: 400})
	first, second := s.NewLease(), s.NewLease()
	require.NoError(t, first.Grow(t.Context(), 60))
	require.NoError(t, second.Grow(t.Context(), 40))

	brief, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, s.NewLease().Grow(brief, 1), context.DeadlineExceeded)

	// Each now wants more than there is, and neither may wait for the other for ever.
	done := make(chan error)
	for _, lease := range []*source.Lease{first, second} {
		go func() {
			err := lease.Grow(t.Context(), 1000)
			lease.Release()
			done <- err
		}()
	}
	require.NoError(t, <-done)
	require.NoError(t, <-done)
}

// Its pages stay in memory, so it must not make way for the next.
func TestAFullLeaseIsKeptThoughOthersWait(t *testing.T) {
	s := source.New(source.Config{Memory: 400})
	first, second := s.NewLease(), s.NewLease()
	require.NoError(t, first.Grow(t.Context(), 1000))
	done := make(chan error, 1)
	go func() { done <- second.Grow(t.Context(), 1) }()
	for range 20 {
		time.Sleep(5 * time.Millisecond)
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		require.NoError(t, first.Grow(brief, 10))
		cancel()
	}
	require.Empty(t, done)
	first.Release()
	require.NoError(t, <-done)
}

// Twenty readers each want all there is, a tenth at a time, as for the pages of ten columns.
func TestReadersThatWaitForMoreStillCountWhatTheyHold(t *testing.T) {
	s := source.New(source.Config{Memory: 400})
	var held atomic.Int64
	var ledger delay.Ledger
	var readers sync.WaitGroup
	ctx, _ := ledger.Run(t.Context(), 1)
	grown, end := make(chan struct{}, 20), make(chan struct{})
	leases := make([]*source.Lease, 20)
	for i := range leases {
		if leases[i] = s.NewLease(); i < 10 {
			require.NoError(t, leases[i].Grow(ctx, 10))
			held.Add(10)
		}
	}
	for i, lease := range leases {
		readers.Go(func() {
			for have := 10 - i/10*10; have < 100; have += 10 {
				assert.NoError(t, lease.Grow(ctx, 10))
				assert.LessOrEqual(t, held.Add(10), int64(200))
				time.Sleep(time.Millisecond) // to let others in
			}
			grown <- struct{}{}
			<-end
			held.Add(-100)
			lease.Release()
		})
	}
	for left := len(leases) - 1; left >= 0; left-- {
		<-grown
		require.Eventually(t, func() bool { return int64(ledger.Waiting(delay.Memory)) == int64(left) }, time.Minute, time.Millisecond)
		end <- struct{}{}
	}
	readers.Wait()
}

func TestListingPastTheMemoryIsRefused(t *testing.T) {
	root := t.TempDir()
	for i := range 3000 {
		require.NoError(t, os.WriteFile(filepath.Join(root, fmt.Sprintf("%d.csv", i)), nil, 0o600))
	}
	_, err := source.New(source.Config{FileRoot: root, Memory: 1 << 20}).List(t.Context(), "file://*.csv", nil)
	require.True(t, fault.Is(err, fault.BadInput), err)
	require.ErrorContains(t, err, "--memory")

	objects, err := source.New(source.Config{FileRoot: root, Memory: 4 << 20}).List(t.Context(), "file://*.csv", nil)
	require.NoError(t, err)
	require.Len(t, objects, 3000)
}

func TestHiddenNamesCanBeForbidden(t *testing.T) {
	root := filepath.Join(t.TempDir(), ".home")
	write(t, root, ".aws/credentials", ".env", "a.csv")
	require.NoError(t, os.Symlink(".aws", root+"/link"))
	s := source.New(source.Config{FileRoot: root, ForbidHidden: true})
	for _, pattern := range []string{".aws/credentials", ".aws/*", ".env", ".e*", "link/credentials"} {
		_, err := s.List(t.Context(), "file://"+pattern, nil)
		require.ErrorContains(t, err, "--file-root", pattern)
	}
	_, err := s.List(t.Context(), "file://.a*/*", nil)
	require.ErrorContains(t, err, "no file matches")
	objects, err := s.List(t.Context(), "file://**.csv", nil)
	require.NoError(t, err)
	require.Len(t, objects, 1)
}
