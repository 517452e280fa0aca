// Package order tests who waits for whom, on the real cluster under a virtual clock. A rate limit draws the long jobs out.
package order
