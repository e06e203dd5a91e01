"""One machine's part of a round. The machines exchange nothing: each acts at the times in its arguments."""

import signal
import time
from dataclasses import asdict, dataclass

from layout import Round
from member import Member
from processes import sleep_until, wait_until
from records import Record
from sampling import read_server_sample
from stages import Stage, run_stages

PAUSED_SLOT = 0
PAUSE_DELAY_SECONDS = 3
LEADER_DOWN_SECONDS = 15
# Lets every gateway start its load before the healthy interval.
LOAD_START_SECONDS = 4


@dataclass(frozen=True)
class Schedule:
    start_time: float
    healthy_seconds: float
    rebuild_seconds: float
    pause_seconds: float
    leader_loss_seconds: float | None
    load_ratio: float
    small_read_rate: float

    @property
    def loss_time(self) -> float:
        return self.start_time + LOAD_START_SECONDS + self.healthy_seconds

    @property
    def end_time(self) -> float:
        return self.loss_time + self.rebuild_seconds

    @property
    def pause_interval(self) -> tuple[float, float] | None:
        start_time = self.loss_time + PAUSE_DELAY_SECONDS
        return (start_time, start_time + self.pause_seconds) if self.pause_seconds else None


def replace_operators(member: Member, rounds: list[Round], schedule: Schedule) -> Record:
    def is_rebuilt() -> bool:
        operators = {operator["name"]: operator for operator in member.get_status()["operators"]}
        standbys = [operators[round_.standby] for round_ in rounds]
        return all(standby["slot"] is not None and not standby["rebuilding"] for standby in standbys)

    sleep_until(schedule.loss_time)
    for round_ in rounds:
        member.run_admin_command("operator", "replace", f"op{round_.replaced_slot}", "--with", round_.standby)
    replacement_time = time.time()
    try:
        is_complete = wait_until(is_rebuilt, "the rebuild", schedule.end_time - time.time())
    except TimeoutError:
        is_complete = False
    print(f"round: {is_complete=} seconds={time.time() - schedule.loss_time:.1f}")
    return {
        "rounds": list(map(asdict, rounds)),
        "machine_count": len(member.layout.hosts),
        "healthy_time": schedule.loss_time - schedule.healthy_seconds,
        "loss_time": schedule.loss_time,
        "replacement_time": replacement_time,
        "end_time": time.time(),
        "load_seconds": schedule.end_time - schedule.start_time,
        "pause_interval": schedule.pause_interval,
        "is_complete": is_complete,
    }


def restart_leader(member: Member, kill_time: float) -> Record:
    """Does nothing on a follower."""
    server = member.servers["catalog"]
    sleep_until(kill_time)
    if not read_server_sample(member.get_metrics_address("catalog"), server.directory)["catalog_is_leader"]:
        return {}
    server.send_signal(signal.SIGKILL)
    sleep_until(kill_time + LEADER_DOWN_SECONDS)
    server.start_process()
    return {"kill_time": kill_time}


def inject_node_faults(member: Member, rounds: list[Round], schedule: Schedule) -> None:
    services = member.layout.list_nodes(f"op{member.machine.slot}")
    if member.machine.slot in [round_.replaced_slot for round_ in rounds]:
        sleep_until(schedule.loss_time)
        for service in services:
            member.lose_server(service)
    elif member.machine.slot == PAUSED_SLOT and schedule.pause_interval:
        for unix_time, number in zip(schedule.pause_interval, [signal.SIGSTOP, signal.SIGCONT], strict=True):
            sleep_until(unix_time)
            for service in services:
                member.servers[service].send_signal(number)


def run_round(member: Member, rounds: list[Round], schedule: Schedule) -> Record:
    """Returns this machine's result."""
    result = {}
    match member.machine.role:
        case "admin":
            result = replace_operators(member, rounds, schedule)
        case "catalog" if schedule.leader_loss_seconds is not None:
            result = restart_leader(member, schedule.loss_time + schedule.leader_loss_seconds)
        case "gateway":
            stage = Stage(schedule.end_time - schedule.start_time, schedule.load_ratio, schedule.small_read_rate)
            result = run_stages(member, schedule.start_time, [stage])
        case "storage":
            inject_node_faults(member, rounds, schedule)
    sleep_until(schedule.end_time)
    return result or {"end_time": time.time()}
