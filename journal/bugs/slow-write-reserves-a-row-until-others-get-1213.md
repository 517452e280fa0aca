# A slow write reserved a row until others got 1213

- **Found by:** a tester (a model), part "review of the fixes".
- **Showed:** One-row UPDATEs failed after 50 s beside a write of their row that took 54 s.
- **Cause:** [A reservation](small-writes-starve-a-long-update.md) lasted as long as its try.
- **Fix:** It ends after 20 s.
- **Cost:** A write whose try takes longer can still starve, as in 0.6.0.
- **Test:** `TestAReservationEndsBeforeASlowTryDoes` in test/corrections/starving_test.go.
