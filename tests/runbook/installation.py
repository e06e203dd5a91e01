"""A cluster that is installed as the pages of docs/guides say."""

import json
from typing import Any

import boto3
from botocore.config import Config

from cluster import run_command, wait_until
from load import BUCKET
from machines import Machine, Network
from manual import get_block

OPERATOR_NAMES = ["alpha", "beta", "gamma", "delta", "epsilon", "zeta"]
METRICS_PORTS = {"catalog": 9700, "gateway": 9701, "node": 9800}
GATEWAY_CONFIG = "--config /etc/coravel/gateway.toml"
# Every directory of the tests is on one file system.
BACKUP_OPTION = {"output /mnt/backup/keyring": "output /mnt/backup/keyring --allow-local-copy"}


def wait_until_ready(machine: Machine, role: str) -> None:
    machine.wait_for_success(f"curl --fail --silent http://127.0.0.1:{METRICS_PORTS[role]}/health/ready")


class Installation:
    """Each party's issuer is on its first machine."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self.trust = network.add_machine("admin.trust.example")
        self.trust.environment["CORAVEL_ADMIN_CONFIG"] = str(self.trust.get_path("trust/admin.toml"))
        self.trust.run_script(get_block("guides/trust", "trust init"))
        self.catalogs = [self.prepare_catalog_host(index) for index in range(5)]
        for index, machine in enumerate(self.catalogs):
            machine.run_script(get_block("guides/trust", "catalog init", {"catalog0": f"catalog{index}"}))
        self.wait_for_replicas()

        self.stores: dict[str, Machine] = {}
        for slot, name in enumerate(OPERATOR_NAMES):
            self.add_operator(name, slot)
        self.trust.run_script(get_block("guides/trust", "place-groups", {"16384": "64"}))

        self.gateways = [network.add_machine(f"gateway{index}.hospital.example") for index in range(2)]
        self.certificate_file, self.key_file = network.directory / "s3.pem", network.directory / "s3-key.pem"
        addresses = ",".join(f"IP:{network.get_address(f'gateway{index}.hospital.example')}" for index in range(3))
        run_command(
            *("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"),
            *("-subj", "/CN=s3", "-addext", f"subjectAltName={addresses}"),
            *("-out", self.certificate_file, "-keyout", self.key_file),
        )
        self.enrol_party(self.gateways[0], "hospital", "north", "")
        self.gateways[0].run_script(get_block("guides/hospital", "keyring create", BACKUP_OPTION))
        for index, machine in enumerate(self.gateways):
            self.join_gateway(machine, index)
        self.access_key = json.loads(self.gateways[0].run_script(get_block("guides/hospital", "access-key")))
        self.create_client().create_bucket(Bucket=BUCKET)

    def prepare_catalog_host(self, index: int) -> Machine:
        """Return a new machine that has the Trust's answer to its request."""
        machine = self.network.add_machine(f"catalog{index}.trust.example")
        names = {"catalog0": f"catalog{index}", "catalog 0": f"catalog {index}"}
        machine.run_script(get_block("guides/trust", "certificate request", names))
        self.trust.fetch_file(machine, f"catalog{index}.request")
        self.trust.run_script(get_block("guides/trust", "certificate issue", names))
        machine.fetch_file(self.trust, f"catalog{index}.pem")
        return machine

    def enrol_party(self, machine: Machine, kind: str, name: str, options: str) -> None:
        """Certify the party whose administration machine is `machine`, and start its issuer."""
        page = "guides/hospital" if kind == "hospital" else "guides/operator"
        names = {"alpha": name, "north": name, " --slot 0": "", f"admin.{kind}.example": machine.name}
        machine.run_script(get_block(page, "certificate request", names))
        self.trust.fetch_file(machine, f"{name}.request")
        lines = get_block("guides/trust", "operator enrol", names).splitlines()
        self.trust.run_script(next(f"{line} {options}" for line in lines if f"{kind} enrol" in line))
        machine.fetch_file(self.trust, f"{name}.pem")
        machine.run_script(get_block(page, "issuer init", names))

    def add_operator(self, name: str, slot: int | None) -> None:
        machine = self.stores[name] = self.network.add_machine(f"store0.{name}.example")
        self.enrol_party(machine, "operator", name, "" if slot is None else f"--slot {slot}")
        machine.replace_directory("/srv/coravel/0")
        self.join_store(name, machine)
        self.wait_for_up_nodes(name, 1)

    def join_store(self, operator: str, machine: Machine) -> None:
        token = self.stores[operator].run_script(get_block("guides/operator", "issuer token")).split()[0]
        names = {"TOKEN": token, "store0.operator.example": machine.name}
        machine.run_script(get_block("guides/operator", "join TOKEN", names))

    def join_gateway(self, machine: Machine, index: int) -> None:
        issuer = self.gateways[0]
        tokens = issuer.run_script(get_block("guides/hospital", "issuer token", {"index 0": f"index {index}"}))
        if machine is not issuer:
            machine.fetch_file(issuer, "/mnt/backup/keyring")
        machine.write_file("s3-certificate.pem", self.certificate_file.read_text())
        machine.write_file("s3-key.pem", self.key_file.read_text())
        machine.run_script(get_block("guides/hospital", "join TOKEN", {"TOKEN": tokens.split()[0]}))
        wait_until_ready(machine, "gateway")

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.trust.execute_script("coravel status --json").stdout or "{}")

    def wait_for_up_nodes(self, name: str, node_count: int) -> None:
        def has_up_nodes() -> bool:
            operators = self.get_status().get("operators", [])
            return (name, node_count) in [(operator["name"], operator["up_node_count"]) for operator in operators]

        wait_until(has_up_nodes, f"{node_count} nodes of {name}", 120)

    def wait_for_full_redundancy(self) -> None:
        """Under writes the flag is seldom true, so this waits for the lag."""

        def is_redundant() -> bool:
            status = self.get_status()
            is_moving = any(node["unreleased_group_count"] for node in status.get("nodes", []))
            return bool(status) and not status["losses"] and not is_moving and status["redundancy_lag_seconds"] < 3

        wait_until(is_redundant, "full redundancy", 180)

    def wait_for_replicas(self) -> None:
        for machine in self.catalogs:
            wait_until_ready(machine, "catalog")

    def create_client(self, gateway_index: int = 0) -> Any:
        return boto3.client(
            "s3",
            endpoint_url=f"https://{self.gateways[gateway_index].address}",
            aws_access_key_id=self.access_key["access_key"],
            aws_secret_access_key=self.access_key["secret_key"],
            region_name="us-east-1",
            verify=str(self.certificate_file),
            config=Config(retries={"total_max_attempts": 1}),
        )

    def verify_object(self) -> None:
        """Wait until all six projections of an object that the load never overwrites are intact."""
        self.gateways[0].wait_for_success(f"coravel object verify s3://{BUCKET}/load/0/8 {GATEWAY_CONFIG}")
