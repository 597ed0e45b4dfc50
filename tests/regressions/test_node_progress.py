"""What a read states about its node's progress, and how clients treat a node without recent commits."""

import pytest

import wildgate
from harness.conditions import require_setup, wait_until
from harness.connections import open_connection
from harness.processes import run_typescript
from harness.records import BET

# No fault selects a read with these.
INTERNAL_HEADERS = {"User-Agent": "wildgate-internal"}
READ_PATHS = ["/v1/records", "/v1/status", "/v1/records/stream"]


def read_headers(url, path, headers=None):
    with open_connection(url) as connection:
        connection.request("GET", path, headers=headers or {})
        response = connection.getresponse()
        require_setup(response.status == 200, f"GET {url}{path} got status {response.status}")
        return response.headers


def wait_for_stall(url):
    is_stalled = wait_until(lambda: "Wildgate-Stalled" in read_headers(url, "/v1/status", INTERNAL_HEADERS), 60)
    require_setup(is_stalled, f"{url} still sees commits")


def test_lagging_gateway_states_the_height_that_it_shows(start_network):
    network = start_network("gateways = 2")
    network.inject_fault("lag_reads", delay="1h", gateways=[0])
    height = network.save_records(index=1)["height"]
    require_setup(
        wait_until(lambda: network.call_node("/v1/status", headers=INTERNAL_HEADERS).body["record_count"], 60),
        "gateway 0 lacks the record",
    )
    network.inject_fault("pause", validators=[2, 3])
    wait_for_stall(network.get_url())
    require_setup((values := network.read_values()) == [], f"gateway 0 shows {values}")
    for path in READ_PATHS:
        progress = read_headers(network.get_url(), path)
        assert int(progress["Wildgate-Height"]) < height, path
        assert progress["Wildgate-Stalled"] == "true", path


def test_trusting_gateway_states_the_progress_of_its_validator(start_network):
    network = start_network("trusted_validator = 0")
    height = network.save_records()["height"]
    network.wait_for_height(height, "validators", [0])
    network.inject_fault("pause", validators=[2, 3])
    wait_for_stall(network.get_url("validators"))
    for path in READ_PATHS:
        progress = read_headers(network.get_url(), path)
        assert int(progress.get("Wildgate-Height", 0)) >= height, path
        assert progress["Wildgate-Stalled"] == "true", path


def test_connect_tells_a_validator_from_a_gateway_in_a_long_outage(network):
    network.save_records([BET])
    network.inject_fault("crash", validators=[2, 3])
    for role in ("validators", "gateways"):
        is_unready = wait_until(lambda role=role: network.call_node("/readyz", role=role).status == 503, 120, 1)
        require_setup(is_unready, f"the first of the {role} is ready")
    control = network.descriptor["control_url"], network.descriptor["control_token"]
    wildgate.Network.connect(*control).close()
    with pytest.raises(wildgate.WildgateError, match="the server is a validator"):
        wildgate.Network.connect(*control, network.get_url("validators"))
    source = """const [controlUrl, token, gatewayUrl] = argv;
        return sdk.Network.connect(controlUrl, token, { gatewayUrl }).then(() => "connected", String);"""
    assert run_typescript(source, *control, network.get_url()) == "connected"
    assert "the server is a validator" in run_typescript(source, *control, network.get_url("validators"))
