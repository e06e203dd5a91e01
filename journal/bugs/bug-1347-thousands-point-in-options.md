# Bug 1347: options read `1.500GB` as 1.5 GB

**Found by** a model tester. `hospital quota NAME 1.500GB` and `--max-retention 3.650days` succeeded with a value 1,000 times too small.

**Cause.** Options used the libraries' parsers, and only files had the [check](bug-thousands-point.md).

**Fix.** Every size and duration option uses the parsers of the configuration.

**Tests.** `no_option_reads_a_thousands_point_as_a_decimal_point` visits every option of every command.
