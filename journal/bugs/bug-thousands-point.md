# `capacity_bytes = "500.000"` was read as 500 bytes

**Found by** a model tester. Durations had the same fault: `"1.000 ms"` was 1 ms.

**Options.** Refusing only a fraction without a unit leaves `"500.000 MB"`, which is wrong by the same factor. Refusing every fraction breaks the documented `"1.5TB"`.

**Fix.** One to three digits without a leading zero, a point and exactly three digits are ambiguous, and refused in sizes and durations. So is a fraction of bytes.
The first version also refused `"1.125TB"`. A second model objected: no disk has 1,125 TB, tools print sizes such as `3.638 TiB`, and that node would not have started after its upgrade.
So units from terabytes up are exempt. The cost is that `"1.125GB"` must become `"1125MB"`. 102 other variants of the four configuration files (encodings, line endings, quoting) were each read correctly, or refused with their cause.

**Test.** `point_that_can_be_a_thousands_separator_is_refused`.
