// Runs the method of NetworkTests that the argument names. tests/csharp runs each one.

await (Task)typeof(NetworkTests).GetMethod(args[0])!.Invoke(null, null)!;
