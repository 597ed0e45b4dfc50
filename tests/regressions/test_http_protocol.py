"""What load balancers and monitors expect of a node's HTTP server."""

import socket

from harness.conditions import require_setup, wait_until
from harness.connections import parse_address, read_message


def test_health_check_without_host_is_refused(network):
    def read_status(version, headers):
        with socket.create_connection(parse_address(network.get_url()), 35) as client, client.makefile("rb") as stream:
            client.sendall(f"GET /readyz HTTP/{version}\r\n{headers}\r\n".encode())
            return int(read_message(stream).split()[1])

    headers = ["", "Host: localhost\r\n", "Host: other.example\r\n", "Host: localhost\r\nHost: other.example\r\n"]
    assert [read_status("1.0", text) for text in headers] == [200, 200, 403, 400]
    assert [read_status("1.1", text) for text in headers] == [400, 200, 403, 400]


def test_unhealthy_drand_response_omits_rounds(start_network):
    network = start_network('beacon_period = "1s"')
    network.inject_fault("beacon_stall")

    def read_problem():
        response = network.call_node("/drand/health")
        return response.status == 503 and "is due" in response.body["detail"] and response.body

    problem = require_setup(wait_until(read_problem, 60), "the beacon stays healthy")
    assert problem.keys() >= {"status", "title", "current", "expected"}
    assert problem["detail"] == f"the latest round is {problem['current']}; round {problem['expected']} is due"
