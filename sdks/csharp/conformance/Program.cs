// The C# SDK's driver of the cases in tests/conformance.

using System.Text.Json;
using System.Text.Json.Serialization;
using Wildgate;

var json = new JsonSerializerOptions
{
    PropertyNamingPolicy = JsonNamingPolicy.SnakeCaseLower,
    Converters = { new JsonStringEnumConverter(JsonNamingPolicy.SnakeCaseLower) },
};
using var input = new StreamReader(Console.OpenStandardInput());
var settings = JsonElement.Parse(input.ReadLine()!);
var options = settings.Deserialize<ClientOptions>(json)! with { Timeout = TimeSpan.FromMilliseconds(settings.GetProperty("timeout_ms").GetInt64()) };
using var client = new WildgateClient(settings.GetProperty("url").GetString()!, options);
while (input.ReadLine() is { } line)
{
    object outcome;
    try
    {
        outcome = new { Result = await RunCallAsync(JsonElement.Parse(line)) };
    }
    catch (Exception error) when (error is WildgateException or TimeoutException or ArgumentException)
    {
        outcome = new { Error = DescribeError(error) };
    }
    Console.WriteLine(JsonSerializer.Serialize(outcome, json));
}

async Task<object> RunCallAsync(JsonElement arguments)
{
    T ParseOptions<T>() => arguments.Deserialize<T>(json)!;

    var call = ParseOptions<Call>();
    var records = call.Records.Select(record => new LogRecord(record.Kind, record.Data, record.Key));
    List<long> rounds = [];
    Task StoreRoundAsync(long round, CancellationToken _)
    {
        rounds.Add(round);
        return Task.CompletedTask;
    }

    return call.Method switch
    {
        "submit_records" => await client.SubmitRecordsAsync(records, ParseOptions<WriteOptions>()),
        "submit_in_batches" => await client.SubmitInBatchesAsync(records, call.IdempotencyKey),
        "submit_draw" => new
        {
            Position = await client.SubmitDrawAsync(records.First(), call.DrawId, call.Parameters, ParseOptions<DrawOptions>() with { OnRound = StoreRoundAsync }),
            Rounds = rounds,
        },
        "get_draw" => await client.GetDrawAsync(call.Position),
        "wait_for_draw" => await client.WaitForDrawAsync(call.Position),
        "read_records" => await client.ReadRecordsAsync(ParseOptions<ReadOptions>()).ToListAsync(),
        "read_draws" => await client.ReadDrawsAsync(ParseOptions<ReadOptions>()).ToListAsync(),
        "follow_records" => await client.FollowRecordsAsync(ParseOptions<RecordFilter>()).Take(call.RecordCount).ToListAsync(),
        _ => throw new NotSupportedException($"the driver has no method {call.Method}"),
    };
}

static object DescribeError(Exception error) => error switch
{
    UnknownOutcomeException unknown => new { Type = "unknown_outcome", error.Message, unknown.IdempotencyKey, unknown.Round },
    PartialWriteException partial => new { Type = "partial_write", error.Message, partial.SavedCount },
    ApiException refusal => new { Type = "api", error.Message, refusal.Status, refusal.Code, refusal.FirstPosition },
    _ => new { Type = error is TimeoutException ? "timeout" : "other", error.Message },
};

internal sealed record CaseRecord(string Kind, JsonElement Data, string? Key);

internal sealed record Call(string Method, CaseRecord[] Records, string? IdempotencyKey, string DrawId, DrawParameters Parameters, long Position, int RecordCount);
