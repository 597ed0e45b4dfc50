namespace Wildgate;

/// <summary>One response of a paged route. An item's index is its position or its height.</summary>
internal interface IPage<TItem>
{
    IReadOnlyList<TItem> Items { get; }

    long? NextPosition { get; }
}

internal sealed record RecordPage(IReadOnlyList<SavedRecord> Records, long? NextPosition = null) : IPage<SavedRecord>
{
    IReadOnlyList<SavedRecord> IPage<SavedRecord>.Items => Records;
}

internal sealed record DrawPage(IReadOnlyList<Draw> Draws, long? NextPosition = null) : IPage<Draw>
{
    IReadOnlyList<Draw> IPage<Draw>.Items => Draws;
}

internal sealed record HeightPage(IReadOnlyList<HeightSummary> Heights) : IPage<HeightSummary>
{
    IReadOnlyList<HeightSummary> IPage<HeightSummary>.Items => Heights;

    long? IPage<HeightSummary>.NextPosition => null;
}
