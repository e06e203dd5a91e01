"""The procedures that add, stop and retire storage machines."""

import json

import pytest

from installation import GATEWAY_CONFIG, wait_until_ready
from load import BUCKET, Load, generate_version
from manual import get_block


def name_host(machine):
    return {"store0.operator.example": machine.name}


def test_load_detects_an_older_version(site):
    with pytest.raises(AssertionError, match="none of versions"), Load(site.create_client()) as load:
        load.s3.put_object(Bucket=BUCKET, Key="load/0/8", Body=generate_version(0))


def test_status_and_inspection(site, load):
    output = site.trust.run_script(get_block("operations/README", "status"))
    assert "active" in output and "placed 64 groups" in output
    block = get_block("operations/unrecoverable-objects", "inspect", {"study.dcm": "load/0/8"})
    site.verify_object()
    assert site.gateways[0].run_script(block).count("present") == 6
    output = site.stores["beta"].run_script(get_block("guides/operator", "status --nodes"))
    assert [name for name, machine in site.stores.items() if f"{machine.address} " in output] == ["beta"]
    assert json.loads(site.gateways[0].run_script(f"coravel status --json {GATEWAY_CONFIG}"))["nodes"] == []


def test_machine_with_24_disks_joins_and_takes_over_from_a_retired_one(site, load):
    old_machine, machine = site.stores["alpha"], site.network.add_machine("store1.alpha.example")
    result = site.trust.execute_script(get_block("operations/host", "host drain", name_host(old_machine)))
    assert result.returncode == 1 and "cannot drain" in result.stderr
    for index in range(24):
        machine.replace_directory(f"/srv/coravel/{index}")
    site.join_store("alpha", machine)
    machine.replace_directory("/srv/coravel/24")
    machine.run_script(get_block("guides/operator", "join --disk", {"12": "24"}))
    site.wait_for_up_nodes("alpha", 26)

    site.trust.run_script(get_block("operations/host", "host drain", name_host(old_machine)))
    assert "Marked in 1 drained" in site.trust.run_script(f"coravel host mark-in {old_machine.name}")
    site.trust.run_script(get_block("operations/host", "host drain", name_host(old_machine)))
    site.wait_for_full_redundancy()
    old_machine.run_script("systemctl stop coravel-node@0")
    site.trust.run_script("coravel revoke node alpha.0")
    site.verify_object()


def test_maintenance(site, load):
    first, second = (site.stores[name] for name in ["beta", "gamma"])
    site.wait_for_full_redundancy()
    first.run_script(get_block("operations/host", "--for", name_host(first)))
    first.run_script("systemctl stop coravel-node@0")
    load.check_answers()
    result = second.execute_script(get_block("operations/host", "--for", name_host(second)))
    assert result.returncode == 1 and "do not stop" in result.stderr
    first.run_script("systemctl start coravel-node@0")
    wait_until_ready(first, "node")
    first.run_script(get_block("operations/host", "--end", name_host(first)))
    second.wait_for_success(get_block("operations/host", "--for", name_host(second)))
    second.run_script(get_block("operations/host", "--end", name_host(second)))
    site.wait_for_full_redundancy()


def test_disk(site, load):
    machine = site.stores["beta"]
    marker = "# Mount the new, empty disk at /srv/coravel/0."
    machine.run_script(get_block("operations/disk", "systemctl stop", {marker: "rm -r /srv/coravel/0/data"}))
    site.verify_object()
    assert "started node beta.0 on another disk" in site.trust.run_script("coravel events")


def test_manually_certified_node_renews_by_itself_once_it_names_an_issuer(site, load):
    machine, issuer = site.network.add_machine("store1.zeta.example"), site.stores["zeta"]
    example = machine.get_path("/usr/share/coravel/config/node-0.toml")
    example.write_text(
        example.read_text().replace(site.network.get_address("store0.operator.example"), machine.address)
    )
    machine.replace_directory("/srv/coravel/0")
    machine.run_script(get_block("guides/manual-certificates", "certificate request"))
    issuer.fetch_file(machine, "node-0.request")
    issuer.run_script(get_block("guides/manual-certificates", "issue node", {"--output": "--validity 30s --output"}))
    machine.fetch_file(issuer, "node-0.pem")
    machine.run_script(get_block("guides/manual-certificates", "systemctl enable"))
    machine.write_file("/etc/coravel/node-0/issuer-address", f"\ufeff{issuer.address}:7001\r\n")
    machine.wait_for_success("grep 'renewed the certificate' /var/log/coravel-node-0.log")
    site.wait_for_up_nodes("zeta", 2)


def test_restart_and_finalization(site, load):
    site.wait_for_full_redundancy()
    site.stores["gamma"].run_script(get_block("operations/upgrade", "systemctl restart"))
    site.trust.run_script(get_block("operations/upgrade", "finalize"))
