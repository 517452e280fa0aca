package planner

import "bulkhead/internal/base/fault"

// MySQL's error numbers that the protocol library has no name for.
const (
	erWrongColumnCount   = 1222
	erDerivedAlias       = 1248
	erUndeclaredVariable = 1327
	erViewNoExplain      = 1345
	erViewClause         = 1350
	erViewVariable       = 1351
	erViewTemporary      = 1352
	erViewColumnCount    = 1353
	erViewMerge          = 1354
	erViewInvalid        = 1356
	erNoSuchUser         = 1449
	erViewRecursive      = 1462
	erTooDeeplyNested    = 1473
	erNoSuchWindow       = 3579
	erWindowInheritance  = 3583
	erWindowFrame        = 3586
	erRangeFrameOrder    = 3587
	erMisplacedWindow    = 3593
	erWindowAlias        = 3594
	erRecursiveShape     = 3575
)

type failure struct{ error }

// fail ends the planning if err is set.
func fail(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func must[T any](value T, err error) T {
	fail(err)
	return value
}

// refuse ends the planning of a statement that MySQL refuses too.
func refuse(code int, format string, args ...any) {
	fail(fault.New(fault.BadInput, format, args...).WithCode(code))
}
