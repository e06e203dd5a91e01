"""Creates the keys and certificates of a measurement on separate machines. docs/separate-machines.md has the method.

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
    catalog, trust, admin_config = Server(binary, "catalog", directory), bundle / "trust", directory / "admin.toml"
    addresses = f"catalog_addresses = {{ 0 = '{address}' }}\n"
    admin_config.write_text(f"credentials_dir = '{trust}/admin'\nroot_dir = '{trust}/root'\n{addresses}")
    section = f"[catalog]\ndata_dir = 'data'\nlisten_address = '{address}'\n"
    catalog.config_path.write_text(f"credentials_dir = 'keys'\n{addresses}{section}")
    run_coravel(
        binary, "certificate", "issue", "catalog", 0, "--authority", trust / "root", "--dir", directory / "keys"
    )
    run_coravel(binary, "catalog", "init", "--config", catalog.config_path)
    catalog.start_process(directory / "log")
    try:
        for name, _, options in layout.list_operators():
            enrol_party(binary, bundle, admin_config, "operator", name, options)
        for gateway in layout.list_machines("gateway"):
            enrol_party(binary, bundle, admin_config, "hospital", f"hospital{gateway.role_index}", [])
    finally:
        catalog.send_signal(signal.SIGKILL)
        wait_until(lambda: not catalog.find_pid(), "the end of the temporary catalog", ENROLMENT_TIMEOUT_SECONDS)


def certify_machine(binary: Path, bundle: Path, layout: Layout, machine: Machine) -> None:
    """Each gateway is a hospital of its own."""
    for service in layout.list_services(machine):
        directory = bundle / f"machines/{machine.index}/{service}"
        kind, index, authority = {
            "catalog": ("catalog", machine.role_index, "trust/root"),
            "gateway": ("gateway", 0, f"parties/hospital{machine.role_index}"),
            "storage": ("node", machine.role_index // SLOT_COUNT, f"parties/{service}"),
        }[machine.role]
        run_coravel(binary, "certificate", "issue", kind, index, "--authority", bundle / authority, "--dir", directory)
        if machine.role == "gateway":
            keyring = ("--file", directory / "keyring")
            run_coravel(binary, "keyring", "create", *keyring)
            run_coravel(binary, "keyring", "backup", *keyring, "--output", directory / "backup", "--allow-local-copy")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--binary", type=Path, required=True, help="coravel, which is copied into the bundle")
    add("--bundle", type=Path, required=True, help="the directory to create")
    add("--hosts", nargs="+", required=True, help="the administration machine, 5 catalog hosts, gateways, storage")
    add("--nodes-per-operator", type=int, required=True)
    add("--groups-per-node", type=int, default=100)
    add("--round-count", type=int, choices=range(1, SLOT_COUNT - 1), default=2)
    add("--gb-per-node", type=float, default=3.0)
    add("--base-port", type=int, default=7000, help="the first of four on each machine")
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
