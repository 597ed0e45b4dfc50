import pytest

from defects import DEFECTS
from house import House
from wildgate import Network


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--defect", choices=DEFECTS, help="test a house with this deliberate defect")


@pytest.fixture
def house(pytestconfig: pytest.Config, wildgate_network: Network) -> House:
    return DEFECTS.get(pytestconfig.getoption("defect"), House)(wildgate_network)
