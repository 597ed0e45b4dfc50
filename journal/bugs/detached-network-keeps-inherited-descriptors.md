# A detached network kept its launcher's descriptors

**Found by:** the model tester `outside`.

**Symptom:** After `flock LOCK wildgate up --detach`, the lock stayed held.

**Cause:** The supervisor and its nodes inherited every open descriptor.

**Fix:** The supervisor first closes all but its standard streams.

**Cost:** None.

**Tests:** `test_detached_network_keeps_inherited_descriptors`, `detached_network_holds_no_descriptor_of_its_launcher`.
