"""From "Using several gateways" in docs/guides/clients.md. The first gateway is down for the second bet."""

from wildgate import Client, Network

network = Network.attach()
first_url, second_url = (gateway["url"] for gateway in network.read_descriptor()["gateways"])
client = Client(first_url, gateway_urls=[second_url])


def submit_bet(cents):
    client.submit_records([{"kind": "bet", "key": "table/7", "data": cents}])


submit_bet(100)
with network.inject_fault("gateway_crash", gateways=[0]):
    submit_bet(200)
submit_bet(300)
assert [record["data"] for record in client.read_records(key="table/7")] == [100, 200, 300]
