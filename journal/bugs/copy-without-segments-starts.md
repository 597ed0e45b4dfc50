# A copy without its sealed segments started

- **Found by:** a model tester.
- **Symptom:** `up` was ready and confirmed writes, while each earlier record got 503 for good.
- **Cause:** The launch looked only for the last confirmed block.
- **Fix:** It lists each node's segment files. For a segment with too few, it reads the heights, and refuses the directory at the first whose block or records are gone.
- **Cost:** One directory listing per node. A machine of several makes no such check, because the others can repair its segments.
- **Tests:** `test_copy_without_segments_starts`.
