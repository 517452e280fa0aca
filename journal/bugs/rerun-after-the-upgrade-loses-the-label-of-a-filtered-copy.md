# A rerun after the upgrade loses the label of a filtered copy

**Found by** a tester, a model.

**Showed** 0.6.0 staged a file under a WHERE and copied it under a label. After the upgrade the same statements ran again, and the label was refused.

**Cause** Probably that the filter of 0.6 is compared with the present one untranslated.

**Fix** Open, and not tried.

**Cost** None.

**Test** None yet.
