# C# rebuilt the serializer's metadata for each new options object

- **Found by:** a model tester.
- **Symptom:** 5,000 records, each with its own equal `JsonSerializerOptions`, took 522 ms instead of 19 ms. The options of a source-generated context with only `GenerationMode.Serialization` threw `InvalidOperationException`.
- **Cause:** The SDK copies the options to add its encoder and its `BigInteger` converter. Each copy had a new converter, so no two were equal. Generated code without metadata accepts neither addition.
- **Fix:** The copies share one converter. Such a context needs the default generation mode, which is an upgrade step: its generated code would save the properties of a `BigInteger` again.
- **Cost:** None.
- **Tests:** `EqualSerializerOptionsShareTheirMetadata`.
