"""The procedures for expired certificates, disclosed keys and lost gateways."""

import re

from installation import BACKUP_OPTION, wait_until_ready
from load import BUCKET, generate_version
from manual import get_block
from samples import read_object


def check_gateway(site, index):
    site.create_client(index).put_object(Bucket=BUCKET, Key="checked", Body=generate_version(index))
    assert read_object(site.create_client(), BUCKET, "checked") == generate_version(index)


def test_expired_certificate(site, load):
    machine = site.stores["beta"]
    machine.run_script("""systemctl stop coravel-issuer
        coravel certificate issue node 0 --authority /etc/coravel/authority --dir /etc/coravel/node-0 --validity 15s
        systemctl restart coravel-node@0""")
    site.trust.wait_for_success("coravel status | grep 'cannot renew its certificate'")
    site.trust.wait_for_success("coravel status | grep 'certificate has expired'")
    machine.run_script("systemctl start coravel-issuer")
    site.join_store("beta", machine)
    site.verify_object()


def test_disclosed_authority(site, load):
    machine = site.stores["gamma"]
    site.trust.fetch_file(machine, "/etc/coravel/authority/certificates.pem", "disclosed.pem")
    machine.run_script("systemctl stop coravel-issuer; mv /etc/coravel/authority /etc/coravel/authority.old")
    site.enrol_party(machine, "operator", "gamma", "--new-key")
    site.join_store("gamma", machine)
    machine.run_script(get_block("operations/upgrade", "systemctl restart"))
    site.trust.run_script(get_block("operations/lost-key", "revoke", {"trust/admin/certificates": "disclosed"}))
    load.check_answers()
    site.verify_object()


def test_disclosed_administrator(site, load):
    site.trust.run_script(get_block("operations/lost-key", "revoke"))
    assert site.get_status() == {}
    site.trust.run_script("rm -r trust/admin; coravel certificate issue admin --authority trust/root --dir trust/admin")
    assert site.get_status()["writable"]


def test_rotation_of_the_hospital_key(site, load):
    first, second = site.gateways
    page = "operations/key-rotation"
    key_id = re.search(r"Added key (\d+)", first.run_script(get_block(page, "add-key", BACKUP_OPTION)))[1]
    second.fetch_file(first, "/mnt/backup/keyring")
    second.run_script(get_block(page, "keyring restore"))
    for machine in site.gateways:
        machine.wait_for_success("curl --silent 127.0.0.1:9701/metrics | grep -x 'coravel_keyring_keys 2'")
    first.run_script(get_block(page, "activate-key", {"ID": f"{key_id} --allow-local-copy"}))
    check_gateway(site, 1)


def test_lost_gateway(site, load):
    site.gateways[1].kill_processes()
    site.trust.run_script("coravel revoke gateway north.1")
    machine = site.gateways[1] = site.network.add_machine("gateway2.hospital.example")
    site.join_gateway(machine, 2)
    wait_until_ready(machine, "gateway")
    check_gateway(site, 1)
    assert "revoked gateway north.1" in site.trust.run_script("coravel events")
    assert "stores objects" in site.trust.execute_script("coravel revoke hospital north").stderr
