internal static class Assert
{
    public static void CheckEqual<T>(T expected, T actual)
    {
        if (!Equals(expected, actual))
        {
            throw new InvalidOperationException($"the value is {actual}; expected {expected}");
        }
    }

    public static void CheckContains(string expected, string? actual) => CheckEqual(expected, actual?.Contains(expected) == true ? expected : actual);

    public static async Task<TException> CheckThrowsAsync<TException>(Func<Task> action, string message = "")
        where TException : Exception
    {
        try
        {
            await action();
        }
        catch (TException error)
        {
            CheckContains(message, error.Message);
            return error;
        }
        throw new InvalidOperationException($"the call succeeded; expected {typeof(TException).Name}");
    }
}
