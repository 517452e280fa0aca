//go:build !linux

package direct

import "errors"

// Set fails: only Linux is asked to bypass its page cache.
func Set(int, bool) error { return errors.ErrUnsupported }

// PreferHugePages does nothing here.
func PreferHugePages([]byte) {}

func mostlyCached(int, int64) bool { return false }

// Evict does nothing here.
func Evict(int) {}
