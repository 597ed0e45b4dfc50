"""Scenario files and options, of new networks and of copies."""

import pytest


@pytest.fixture
def original(start_network):
    network = start_network('beacon_mode = "on_demand"\nallow_forced_draws = true')
    network.stop_nodes()
    return network


@pytest.mark.parametrize("line", ['beacon_mode = "periodic"', "allow_forced_draws = false"])
def test_copy_ignores_explicit_scenario_keys(original, create_network, line):
    copy = create_network("copy")
    assert (
        f"the options require {line}"
        in copy.launch_nodes("--from", original.directory, *copy.write_scenario(line)).stderr
    )


def test_copy_refuses_repeated_options(original, create_network):
    copy = create_network("copy")
    copy.start_nodes("--from", original.directory, "--scenario", "hostile")
    copy.stop_nodes()
    assert "hostile = 1" in copy.launch_nodes("--scenario", "healthy").stderr
    copy.assert_launch("--scenario", "hostile")


def test_scenario_in_legacy_encoding_is_misread(create_network):
    network = create_network()
    option, path = network.write_scenario("")
    text = 'validators = 4 # café\n[[faults]]\ntype = "refuse_write"\nkey = "{}"\n'
    path.write_text(text.format("café"), "cp1252")
    assert "`key` has invalid bytes" in network.launch_nodes(option, path).stderr
    path.write_text(text.format("table"), "cp1252")
    network.assert_launch(option, path)
