package topology

import "strings"

// IsClusterKey reports whether a key holds the Cluster. It is for reading a copy of the catalog that is not running.
func IsClusterKey(key string) bool { return key == ClusterKey }

// IsNodeKey reports whether a key holds a node's record.
func IsNodeKey(key string) bool { return strings.HasPrefix(key, NodePrefix) }
