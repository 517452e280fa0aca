//go:build !linux

package budget

import "context"

func holdProgram(context.Context, int64) {}
