"""Creates the keys and certificates of a measurement on separate machines.

docs/internals/separate-machines.md has the method.
Every machine gets the whole bundle, with every party's private key, so use it only for test data.
"""

import argparse
import json
import shutil
import signal
import socket
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from layout import LAYOUT_FILE_NAME, SLOT_COUNT, Layout, Machine
from processes import Server, run_coravel, wait_until

ENROLMENT_TIMEOUT_SECONDS = 60


def enrol_party(binary: Path, bundle: Path, admin_config: Path, kind: str, name: str, options: list[str]) -> None:
    directory, request = bundle / f"parties/{name}", bundle / f"parties/{name}.request"
    answer = request.with_suffix(".pem")
    run_coravel(binary, "certificate", "request", "--dir", directory, "--output", request)
    command = (kind, "enrol", name, *options, "--request", request, "--output", answer, "--config", admin_config)
    wait_until(lambda: run_coravel(binary, *command), f"the enrolment of {name}", ENROLMENT_TIMEOUT_SECONDS)
    run_coravel(binary, "certificate", "install", answer, "--dir", directory)


def enrol_parties(binary: Path, bundle: Path, layout: Layout, directory: Path) -> None:
    """An enrolment needs a catalog, so a temporary one runs here. The step `form` repeats it on the real one."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    catalog, trust, admin_config = Server((binary, "catalog"), directory), bundle / "trust", directory / "admin.toml"
    addresses = f"catalog_addresses = {{ 0 = '{address}' }}\n"
    admin_config.write_text(f"credentials_dir = '{trust}/admin'\nroot_dir = '{trust}/root'\n{addresses}")
    section = f"[catalog]\ndata_dir = 'data'\nlisten_address = '{address}'\n"
    catalog.config_path.write_text(f"credentials_dir = 'keys'\n{addresses}{section}")
    run_coravel(
        binary, "certificate", "issue", "catalog", 0, "--authority", trust / "root", "--dir", directory / "keys"
    )
    run_coravel(binary, "catalog", "init", "--config", catalog.config_path)
    catalog.start_process()
    try:
        for name, _, options in layout.list_operators():
            enrol_party(binary, bundle, admin_config, "operator", name, options)
        for number in range(layout.hospital_count):
            enrol_party(binary, bundle, admin_config, "hospital", f"hospital{number}", [])
            directory = bundle / f"keyrings/{number}"
            directory.mkdir(parents=True)
            keyring = ("--file", directory / "keyring")
            run_coravel(binary, "keyring", "create", *keyring)
            run_coravel(binary, "keyring", "backup", *keyring, "--output", directory / "backup", "--allow-local-copy")
    finally:
        catalog.send_signal(signal.SIGKILL)
        wait_until(lambda: not catalog.find_pid(), "the end of the temporary catalog", ENROLMENT_TIMEOUT_SECONDS)


def certify_machine(binary: Path, bundle: Path, layout: Layout, machine: Machine) -> None:
    """The gateways are assigned to the hospitals in rotation."""
    gateway_index, hospital = divmod(machine.role_index, layout.hospital_count)
    for service in layout.list_services(machine):
        directory = bundle / f"machines/{machine.index}/{service}"
        if machine.role == "storage":
            operator, number = service.split("-")
            index = machine.role_index // SLOT_COUNT * layout.nodes_per_machine + int(number)
            kind, authority = "node", f"parties/{operator}"
        elif machine.role == "gateway":
            kind, index, authority = "gateway", gateway_index, f"parties/hospital{hospital}"
        else:
            kind, index, authority = "catalog", machine.role_index, "trust/root"
        run_coravel(binary, "certificate", "issue", kind, index, "--authority", bundle / authority, "--dir", directory)
        if machine.role == "gateway":
            shutil.copytree(bundle / f"keyrings/{hospital}", directory, dirs_exist_ok=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--binary", type=Path, required=True, help="coravel, which is copied into the bundle")
    add("--bundle", type=Path, required=True, help="the directory to create")
    add("--hosts", nargs="+", required=True, help="the administration machine, 5 catalog hosts, gateways, storage")
    add("--nodes-per-operator", type=int, required=True)
    add("--nodes-per-machine", type=int, default=1, help="of one operator")
    add("--hospital-count", type=int, default=1, help="at most one per gateway")
    add("--groups-per-node", type=int, default=100)
    add("--round-count", type=int, choices=range(1, SLOT_COUNT - 1), default=2)
    add("--gb-per-node", type=float, default=3.0)
    add("--tiny-size", type=int, default=300_000, help="bytes in each object of `tiny_write_rate`")
    add("--base-port", type=int, default=7000, help="each machine uses 4 per node, and one more")
    add("--listen-on-host-address", dest="listens_on_host_address", action="store_true", help="for loopback hosts")
    values = vars(parser.parse_args())
    source, bundle = values.pop("binary"), values.pop("bundle").resolve()
    layout = Layout(**values)
    machines = layout.list_machines()
    (bundle / "parties").mkdir(parents=True)
    binary = Path(shutil.copy(source, bundle / "coravel"))
    addresses = ",".join(layout.list_catalog_addresses())
    run_coravel(binary, "trust", "init", "--dir", bundle / "trust", "--catalog", addresses)
    with tempfile.TemporaryDirectory() as directory:
        enrol_parties(binary, bundle, layout, Path(directory))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda machine: certify_machine(binary, bundle, layout, machine), machines))
    (bundle / LAYOUT_FILE_NAME).write_text(json.dumps(asdict(layout)))


if __name__ == "__main__":
    main()
