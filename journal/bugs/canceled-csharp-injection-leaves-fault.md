# A canceled `InjectFaultAsync` left its fault in force

- **Found by:** a model tester, by reading.
- **How it showed:** The token was canceled while the nodes applied a crash. The call threw without a scope to dispose, and the validators stayed down. A cancellation before the supervisor had read the request started nothing, so two earlier tests passed.
- **Cause:** The cancellation closed the connection, and only the response has the fault's id.
- **Fix:** The call awaits the response, ends the fault, and then throws.
- **Cost:** A cancellation takes as long as the fault's start and end.
- **Test:** `CanceledInjectionLeavesNoFault`.
