# skip_loaded missed a reordered night by chance

**Found by** the script of the original bug, when all scripts were run again after 81e8d5e7.

**Showed.** An expired night that was exported again in another order came back, in 10 of 24 tries.

**Cause.** e923cf93 refused even the unchanged file as an edition, which hid the true cause of four refusals. 81e8d5e7 mended that by leaving every namesake that shared a sampled row to the verdict. But an inspection samples all rows and a load only some, so the verdict did not always meet that namesake.

**Fix.** Only a namesake with the file's own ends is left to the verdict. It costs nothing.

**Test.** `TestSkipLoadedKnowsEveryExpiredNightInAnotherOrder`. The first test had one night, which the hashes happened to spare.
