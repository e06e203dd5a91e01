"""The compressed files in which a machine exports its results, its samples and a digest of its logs."""

import json
import lzma
import re
import time
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import asdict, dataclass, field
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

from member import Member
from sampling import SAMPLES_FILE_NAME, Sample

MAX_MESSAGE_COUNT = 12

Record = dict[str, Any]
Interval = tuple[float, float]
# A count, and a line of a log.
Message = tuple[int, str]


def get_resolution(name: str) -> float:
    return 1e4 if "bytes" in name else 0.01 if "seconds" in name else 1


def encode_columns(samples: list[Sample]) -> dict[str, list[int]]:
    """Returns the differences of each value that is not always 0, in units of its resolution."""
    names = sorted({name for sample in samples for name, value in sample.items() if value})
    columns = {name: [round(sample.get(name, 0) / get_resolution(name)) for sample in samples] for name in names}
    return {name: [last - first for first, last in pairwise([0, *values])] for name, values in columns.items()}


def read_new_lines(path: Path) -> list[str]:
    """Returns the complete lines that no earlier call has returned."""
    if not path.exists():
        return []
    offset_path = path.with_name(f"{path.name}.offset")
    offset = int(offset_path.read_text() or 0) if offset_path.exists() else 0
    data = path.read_bytes()[offset:]
    data = data[: data.rfind(b"\n") + 1]
    offset_path.write_text(str(offset + len(data)))
    return data.decode(errors="replace").splitlines()


def count_messages(messages: Iterable[Message]) -> list[Message]:
    """Merges the lines that differ only in their numbers, and returns the first instance of the most frequent."""
    counts: Counter[str] = Counter()
    first_lines: dict[str, str] = {}
    for count, line in messages:
        key = re.sub(r"\w*\d\w*", "", line)[:200]
        counts[key] += count
        first_lines.setdefault(key, line[:400])
    return [(count, first_lines[key]) for key, count in counts.most_common(MAX_MESSAGE_COUNT)]


def export_record(member: Member, step: str, result: Record) -> None:
    """Writes `result` with the samples and log lines since the previous export."""
    samples: dict[str, list[Sample]] = {}
    for line in read_new_lines(member.sampler.directory / SAMPLES_FILE_NAME):
        with suppress(ValueError):
            for source, sample in json.loads(line).items():
                samples.setdefault(source, []).append(sample)
    log_paths = [server.log_path for server in [*member.servers.values(), member.sampler]]
    record = {
        "machine": asdict(member.machine),
        "results": {step: result} if result else {},
        "columns": {source: encode_columns(values) for source, values in samples.items()},
        "messages": count_messages((1, line) for path in log_paths for line in read_new_lines(path)),
        "load_errors": count_messages((1, line) for line in read_new_lines(member.work_directory / "load.log")),
    }
    path = member.output_directory / f"{time.time():.3f}-{member.machine.index}.json.xz"
    path.write_bytes(lzma.compress(json.dumps(record, separators=(",", ":")).encode()))


@dataclass
class Series:
    """The samples of one machine or server. Counters continue across restarts."""

    times: list[float] = field(default_factory=list)
    columns: dict[str, list[float]] = field(default_factory=dict)
    last_values: Sample = field(default_factory=dict)

    def append_columns(self, encoded: dict[str, list[int]]) -> None:
        count = len(encoded["unix_seconds"])
        for name in self.columns.keys() | encoded.keys():
            column = self.columns.setdefault(name, [0] * len(self.times))
            values = [value * get_resolution(name) for value in accumulate(encoded.get(name, [0] * count))]
            if "_total" in name:
                pairs = pairwise([self.last_values.get(name, 0), *values])
                self.last_values[name] = values[-1]
                # /proc/stat's idle and iowait times can decrease slightly without a restart.
                increments = (last if last < first / 2 else last - first for first, last in pairs)
                values = list(accumulate(increments, initial=column[-1] if column else 0))[1:]
            column += values
        self.times = list(self.columns["unix_seconds"])

    def interpolate_value(self, name: str, unix_time: float) -> float:
        if not (column := self.columns.get(name)):
            return 0
        index = bisect_right(self.times, unix_time)
        before, after = max(index - 1, 0), min(index, len(column) - 1)
        duration = self.times[after] - self.times[before]
        weight = (unix_time - self.times[before]) / duration if duration else 0
        return (1 - weight) * column[before] + weight * column[after]

    def compute_increase(self, prefix: str, interval: Interval) -> float:
        """Adds the counters whose names start with `prefix`."""
        names = [name for name in self.columns if name.startswith(prefix)]
        return sum(
            self.interpolate_value(name, interval[1]) - self.interpolate_value(name, interval[0]) for name in names
        )

    def list_values(self, name: str, interval: Interval) -> list[tuple[float, float]]:
        first, last = (bisect_right(self.times, unix_time) for unix_time in interval)
        return list(zip(self.times[first:last], self.columns.get(name, [0] * len(self.times))[first:last], strict=True))


@dataclass
class MachineHistory:
    index: int
    role: str
    slot: int | None
    results: dict[str, Record] = field(default_factory=dict)
    series: dict[str, Series] = field(default_factory=dict)
    messages: list[Message] = field(default_factory=list)
    load_errors: list[Message] = field(default_factory=list)


def load_histories(directory: Path) -> list[MachineHistory]:
    """Merges the exports below `directory`. Copies of a file count once."""
    histories: dict[int, MachineHistory] = {}
    for _, path in sorted({path.name: path for path in directory.rglob("*.json.xz")}.items()):
        record = json.loads(lzma.decompress(path.read_bytes()))
        index, role, slot = (record["machine"][name] for name in ("index", "role", "slot"))
        history = histories.setdefault(index, MachineHistory(index, role, slot))
        history.results |= record["results"]
        history.messages += record["messages"]
        history.load_errors += record["load_errors"]
        for source, columns in record["columns"].items():
            history.series.setdefault(source, Series()).append_columns(columns)
    return [histories[index] for index in sorted(histories)]
