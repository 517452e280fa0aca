package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnotherClustersNumbersAreNotShown(t *testing.T) {
	f := File{Load: Load{Job: 50, Rows: 3, Cluster: 1}, Try: Try{Job: 51}, Ticket: Ticket{Number: 9}, Cluster: 1}
	require.Equal(t, f, f.in(1))
	require.Equal(t, File{Load: Load{Rows: 3, Cluster: 1}, Cluster: 1}, f.in(2))
}
