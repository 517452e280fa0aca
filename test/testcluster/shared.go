package testcluster

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"bulkhead/internal/app/local"
)

// Shared is one cluster for the tests of a package, started on first use:
//
//	var shared = testcluster.Shared{Options: testcluster.Options{Hooks: true}}
//
//	func TestMain(m *testing.M) { shared.Main(m) }
//
//	func TestSomething(t *testing.T) {
//		c := shared.Get(t)
//		db := c.Open(1, c.NewDatabase())
type Shared struct {
	Options Options

	once    sync.Once
	dir     string
	cluster *local.Cluster
	err     error
}

// Get returns the cluster, bound to t.
func (s *Shared) Get(t testing.TB) *Cluster {
	t.Helper()
	s.once.Do(func() {
		if s.dir, s.err = os.MkdirTemp("", "bulkhead-test-"); s.err == nil {
			s.cluster, s.err = launch(s.dir, s.Options)
		}
	})
	return bind(t, s.cluster, s.err)
}

// Main runs the package's tests, removes the cluster and exits.
func (s *Shared) Main(m *testing.M) {
	code := m.Run()
	if err := s.Close(); err != nil {
		fmt.Fprintln(os.Stderr, "remove the shared cluster:", err)
		code = 1
	}
	os.Exit(code)
}

// Close removes the cluster, for a TestMain that has more to do than Main.
func (s *Shared) Close() error {
	if s.cluster != nil {
		if err := s.cluster.Kill(s.cluster.Members...); err != nil {
			return err
		}
	}
	return os.RemoveAll(s.dir)
}
