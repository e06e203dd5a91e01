# A part was acknowledged without effect

**Found by:** recorded in [writes.md](../writes.md), and shown by a model tester with
`known/delayed_part_overtakes_acknowledged_part`: UploadPart got 200, and ListParts had an older, abandoned part.

**Cause:** a backdated part stores its current position, and its row does not say so. It overtook a newer part, whose
second attempt then succeeded without effect.

**Fix:** the second attempt of a part takes effect or is refused.

**Test:** `test_overtaken_part_is_not_acknowledged` fails on 0.3.0. The script passes.

**Cost:** one of two simultaneous uploads of a part number can get 503.
