# The garbage collector deleted a network that C# had started

- **Found by:** a model tester.
- **Symptom:** A program kept only `network.Client`. After a collection the network stopped, and its directory was removed.
- **Cause:** Nothing rooted the `Process`, and the finalizer of its standard input closed the pipe.
- **Fix:** A static set has each process until it is stopped.
- **Cost:** None.
- **Tests:** `NetworkOutlivesAGarbageCollection`.
