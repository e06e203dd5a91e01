"""The procedures for a lost operator, catalog replica or catalog."""

import re
import shutil
import time

from cluster import wait_until
from load import BUCKET, generate_version
from manual import get_block


def find_in_status(site, pattern):
    return wait_until(lambda: re.search(pattern, site.trust.execute_script("coravel status").stdout), pattern, 120)


def test_operator(site, load):
    site.stores.pop("beta").kill_processes()
    find_in_status(site, "No standby is up")
    site.add_operator("omega", None)
    # Repeating the enrolment changes nothing.
    site.trust.run_script(get_block("operations/operator", "operator enrol"))
    names = {"alpha": "beta", "coravel status --watch": "timeout 2 coravel status --watch || test $? = 124"}
    block = get_block("operations/operator", "operator replace", names)
    assert find_in_status(site, "run: (coravel .*)")[1] in block
    site.trust.run_script(block)
    site.wait_for_full_redundancy()
    site.trust.run_script(get_block("operations/operator", "revoke operator", names))
    site.verify_object()
    pattern = "replaced operator beta with omega.*LOST: operator beta.*loss ended: operator beta.*revoked operator beta"
    assert re.search(pattern, site.trust.run_script("coravel events"), re.DOTALL)


def test_replica_disk(site, load):
    site.catalogs[1].run_script(get_block("operations/catalog-replica", "systemctl stop"))
    site.wait_for_replicas()


def test_whole_catalog(site, load):
    archives = [machine.get_path("/var/backups/coravel") for machine in site.catalogs]
    for machine, archive in zip(site.catalogs, archives, strict=True):
        machine.run_script("systemctl stop coravel-catalog")
        shutil.copytree(archive, site.network.directory / "archives", dirs_exist_ok=True)
        machine.run_script("systemctl start coravel-catalog")
        site.wait_for_replicas()
    # The restore loses the later writes, as the runbook says.
    with load.expect_lost_writes():
        time.sleep(5)
        for machine in site.catalogs:
            machine.kill_processes()
        for machine in site.catalogs:
            machine.replace_directory("/var/backups/coravel")
            machine.run_script(get_block("operations/catalog-restore", "systemctl stop"))
        shutil.copytree(site.network.directory / "archives", archives[0], dirs_exist_ok=True)
        site.catalogs[0].run_script(get_block("operations/catalog-restore", "catalog restore"))
        for machine in site.catalogs:
            machine.run_script("systemctl start coravel-catalog")
        site.trust.run_script(find_in_status(site, r"`(coravel catalog accept-loss \d+ --through \d+)`")[1])
        site.wait_for_replicas()
    assert re.search("restored the catalog.*accepted the lost", site.trust.run_script("coravel events"), re.DOTALL)


def test_replica_host(site, load):
    site.catalogs[2].kill_processes()
    machine = site.catalogs[2] = site.prepare_catalog_host(5)
    edit_address = r"""sed -i -E 's/^"?2"? = .*/5 = "catalog5.trust.example:7000"/'"""
    machine.run_script(f"{edit_address} /usr/share/coravel/config/catalog.toml")
    names = {"catalog0": "catalog5", "coravel catalog init": "#"}
    machine.run_script(get_block("guides/trust", "catalog init", names))
    site.trust.run_script(get_block("operations/catalog-replica", "replace-host"))
    site.trust.run_script(f"{edit_address} trust/admin.toml")
    site.wait_for_replicas()
    site.trust.wait_for_success("coravel revoke catalog 2")
    assert "replaced catalog 2 with 5" in site.trust.run_script("coravel events")


def test_salvage(site):
    content = generate_version(1)
    site.create_client().put_object(Bucket=BUCKET, Key="salvaged", Body=content)
    wait_until(lambda: site.get_status().get("full_redundancy"), "full redundancy", 120)
    gateway = site.gateways[0]
    for slot, name in [(0, "alpha"), (2, "gamma"), (3, "delta"), (5, "zeta")]:
        site.stores[name].run_script("systemctl stop coravel-node@0")
        shutil.copytree(site.stores[name].get_path("/srv/coravel/0/data"), gateway.get_path(f"/mnt/op{slot}"))
    # The exit status is 1 if a key of the load has several versions, or one of fewer than four projections.
    result = gateway.execute_script(get_block("operations/salvage", "coravel salvage"))
    assert gateway.get_path(f"restored/objects/{BUCKET}/salvaged").read_bytes() == content, result
