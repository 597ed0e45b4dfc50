namespace Wildgate;

/// <summary>Checks the gateway's address, whose port a container engine may have mapped to another number.</summary>
internal static class GatewayAddress
{
    private static readonly TimeSpan ProbeTimeout = TimeSpan.FromSeconds(5);

    public static async Task CheckAddressAsync(NetworkDescriptor descriptor, CancellationToken cancellationToken)
    {
        using var gateway = new Endpoint(descriptor.GatewayUrl, null, descriptor.InstanceId);
        try
        {
            await ProbeGatewayAsync(gateway, descriptor.NetworkId, cancellationToken).ConfigureAwait(false);
        }
        catch (WildgateException error)
        {
            // A gateway that is down under a fault still accepts connections. One of several machines may be down.
            var isWrongAddress = error switch
            {
                ApiException refusal => !refusal.IsRetryable,
                ConnectionException failure => !failure.WasSent && descriptor.Machines.Count == 1,
                _ => true,
            };
            if (isWrongAddress)
            {
                throw new WildgateException(
                    $"the network's gateway is not at {gateway.Url}; if its port is published under another number, "
                        + $"pass that address as gatewayUrl, or set WILDGATE_URL: {error.Message}",
                    error);
            }
        }
    }

    private static async Task ProbeGatewayAsync(Endpoint gateway, string networkId, CancellationToken cancellationToken)
    {
        try
        {
            // Unlike `/v1/status`, no request fault selects this route.
            var status = await gateway.RequestJsonAsync<NetworkStatus>(new(HttpMethod.Get, "/readyz"), ProbeTimeout, cancellationToken).ConfigureAwait(false);
            if (status.NetworkId != networkId)
            {
                throw new WildgateException($"the server reports the network {status.NetworkId}; expected {networkId}");
            }
        }
        catch (ApiException error) when (error.Status == 503)
        {
            // A node that is not ready may be a validator too.
        }
        try
        {
            (await gateway.OpenStreamAsync(new(HttpMethod.Get, "/v1/evidence"), ProbeTimeout, cancellationToken).ConfigureAwait(false)).Dispose();
        }
        catch (ApiException)
        {
            return;
        }
        throw new WildgateException("the server is a validator");
    }
}
