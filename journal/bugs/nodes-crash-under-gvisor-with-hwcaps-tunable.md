# Nodes crashed under gVisor with `glibc.cpu.hwcaps`

- **Found by** a failed test job, and explained by a model tester.
- **Symptom.** With that tunable, every node got SIGSEGV at its start.
- **Cause.** The loader of glibc 2.36 reads beyond the value's end. Under gVisor it leaves the stack's mapping if the executable's path has 14 bytes modulo 16, as `/proc/self/exe` has.
- **Fix.** `main` appends a comma to the value, at which the loader stops, and all its children inherit that. A first fix changed only the nodes' environment, and the command's reaper still crashed.
- **Cost.** None.
- **Test.** `test_nodes_crash_under_gvisor_with_hwcaps_tunable`.
