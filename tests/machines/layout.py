"""The roles of the machines, and the files of the bundle that each of them reads."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

SLOT_COUNT = 6
CATALOG_COUNT = 5
LARGE_SIZE = 60_000_000
SMALL_SIZE = 4_000_000
# The design load of 996 nodes, in requests of LARGE_SIZE per second.
DESIGN_NODE_COUNT = 996
DESIGN_READ_RATE = 83.0
DESIGN_WRITE_RATE = 15.0
LAYOUT_FILE_NAME = "layout.json"

Role = Literal["admin", "catalog", "gateway", "storage"]


@dataclass(frozen=True)
class Machine:
    index: int
    host: str
    role: Role
    role_index: int
    slot: int | None


@dataclass(frozen=True)
class Round:
    """The loss and replacement of one operator. The standby's nodes share the lost operator's machines."""

    index: int
    standby: str
    replaced_slot: int


@dataclass(frozen=True)
class Layout:
    hosts: list[str]
    nodes_per_operator: int
    nodes_per_machine: int
    hospital_count: int
    groups_per_node: int
    round_count: int
    gb_per_node: float
    tiny_size: int
    base_port: int
    listens_on_host_address: bool

    @staticmethod
    def load(bundle: Path) -> "Layout":
        return Layout(**json.loads((bundle / LAYOUT_FILE_NAME).read_text()))

    def list_machines(self, role: Role | None = None) -> list[Machine]:
        if self.nodes_per_operator % self.nodes_per_machine:
            raise ValueError(f"{self.nodes_per_operator=} is not a multiple of {self.nodes_per_machine=}")
        storage_count = SLOT_COUNT * self.nodes_per_operator // self.nodes_per_machine
        gateway_count = len(self.hosts) - 1 - CATALOG_COUNT - storage_count
        if gateway_count < self.hospital_count:
            min_count = 1 + CATALOG_COUNT + self.hospital_count + storage_count
            raise ValueError(f"hosts has {len(self.hosts)} entries, expected at least {min_count}")
        counts: dict[Role, int] = {
            "admin": 1,
            "catalog": CATALOG_COUNT,
            "gateway": gateway_count,
            "storage": storage_count,
        }
        roles = [(name, role_index) for name, count in counts.items() for role_index in range(count)]
        return [
            Machine(index, host, name, role_index, role_index % SLOT_COUNT if name == "storage" else None)
            for index, (host, (name, role_index)) in enumerate(zip(self.hosts, roles, strict=True))
            if role in (None, name)
        ]

    def list_rounds(self) -> list[Round]:
        """Slots 0 and 1 are never replaced, so that the verification without them needs every rebuilt slot."""
        return [Round(index, f"standby{index}", SLOT_COUNT - 1 - index) for index in range(self.round_count)]

    def list_operators(self) -> list[tuple[str, int, list[str]]]:
        """Returns each operator's name, the slot of its machines, and its options for `operator enrol`."""
        holders = [(f"op{slot}", slot, ["--slot", str(slot)]) for slot in range(SLOT_COUNT)]
        return holders + [(round_.standby, round_.replaced_slot, []) for round_ in self.list_rounds()]

    def list_services(self, machine: Machine) -> list[str]:
        """Returns the machine's processes. A storage machine's are named OPERATOR-NUMBER."""
        if machine.role == "storage":
            operators = [name for name, slot, _ in self.list_operators() if slot == machine.slot]
            return [service for name in operators for service in self.list_nodes(name)]
        return [] if machine.role == "admin" else [machine.role]

    def list_nodes(self, operator: str) -> list[str]:
        """Returns the services of `operator` on one of its machines."""
        return [f"{operator}-{number}" for number in range(self.nodes_per_machine)]

    def get_ports(self, machine: Machine, service: str) -> tuple[int, int]:
        """Returns the port that the process serves, and that of its metrics."""
        port = self.base_port + 2 * self.list_services(machine).index(service)
        return port, port + 1

    def get_probe_port(self) -> int:
        return self.base_port + 4 * self.nodes_per_machine

    def get_local_ip(self, machine: Machine) -> str:
        """Returns the address of the listeners that only the machine itself uses."""
        return machine.host if self.listens_on_host_address else "127.0.0.1"

    def list_catalog_addresses(self) -> list[str]:
        return [f"{machine.host}:{self.base_port}" for machine in self.list_machines("catalog")]
