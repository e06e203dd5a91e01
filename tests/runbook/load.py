"""S3 clients that overwrite and read objects without retries, and check every answer."""

import contextlib
import itertools
import random
import threading
from collections.abc import Callable, Iterator
from typing import Any

from botocore.exceptions import BotoCoreError, ClientError

from cluster import wait_until
from samples import generate_bytes, read_object

BUCKET = "scans"
CLIENT_COUNT = 3
KEYS_PER_CLIENT = 8
SIZES = [100, 300_000, 1_200_000]


def generate_version(version: int) -> bytes:
    return generate_bytes(SIZES[version % len(SIZES)], seed=version)


class Load:
    def __init__(self, s3: Any) -> None:
        self.s3 = s3
        # For each key, the last acknowledged version and the later ones with an unknown outcome.
        self.versions: dict[str, list[int]] = {}
        self.failures: list[str] = []
        self.wrong_answers: list[str] = []
        self.success_counts = [0] * CLIENT_COUNT
        self.version_counter = itertools.count()
        self.stop_event = threading.Event()
        self.threads: list[threading.Thread] = []
        self.written_versions: dict[str, list[int]] = {}
        self.stale_reads_allowed = False

    def __enter__(self) -> "Load":
        for index, number in itertools.product(range(CLIENT_COUNT), range(KEYS_PER_CLIENT + 1)):
            self.write_key(f"load/{index}/{number}")
        self.start_clients()
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        self.stop_clients()
        if error_type is None:
            for key in self.versions:
                self.read_key(key)
            assert not self.wrong_answers + self.failures, (self.wrong_answers, self.failures)

    def start_clients(self) -> None:
        self.stop_event.clear()
        self.threads = [threading.Thread(target=self.run_client, args=[index]) for index in range(CLIENT_COUNT)]
        for thread in self.threads:
            thread.start()

    def stop_clients(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def write_key(self, key: str) -> None:
        version = next(self.version_counter)
        self.versions.setdefault(key, []).append(version)
        self.written_versions.setdefault(key, []).append(version)
        self.s3.put_object(Bucket=BUCKET, Key=key, Body=generate_version(version))
        self.versions[key] = [version]

    def read_key(self, key: str) -> None:
        content = read_object(self.s3, BUCKET, key)
        versions = (self.written_versions if self.stale_reads_allowed else self.versions)[key]
        if all(content != generate_version(version) for version in reversed(versions)):
            self.wrong_answers.append(f"{key}: {len(content)} bytes are none of versions {versions}")

    def run_client(self, index: int) -> None:
        generator = random.Random(index)
        while not self.stop_event.wait(0.05):
            # The last key keeps its first version.
            self.run_request(index, self.write_key, f"load/{index}/{generator.randrange(KEYS_PER_CLIENT)}")
            self.run_request(index, self.read_key, f"load/{index}/{generator.randrange(KEYS_PER_CLIENT + 1)}")

    def run_request(self, index: int, request: Callable[[str], None], key: str) -> None:
        try:
            request(key)
            self.success_counts[index] += 1
        except (BotoCoreError, ClientError, OSError) as error:
            self.success_counts[index] = 0
            is_absent = isinstance(error, ClientError) and error.response["Error"]["Code"] == "NoSuchKey"
            (self.wrong_answers if is_absent else self.failures).append(f"{key}: {error}")

    def wait_for_successes(self) -> None:
        """Wait until each client has had ten more requests succeed without a failure."""
        self.success_counts[:] = [0] * CLIENT_COUNT
        wait_until(lambda: min(self.success_counts) >= 10, f"successful requests ({self.failures[-1:]})", 120)

    def check_answers(self) -> None:
        self.wait_for_successes()
        failures, wrong_answers = self.failures, self.wrong_answers
        self.failures, self.wrong_answers = [], []
        assert not wrong_answers + failures, (wrong_answers, failures)

    @contextlib.contextmanager
    def expect_lost_writes(self) -> Iterator[None]:
        """Requests may fail during the block, and each key may return to any version that was written to it."""
        self.check_answers()
        self.stale_reads_allowed = True
        yield
        self.wait_for_successes()
        self.stop_clients()
        for key in self.versions:
            self.read_key(key)
            self.write_key(key)
        self.stale_reads_allowed = False
        self.failures.clear()
        self.start_clients()
