"""Fixtures. Each module runs in its own process with its own cluster, and its tests run in order."""

import os

import pytest

from installation import Installation
from load import Load
from machines import create_network

os.environ |= {"AWS_EC2_METADATA_DISABLED": "true", "NO_PROXY": "*", "no_proxy": "*"}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with create_network(tmp_path_factory.mktemp("network")) as created:
        yield created


@pytest.fixture(autouse=True)
def print_logs_after_a_failure(request, network):
    failure_count = request.session.testsfailed
    yield
    if request.session.testsfailed > failure_count:
        print(network.collect_logs())


@pytest.fixture(scope="module")
def site(network):
    return Installation(network)


@pytest.fixture
def load(site):
    with Load(site.create_client()) as started:
        started.check_answers()
        yield started
        started.check_answers()
