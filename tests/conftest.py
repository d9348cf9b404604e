import pytest
from clients import KEYS
from cluster import up
from fleet import Fleet


@pytest.fixture(scope="session")
def cluster():
    """A light cluster for every test that leaves its nodes running. Others start their own."""
    nodes = ["--routers", 2, "--workers", 3, "--stores", 2, "--store-blocks", 200_000]
    with up(*nodes, "--profile", "light", "--test-hooks", tenants=KEYS) as cluster:
        yield cluster


@pytest.fixture
def router(cluster):
    return cluster.routers[0]


@pytest.fixture
def nodes(tmp_path):
    """A fleet with no node yet."""
    with Fleet(tmp_path) as fleet:
        yield fleet
